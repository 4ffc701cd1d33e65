"""A large delete_range that replicates over a slow link must not stop a database that has only local replicas.

The local database gets one range check over 4 MB of keys, and additions to a counter. `--control` omits the delete_range.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from replication_cluster import Cluster, SetupError, create_request_id, run_test


def test_isolation(is_control):
    with Cluster(["testing.network.bandwidth_mbit_per_s = 10"], regions=3, nodes_per_region=1, rtt_ms=30) as cluster:
        names = cluster.list_nodes(cluster.regions[0])
        remote_path = cluster.create_database("remote", cluster.regions[0], survive="region")
        local_path = cluster.create_database("local", cluster.regions[0])

        def commit_bundle(path, **bundle):
            start_s = time.monotonic()
            reply = cluster.send_until_final(
                names, "POST", f"{path}/commit", {"request_id": create_request_id(), **bundle}, 40, 12
            )[1]
            return reply.get("reason", reply.get("status")), round(time.monotonic() - start_s, 2)

        for path, bundle_count in [(remote_path, 25), (local_path, 6)]:
            for _ in range(bundle_count):
                result = commit_bundle(
                    path,
                    mutations=[
                        {"op": "set", "key": ["k", os.urandom(995).hex()], "value": {"int": 1}} for _ in range(400)
                    ],
                )
                if result[0] != "committed":
                    raise SetupError(f"the commit to {path} ended with {result}, expected committed")
        print(
            "leaders:",
            [cluster.send_until_final(names, "GET", path)[1]["leader"] for path in (remote_path, local_path)],
        )
        executor = ThreadPoolExecutor(2)
        deletion = executor.submit(
            commit_bundle,
            remote_path,
            mutations=[] if is_control else [{"op": "delete_range", "range": {"prefix": ["k"]}}],
        )
        time.sleep(1)
        check = executor.submit(commit_bundle, local_path, checks=[{"range": {"prefix": ["k"]}, "count_at_most": 5000}])
        time.sleep(0.3)
        addition = commit_bundle(local_path, mutations=[{"op": "add", "key": ["counter"], "amount": 1}])
        print(
            f"deletion {deletion.result()}, check {check.result()}, addition {addition}; expected an addition within 3 s"
        )
        return int(addition[1] > 3)


run_test(test_isolation)
