"""Deletes a database with a quarter of the history on disks that have FREE_MIB left, and measures the returned space for 45 s.

`--control` leaves 200 MiB, which is also below the reserve. Needs root, for one tmpfs per node.
"""

import os
import shutil
import subprocess
import sys
import time

from storage_cluster import MIB, Cluster, SetupError, measure_directory_bytes, run_script

FREE_MIB, HISTORY_MIB = (
    200 if "--control" in sys.argv else int(os.environ.get("FREE_MIB", "70")),
    int(os.environ.get("HISTORY_MIB", "290")),
)


def main():
    with Cluster(12460, disk_mib=2000, memory_mib=int(os.environ.get("MEMORY_MIB", "2400"))) as cluster:
        kept_path, deleted_path = cluster.create_database("kept"), cluster.create_database("deleted")
        mutations = [{"op": "set", "key": [index], "value": {"string": "x" * 65000}} for index in range(15)]
        for _ in range(HISTORY_MIB):
            cluster.commit_mutations(kept_path, mutations)
            cluster.commit_mutations(deleted_path, mutations[:5])
        get_free_mib = lambda node: shutil.disk_usage(node.data_directory).free // MIB
        # A smaller tmpfs has the effect of a foreign file. The repetitions take the space that the node frees at its reserve.
        for _ in range(5):
            for node in cluster.nodes:
                size_mib = measure_directory_bytes(node.data_directory) // MIB + FREE_MIB
                subprocess.run(["mount", "-o", f"remount,size={size_mib}m", node.data_directory], check=True)
            time.sleep(3)
        print(
            "free MiB:",
            list(map(get_free_mib, cluster.nodes)),
            "reserve MiB:",
            cluster.read_metrics(cluster.nodes[0]).get("kuroshio_disk_reserve_bytes", 0) // MIB,
        )
        if not all(node.is_running() for node in cluster.nodes):
            raise SetupError("a node exited before the deletion")
        list_segment_mib = lambda: [
            path.stat().st_size // MIB for path in sorted(cluster.nodes[0].data_directory.glob("**/history/*"))
        ]
        print("history segments, MiB:", list_segment_mib())
        revision = cluster.send_until_final("GET", deleted_path)["revision"]
        print("DELETE:", cluster.send_until_final("DELETE", f"{deleted_path}?revision={revision}"))
        time.sleep(45)
        print(
            "free MiB:",
            list(map(get_free_mib, cluster.nodes)),
            "exit codes:",
            [node.process.poll() for node in cluster.nodes],
        )
        returned_mib = [get_free_mib(node) - FREE_MIB for node in cluster.nodes]
        print(f"expected: each node returns most of the deleted 90 MiB\nactual:   {returned_mib}")
        return int(min(returned_mib) < 45)


run_script(main)
