"""One rejected bundle under a string id records 100 failed checks of a value of 60 kB, in a database with a quota of 100 kB.

With --control, the same checks are sent in 100 bundles.
"""

from leads_cluster import IS_CONTROL, SMALL_NODE_FLAGS, Cluster, report_result

MAX_SIZE_BYTES, MARGIN_BYTES = 100_000, 1 << 20
# The last accepted record may cross the margin.
TOLERANCE_BYTES = 1 << 20

with Cluster("--regions", "1", "--nodes-per-region", "1", *SMALL_NODE_FLAGS) as cluster:
    path, check = (
        cluster.create_database("game", max_size_bytes=MAX_SIZE_BYTES),
        {"key": ["world"], "versionstamp": None},
    )
    cluster.commit_mutations(path, [{"op": "set", "key": ["world"], "value": {"string": "x" * 60_000}}])
    for index, checks in enumerate([[check]] * 100 if IS_CONTROL else [[check] * 100]):
        cluster.commit_mutations(
            path, [{"op": "add", "key": ["gold"], "amount": 1}], request_id=f"order/{index}", checks=checks
        )
    size_bytes = cluster.send_request(cluster.nodes[0], "GET", path)[1]["size_bytes"]
    cluster.commit_mutations(path, [{"op": "delete_range", "range": {"prefix": []}}])
    print(
        "an add after the deletion of all keys:",
        cluster.commit_mutations(path, [{"op": "add", "key": ["gold"], "amount": 1}]),
    )
    print(
        "a cancellation:",
        cluster.send_request(cluster.nodes[0], "POST", f"{path}/cancel", {"request_id": "order/unknown"}),
    )
    report_result(
        f"size_bytes of about {MAX_SIZE_BYTES + MARGIN_BYTES} at most",
        size_bytes,
        size_bytes <= MAX_SIZE_BYTES + MARGIN_BYTES + TOLERANCE_BYTES,
    )
