"""While the disk of one node hangs, the logs of the two healthy nodes grow beyond every limit, until they refuse all growth.

One database of 1 MiB overwrites its keys. `--control` kills the third node instead. Needs root, for one tmpfs per node.
"""

import sys
import time

from storage_cluster import MIB, Cluster, SetupError, create_request_id, measure_directory_bytes, run_script

DISK_MIB = 1800
WRITTEN_MIB = 2200
REFUSAL_TIMEOUT_S = 30


def main():
    with Cluster(12720, disk_mib=DISK_MIB, config="[config.testing]\nallow_fault_injection = true") as cluster:
        healthy_nodes, faulty_node = cluster.nodes[:2], cluster.nodes[2]
        path, quiet_paths = (
            cluster.create_database("busy", max_feed_bytes=MIB),
            [cluster.create_database(f"quiet-{index}") for index in range(3)],
        )
        if "--control" in sys.argv:
            faulty_node.stop_process()
        elif (response := cluster.send_request(faulty_node, "PUT", "/v1/node/faults", {"fsync_stall_ms": 3600000}))[
            0
        ] not in (200, 204):
            raise SetupError(f"PUT /v1/node/faults: {response}")
        cluster_nodes, cluster.nodes = cluster.nodes, healthy_nodes
        try:
            for quiet_path in quiet_paths:
                cluster.commit_mutations(quiet_path, [{"op": "add", "key": ["gold"], "amount": 1}])
        finally:
            cluster.nodes = cluster_nodes

        mutations = [{"op": "set", "key": [index], "value": {"string": "x" * 65000}} for index in range(16)]
        written_mib, success_time, deadline = 0, time.monotonic(), time.monotonic() + 400
        while written_mib < WRITTEN_MIB and time.monotonic() < min(deadline, success_time + REFUSAL_TIMEOUT_S):
            _, reply = cluster.send_request(
                healthy_nodes[0], "POST", f"{path}/commit", {"request_id": create_request_id(), "mutations": mutations}
            )
            if reply.get("status") == "committed":
                written_mib, success_time = written_mib + 1, time.monotonic()
            else:
                time.sleep(0.1)
        for node in cluster.nodes:
            sizes = {
                name: f"{measure_directory_bytes(node.data_directory / name) // MIB} MiB" for name in ("log", "store")
            }
            print(node.name, sizes, f"peak memory {node.read_peak_memory_mib()} MiB")
        print("expected: the two healthy nodes keep committing, and retain at most about 1,024 MiB of log")
        print(
            f"actual:   after {written_mib} MiB of overwrites the reply is {reply.get('reason', reply.get('status'))}, "
            f"{time.monotonic() - success_time:.0f} s after the last commit"
        )
        return int(reply.get("reason") == "disk_full")


run_script(main)
