"""A graceful restart 2 s after the deletion of a database, on a disk at its reserve, keeps that database's space.

A large `disk_reserve_mib` puts the disk at its reserve. `--control` leaves out the restart. `--small-values` uses rows without blobs.
"""

import signal
import sys
import time

from storage_cluster import MIB, Cluster, SetupError, measure_directory_bytes, run_script

DATABASE_MIB = 60
TIMEOUT_S = 70


def main():
    value_bytes = 1100 if "--small-values" in sys.argv else 60000
    with Cluster(12630, (1,)) as cluster:
        node, paths = (
            cluster.nodes[0],
            [cluster.create_database(f"tenant-{index}", max_feed_bytes=MIB) for index in range(3)],
        )
        for bundle_index in range(DATABASE_MIB):
            for path in paths:
                cluster.commit_mutations(
                    path,
                    [
                        {"op": "set", "key": [bundle_index, index], "value": {"string": "x" * value_bytes}}
                        for index in range(1000000 // value_bytes)
                    ],
                )
        node.stop_process(signal.SIGTERM)
        config_path = node.directory / "node.toml"
        config_path.write_text("disk_reserve_mib = 4000000000\n" + config_path.read_text())
        node.start_process()
        cluster.wait_for_readiness()
        time.sleep(15)

        measure_store_mib = lambda: measure_directory_bytes(node.data_directory / "store") // MIB
        initial_mib, description = measure_store_mib(), cluster.send_until_final("GET", paths[0])
        if not (reply := cluster.send_until_final("DELETE", f"{paths[0]}?revision={description['revision']}")).get(
            "deleted"
        ):
            raise SetupError(f"DELETE: {reply}")
        start_time, min_freed_mib = time.monotonic(), description["size_bytes"] * 3 // 4 // MIB
        time.sleep(2)
        if "--control" not in sys.argv:
            node.stop_process(signal.SIGTERM)
            node.start_process()
            cluster.wait_for_readiness()
        while (
            freed_mib := initial_mib - measure_store_mib()
        ) < min_freed_mib and time.monotonic() < start_time + TIMEOUT_S:
            time.sleep(1)
        print(f"the store had {initial_mib} MiB; a database of {description['size_bytes'] // MIB} MiB was deleted")
        print(f"expected: at least {min_freed_mib} MiB return within seconds")
        print(f"actual:   {freed_mib} MiB returned after {time.monotonic() - start_time:.0f} s")
        return int(freed_mib < min_freed_mib)


run_script(main)
