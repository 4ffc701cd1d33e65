"""The space of a deleted database that was a ninth of each node's data does not return.

Nine databases overwrite a few keys in turn, so their data is mostly feed. `--control` deletes all nine.
`--database-count N` changes the share of the deleted database to 1/N.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from storage_cluster import MIB, Cluster, SetupError, measure_directory_bytes, run_script, wait_until

TOTAL_MIB = 450
TIMEOUT_S = 70


def main():
    database_count = int(sys.argv[sys.argv.index("--database-count") + 1]) if "--database-count" in sys.argv else 9
    with Cluster(12380, (1,)) as cluster:
        node, paths = cluster.nodes[0], [cluster.create_database(f"tenant-{index}") for index in range(database_count)]
        mutations = [{"op": "set", "key": ["document", index], "value": {"string": "x" * 2000}} for index in range(128)]
        with ThreadPoolExecutor(4) as pool:
            list(
                pool.map(
                    lambda path: cluster.commit_mutations(path, mutations), paths * (4 * TOTAL_MIB // database_count)
                )
            )
        wait_until(
            lambda: cluster.read_metrics(node)["kuroshio_history_memory_bytes"] < MIB,
            90,
            "the seal of the history's tail",
        )
        time.sleep(3)
        descriptions = [cluster.send_until_final("GET", path) for path in paths]
        sizes_mib = [
            sum(description[name] for name in ("feed_bytes", "request_bytes")) / MIB for description in descriptions
        ]
        store_mib = measure_directory_bytes(node.data_directory / "store") / MIB
        measure_history_mib = lambda: measure_directory_bytes(node.data_directory / "store" / "history") / MIB
        initial_mib, deleted_count = measure_history_mib(), database_count if "--control" in sys.argv else 1
        for path, description in list(zip(paths, descriptions))[:deleted_count]:
            if not (reply := cluster.send_until_final("DELETE", f"{path}?revision={description['revision']}")).get(
                "deleted"
            ):
                raise SetupError(f"DELETE {path}: {reply}")
        deleted_mib, start_time = sum(sizes_mib[:deleted_count]), time.monotonic()
        while (
            freed_mib := initial_mib - measure_history_mib()
        ) < 0.75 * deleted_mib and time.monotonic() < start_time + TIMEOUT_S:
            time.sleep(1)
        print(
            f"the store had {store_mib:.0f} MiB; {deleted_mib:.0f} MiB of history ({100 * deleted_mib / store_mib:.1f}%) were deleted"
        )
        print(f"expected: at least {0.75 * deleted_mib:.0f} MiB of history return within seconds")
        print(f"actual:   {freed_mib:.0f} MiB returned after {time.monotonic() - start_time:.0f} s")
        return int(freed_mib < 0.75 * deleted_mib)


run_script(main)
