"""Erasures in databases that each have a string id with an outcome of 6.75 MB take a node beyond `memory_mib`.

`--control` uses UUIDv7s, whose records are not in the state store.
"""

from access_harness import *

MEMORY_MIB, DATABASE_COUNT, CHECK_COUNT = 512, 100, 27


def check_erasure_memory() -> tuple[bool, str, str]:
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        node, names = cluster.nodes[0], [f"db-{index}" for index in range(DATABASE_COUNT)]
        values = {("save",): "x" * 250_000, ("player", 1): "name"}
        writes = [{"op": "set", "key": key, "value": {"string": value}} for key, value in values.items()]
        # Each failed check returns the value.
        checks = [{"key": key, "versionstamp": None} for key in [["save"]] * CHECK_COUNT + [["player", 1]]]
        for name in names:
            cluster.create_database(name)
            for bundle in ({"mutations": writes}, {"checks": checks}):
                request_id = create_request_id() if IS_CONTROL else f"request/{create_request_id()}"
                cluster.require_reply(
                    node, "POST", f"/v1/databases/{name}/commit", {"request_id": request_id, **bundle}
                )

        def read_peak_mib() -> int:
            return max(read_memory_mib(member, "VmHWM") for member in cluster.nodes)

        def has_erasure(name: str) -> bool:
            return cluster.require_reply(node, "GET", f"/v1/databases/{name}")["erasure_count"] > 0

        earlier_peak_mib = read_peak_mib()
        commit = {"request_id": "erasure", "mutations": [{"op": "erase", "range": {"prefix": ["player"]}}]}
        lines = send_batch(cluster, node, [{"database": name, "commit": commit} for name in names], None)
        require(all(line["status_code"] == 200 for line in lines), f"the erasures returned {lines}")
        wait_until(lambda: not any(map(has_erasure, names)), 120, "the end of the erasures")
        peak_mib = read_peak_mib()
        actual = f"a peak of {earlier_peak_mib} MiB before the erasures, and of {peak_mib} MiB after them"
        return peak_mib > MEMORY_MIB, f"the resident memory stays within {MEMORY_MIB} MiB", actual


run_check(check_erasure_memory)
