"""A commit or a read result of 110 kB never crosses an idle, lossless link of 8 Mbit/s, which carries it in 0.11 s.

The control uses values of 200 kB on the same link.
"""

import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor

from known_cluster import Cluster, SetupError, create_request_id, run_test

RETRY_DURATION_S = 35


def build_bundle(key, size_bytes):
    value = {"bytes": base64.b64encode(os.urandom(size_bytes)).decode()}
    return {"request_id": create_request_id(), "mutations": [{"op": "set", "key": [key], "value": value}]}


def test(is_control):
    size_bytes = 200_000 if is_control else 110_000
    with Cluster(["testing.network.bandwidth_mbit_per_s = 8.0"], regions=2) as cluster:
        path = cluster.create_database("game", cluster.regions[0])
        home_nodes, remote_nodes = map(cluster.list_nodes, cluster.regions)
        status, reply = cluster.send_until_final(
            home_nodes, "POST", f"{path}/commit", build_bundle("stored", size_bytes)
        )
        if reply.get("status") != "committed":
            raise SetupError(f"the local commit returned {status} {reply}")
        for name in remote_nodes:
            cluster.increment_counter([name], path, 2)

        def retry_request(name, operation, body):
            """Repeats the request at the gateway `name`, and returns whether it got HTTP 200, with a description."""
            start_s, reasons = time.monotonic(), []
            while time.monotonic() < start_s + RETRY_DURATION_S:
                status, reply = cluster.send_request(name, "POST", f"{path}/{operation}", body, timeout_s=30)
                if status == 200:
                    return (
                        True,
                        f"{operation} answered after {time.monotonic() - start_s:.1f} s and {len(reasons)} errors",
                    )
                reasons.append(reply.get("reason", "no reply"))
                time.sleep(1)
            return False, f"{operation} failed for {time.monotonic() - start_s:.0f} s with {reasons}"

        with ThreadPoolExecutor() as executor:
            commit = executor.submit(retry_request, remote_nodes[0], "commit", build_bundle("saved", size_bytes))
            read = executor.submit(retry_request, remote_nodes[1], "read", {"keys": [["stored"]]})
            results = [commit.result(), read.result()]
        print("a small commit at the same gateway takes", cluster.measure_next_commit(remote_nodes[:1], path), "s")
        print("problems in the cluster status:", cluster.list_problems())
        print(
            f"expected: a remote commit and a remote read of {size_bytes} bytes are answered on an idle link of 8 Mbit/s"
        )
        print("actual:", "; ".join(description for _, description in results))
        return int(not all(is_answered for is_answered, _ in results))


run_test(test)
