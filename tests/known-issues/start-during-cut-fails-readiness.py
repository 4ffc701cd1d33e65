"""A node that starts while its region reaches no other fails `/readyz`, although it commits. `--control` does not restart it."""

import time

from restore_harness import IS_CONTROL, Cluster, create_request_id, report_result, run_test


def test_readiness():
    with Cluster(regions=3, rtt_ms=20) as cluster:
        region = cluster.regions[2]
        cluster.create_database("game", home_region=region)
        cluster.add_gold("game", 1)
        node = next(node for node in cluster.nodes if node["region"] == region)
        cluster.kill_nodes([other for other in cluster.nodes if other["region"] != region])
        if not IS_CONTROL:
            cluster.kill_nodes([node])
            cluster.start_nodes([node])
        cluster.require_api("POST", "/v1/databases/game/commit", {"request_id": create_request_id()}, nodes=[node])
        time.sleep(20)
        status, reply = cluster.send_request(node, "GET", "/readyz")
        return report_result("HTTP 200", f"HTTP {status} {reply}", status == 503)


run_test(test_readiness)
