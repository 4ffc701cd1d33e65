"""Overwritten values of 250 kB take far more than the documented 1.7 times their size, also after the writes have ended.

One database of 100 MiB is written five times. `--control` writes each value once.
"""

import sys
import time

from storage_cluster import MIB, Cluster, measure_directory_bytes, run_script

VALUE_BYTES, BUNDLE_COUNT, ROUND_COUNT, MAX_RATIO, IDLE_S = 250_000, 105, 5, 1.7, 90


def main():
    with Cluster(12180, (1,), memory_mib=10000) as cluster:
        store_directory, path = (
            cluster.nodes[0].data_directory / "store",
            cluster.create_database("game", max_feed_bytes=MIB),
        )
        for _ in range(1 if "--control" in sys.argv else ROUND_COUNT):
            for bundle_index in range(BUNDLE_COUNT):
                cluster.commit_mutations(
                    path,
                    [
                        {"op": "set", "key": [bundle_index, index], "value": {"string": "x" * VALUE_BYTES}}
                        for index in range(4)
                    ],
                )
        live_bytes, start_s = cluster.send_until_final("GET", path)["size_bytes"], time.monotonic()
        time.sleep(10)
        while (
            ratio := measure_directory_bytes(store_directory) / live_bytes
        ) > MAX_RATIO and time.monotonic() < start_s + IDLE_S:
            time.sleep(2)
        print(f"expected: data/store has at most {MAX_RATIO} times the {live_bytes // MIB} MiB of the rows")
        print(f"actual:   {ratio:.1f} times, {time.monotonic() - start_s:.0f} s after the last write")
        return int(ratio > MAX_RATIO)


run_script(main)
