"""A snapshot that pauses at a learner's disk reserve never ends, so deleting its database frees no space on any node.

One node returns with an empty disk that is too small for the database `large`. The script then follows the runbook, and deletes
that database. `--control` gives the node a disk that is large enough. Needs root, for one tmpfs per node.
"""

import shutil
import subprocess
import sys
import time

from storage_cluster import MIB, Cluster, SetupError, create_request_id, measure_directory_bytes, run_script, wait_until

DATABASE_MIB = 300
TIMEOUT_S = 60


def main():
    is_control = "--control" in sys.argv
    with Cluster(12460, disk_mib=1500) as cluster:
        large_path, learner = cluster.create_database("large", max_feed_bytes=MIB), cluster.nodes[2]
        small_paths = [cluster.create_database(f"small-{index}") for index in range(4)]
        for bundle_index in range(DATABASE_MIB):
            cluster.commit_mutations(
                large_path,
                [{"op": "set", "key": [bundle_index, index], "value": {"string": "x" * 65000}} for index in range(16)],
            )
        learner.stop_process()
        for path in learner.data_directory.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        if not is_control:
            subprocess.run(["mount", "-o", "remount,size=300m", learner.data_directory], check=True)
        learner.start_process()
        is_full = lambda metrics: (
            metrics.get("kuroshio_disk_free_bytes", 0) < metrics.get("kuroshio_disk_reserve_bytes", 0)
        )
        wait_until(
            lambda: cluster.is_ready(learner) if is_control else is_full(cluster.read_metrics(learner)),
            120,
            "the end or the pause of the snapshot",
        )
        time.sleep(10)

        def describe_cluster():
            bundle = lambda: {
                "request_id": create_request_id(),
                "mutations": [{"op": "add", "key": ["gold"], "amount": 1}],
            }
            replies = [
                cluster.send_request(cluster.nodes[0], "POST", f"{path}/commit", bundle())[1] for path in small_paths
            ]
            return {
                "store_mib": [measure_directory_bytes(node.data_directory / "store") // MIB for node in cluster.nodes],
                "commits": [reply.get("reason", reply.get("status")) for reply in replies],
                "is_ready": cluster.is_ready(learner),
            }

        print(f"before the deletion: {describe_cluster()}")
        revision = cluster.send_until_final("GET", large_path)["revision"]
        if not (reply := cluster.send_until_final("DELETE", f"{large_path}?revision={revision}")).get("deleted"):
            raise SetupError(f"DELETE: {reply}")
        start_time = time.monotonic()
        is_recovered = lambda state: (
            max(state["store_mib"]) < 50 and set(state["commits"]) == {"committed"} and state["is_ready"]
        )
        while not is_recovered(state := describe_cluster()) and time.monotonic() < start_time + TIMEOUT_S:
            time.sleep(1)
        print("expected: within seconds every store is below 50 MiB, the other databases commit, and the node is ready")
        print(f"actual:   after {time.monotonic() - start_time:.0f} s {state}")
        return int(not is_recovered(state))


run_script(main)
