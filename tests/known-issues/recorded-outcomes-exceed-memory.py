"""Batches of commits with string ids and outcomes of 6.75 MB take a node beyond `memory_mib`.

`--control` uses UUIDv7s, whose records are not in the state store.
"""

from access_harness import *

MEMORY_MIB, DATABASE_COUNT, CHECK_COUNT, MAX_BATCH_COUNT = 512, 120, 27, 5


def check_outcome_memory() -> tuple[bool, str, str]:
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        names = [f"db-{index}" for index in range(DATABASE_COUNT)]
        write = {"op": "set", "key": ["save"], "value": {"string": "x" * 250_000}}
        for name in names:
            cluster.create_database(name)
            status, reply = cluster.commit_mutations(cluster.nodes[0], name, [write])
            require(status == 200, f"the commit to {name} returned {status} {reply}")
        # Each failed check returns the value.
        checks = [{"key": ["save"], "versionstamp": None}] * CHECK_COUNT
        for batch_count in range(1, MAX_BATCH_COUNT + 1):
            commit = {"request_id": create_request_id() if IS_CONTROL else f"check/{batch_count}", "checks": checks}
            send_batch(cluster, cluster.nodes[0], [{"database": name, "commit": commit} for name in names], None)
            peak_mib = max(read_memory_mib(node, "VmHWM") for node in cluster.nodes)
            if peak_mib > MEMORY_MIB:
                break
        actual = f"a peak of {peak_mib} MiB after {batch_count} batches"
        return peak_mib > MEMORY_MIB, f"the resident memory stays within {MEMORY_MIB} MiB", actual


run_check(check_outcome_memory)
