"""Moves of small databases that together cannot fit on their target must not make its other databases refuse commits.

Each database has less than the 16 MiB at which a move is aborted. Needs root, for one tmpfs per node. With --control, the target's disks are large enough.
"""

import collections
import subprocess
import sys
import time

from storage_cluster import Cluster, create_request_id, run_script

LARGE_DISK_MIB, SMALL_DISK_MIB, DATABASE_COUNT, BUNDLE_COUNT, DURATION_S = 1200, 300, 24, 10, 100


def main():
    with Cluster(12120, (3, 3), disk_mib=LARGE_DISK_MIB, config="disk_reserve_mib = 64\n") as cluster:
        for node in [] if "--control" in sys.argv else cluster.nodes[3:]:
            subprocess.run(["mount", "-o", f"remount,size={SMALL_DISK_MIB}m", node.data_directory], check=True)
        paths = [cluster.create_database(f"small-{index}") for index in range(DATABASE_COUNT)]
        neighbor_path = cluster.create_database("neighbor", home_region="r1")
        for path in paths:
            for index in range(BUNDLE_COUNT):
                cluster.commit_mutations(
                    path, [{"op": "set", "key": [index, part], "value": {"string": "x" * 3000}} for part in range(200)]
                )
        replies, move_statuses, pending_paths = collections.Counter(), collections.Counter(), list(paths)
        for _ in range(DURATION_S):
            if pending_paths:
                move_statuses[
                    cluster.send_request(
                        cluster.nodes[0], "POST", f"{pending_paths.pop()}/move", {"home_region": "r1"}
                    )[0]
                ] += 1
            bundle = {"request_id": create_request_id(), "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]}
            reply = cluster.send_request(cluster.nodes[3], "POST", f"{neighbor_path}/commit", bundle)[1]
            replies[reply.get("reason", reply.get("status"))] += 1
            time.sleep(1)
        homes = collections.Counter(
            cluster.send_request(cluster.nodes[0], "GET", path)[1].get("home_region") for path in paths
        )
        print(
            f"moves: {dict(move_statuses)}; homes: {dict(homes)}; the last reply: {reply.get('reason', reply.get('status'))}"
        )
        print("expected: the moves are refused or aborted, and the neighbor never gets disk_full")
        print(f"actual:   the neighbor's replies, one per second: {dict(replies)}")
        return int(replies["disk_full"] > 0)


run_script(main)
