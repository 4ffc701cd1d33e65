"""Six concurrent `delete_range` bundles over 10,000 long keys each take every replica's node beyond `memory_mib`.

`--control` deletes the same keys with bundles of 500 keys.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from storage_cluster import Cluster, run_script

MEMORY_MIB = 512
DATABASE_COUNT = 6
KEY_COUNT = 10000
WRITE_KEY_COUNT = 400


def main():
    deleted_key_count = 500 if "--control" in sys.argv else KEY_COUNT
    with Cluster(12300, memory_mib=MEMORY_MIB) as cluster:
        paths = [cluster.create_database(f"cache-{index}") for index in range(DATABASE_COUNT)]
        for path in paths:
            for start in range(0, KEY_COUNT, WRITE_KEY_COUNT):
                cluster.commit_mutations(
                    path,
                    [
                        {"op": "set", "key": [index, "x" * 2030], "value": {"int": 1}, "ttl_ms": 3600000}
                        for index in range(start, start + WRITE_KEY_COUNT)
                    ],
                )
        time.sleep(2)
        initial_peaks_mib = [node.read_peak_memory_mib() for node in cluster.nodes]

        def delete_keys(path):
            for start in range(0, KEY_COUNT, deleted_key_count):
                cluster.commit_mutations(
                    path, [{"op": "delete_range", "range": {"start": [start], "end": [start + deleted_key_count]}}]
                )

        with ThreadPoolExecutor(DATABASE_COUNT) as pool:
            list(pool.map(delete_keys, paths))
        time.sleep(5)
        peaks_mib = [node.read_peak_memory_mib() for node in cluster.nodes]
        print(f"expected: peak resident memory of at most {MEMORY_MIB} MiB on each node")
        print(f"actual:   {initial_peaks_mib} MiB before the deletions, {peaks_mib} MiB after them")
        return int(max(peaks_mib) > MEMORY_MIB)


run_script(main)
