"""`db move` of an idle database that cannot fit on its target must not make the target's other databases refuse commits.

Needs root, for one tmpfs per node. With --control, the target's disks are large enough.
"""

import collections
import subprocess
import sys
import time

from storage_cluster import BINARY, MIB, Cluster, create_request_id, run_script

LARGE_DISK_MIB, SMALL_DISK_MIB, ROW_MIB, TIMEOUT_S = 1500, 400, 170, 150


def main():
    with Cluster(12120, (3, 3), disk_mib=LARGE_DISK_MIB, config="disk_reserve_mib = 64\n") as cluster:
        for node in [] if "--control" in sys.argv else cluster.nodes[3:]:
            subprocess.run(["mount", "-o", f"remount,size={SMALL_DISK_MIB}m", node.data_directory], check=True)
        large_path, neighbor_path = (
            cluster.create_database("large"),
            cluster.create_database("neighbor", home_region="r1"),
        )
        for index in range(ROW_MIB * MIB // 600_000):
            cluster.commit_mutations(
                large_path,
                [{"op": "set", "key": [index, part], "value": {"string": "x" * 3000}} for part in range(200)],
            )
        command = [
            BINARY,
            "db",
            "move",
            "large",
            "--home-region",
            "r1",
            "--cluster",
            cluster.directory / "cluster" / "cluster.json",
        ]
        move, replies, deadline_s = (
            subprocess.Popen(command, stdout=subprocess.DEVNULL),
            collections.Counter(),
            time.monotonic() + TIMEOUT_S,
        )
        while move.poll() is None and time.monotonic() < deadline_s:
            bundle = {"request_id": create_request_id(), "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]}
            reply = cluster.send_request(cluster.nodes[3], "POST", f"{neighbor_path}/commit", bundle)[1]
            replies[reply.get("reason", reply.get("status"))] += 1
            time.sleep(1)
        move.kill()
        print("expected: the move ends, is refused or is aborted, and the neighbor never gets disk_full")
        print(f"actual:   db move exited with {move.wait()}; the neighbor's replies, one per second: {dict(replies)}")
        return int(replies["disk_full"] > 0)


run_script(main)
