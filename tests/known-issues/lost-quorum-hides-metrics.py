"""A monitor token must get the metrics by which deploy/alerts.yml detects a lost quorum.

Stops two of three nodes, and scrapes the third after its token lease has expired. With --control, only one node stops.
"""

import time

from known_cluster import Cluster, report_result, run_test

LEASE_EXPIRY_DELAY_S = 7


def test_metrics_without_quorum(is_control: bool) -> int:
    with Cluster(["testing.allow_anonymous_metrics = false"], regions=1, nodes_per_region=3) as cluster:
        survivor, *other_names = cluster.nodes
        token = cluster.create_token(survivor, ["*"], "monitor")["token"]
        cluster.wait_until_healthy()
        cluster.stop_nodes(*other_names[: 1 if is_control else 2])
        time.sleep(LEASE_EXPIRY_DELAY_S)
        status, reply = cluster.send_request(survivor, "GET", "/metrics", token=token)
        has_metric = status == 200 and "kuroshio_replica_is_leader" in reply["text"]
        actual = f"HTTP {status} {reply.get('message', '')}"
        return report_result("HTTP 200 with kuroshio_replica_is_leader", actual, not has_metric)


run_test(test_metrics_without_quorum)
