"""One uncommitted entry of a shard without a quorum keeps the node's shared log from being recycled, until the disk is full.

Region r0 is cut off from r1 and r2, whose nodes are paused. One commit to a region-survivable database stays unknown. A database
of 1 MiB that lives only in r0 then overwrites its keys. `--control` leaves out that one commit. Needs root, for one tmpfs per node.
"""

import signal
import sys
import time

from storage_cluster import MIB, Cluster, create_request_id, measure_directory_bytes, run_script, wait_until

DISK_MIB = 900
WRITTEN_MIB = 1500
REFUSAL_TIMEOUT_S = 20


def main():
    with Cluster(12440, (3, 1, 1), disk_mib=DISK_MIB) as cluster:
        local_nodes, remote_nodes = cluster.nodes[:3], cluster.nodes[3:]
        local_path, global_path = (
            cluster.create_database("local", max_feed_bytes=MIB),
            cluster.create_database("global", survive="region"),
        )
        addition = [{"op": "add", "key": ["gold"], "amount": 1}]
        wait_until(lambda: cluster.get_leader(global_path) in local_nodes, 60, "a leader in r0")
        leader = cluster.get_leader(global_path)
        cluster.commit_mutations(global_path, addition)
        time.sleep(1)
        for node in remote_nodes:
            node.process.send_signal(signal.SIGSTOP)
        if "--control" not in sys.argv:
            cluster.send_request(
                leader, "POST", f"{global_path}/commit", {"request_id": create_request_id(), "mutations": addition}, 1
            )

        mutations = [{"op": "set", "key": [index], "value": {"string": "x" * 65000}} for index in range(16)]
        written_mib, success_time, deadline = 0, time.monotonic(), time.monotonic() + 400
        while written_mib < WRITTEN_MIB and time.monotonic() < min(deadline, success_time + REFUSAL_TIMEOUT_S):
            _, reply = cluster.send_request(
                leader, "POST", f"{local_path}/commit", {"request_id": create_request_id(), "mutations": mutations}
            )
            if reply.get("status") == "committed":
                written_mib, success_time = written_mib + 1, time.monotonic()
            else:
                time.sleep(0.1)
        for node in local_nodes:
            print(
                node.name,
                {
                    name: f"{measure_directory_bytes(node.data_directory / name) // MIB} MiB"
                    for name in ("log", "store")
                },
            )
        print("expected: the local database keeps committing, and each log stays near its target of 256 MiB")
        print(
            f"actual:   after {written_mib} MiB of overwrites the reply is {reply.get('reason', reply.get('status'))}, "
            f"{time.monotonic() - success_time:.0f} s after the last commit"
        )
        return int(reply.get("reason") == "disk_full")


run_script(main)
