"""A revoked token must stop working, also in a region that is cut off from the catalog."""

import time

from known_cluster import Cluster, create_request_id, run_test


def test_revoked_token(is_control):
    with Cluster(regions=2, rtt_ms=20) as cluster:
        east, west = cluster.list_nodes("us-east"), cluster.list_nodes("us-west")
        path = cluster.create_database("game", "us-west")
        token = cluster.create_token(east[0], ["game"], "write")
        cluster.send_request(east[0], "POST", "/v1/tokens/confirm")
        if not is_control:
            cluster.partition_nodes(west)
        print("revocation:", cluster.send_request(east[0], "DELETE", f"/v1/tokens/{token['id']}", timeout_s=30))
        time.sleep(30)
        bundle = {"request_id": create_request_id(), "mutations": [{"op": "add", "key": ["counter"], "amount": 1}]}
        status, _ = cluster.send_request(west[0], "POST", f"{path}/commit", bundle, token=token["token"])
        print(f"expected: a refusal\nactual: {status}")
        return int(status == 200)


run_test(test_revoked_token)
