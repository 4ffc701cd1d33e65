"""A retry under a string id must not execute in the next database of the name, even if it reaches the cluster only then."""

from known_cluster import Cluster, create_request_id, run_test


def test_late_retry(is_control):
    with Cluster(regions=1) as cluster:
        names, path = list(cluster.nodes), cluster.create_database("game", "us-east")
        request_id = create_request_id() if is_control else "reward/1"
        bundle = {"request_id": request_id, "mutations": [{"op": "add", "key": ["counter"], "amount": 1}]}
        cluster.send_until_final(names, "POST", f"{path}/commit", bundle)
        cluster.delete_database(names, path)
        cluster.create_database("game", "us-east")
        status, reply = cluster.send_until_final(names, "POST", f"{path}/commit", bundle)
        print(f"expected: a refusal\nactual: {status} {reply}")
        return int(status == 200)


run_test(test_late_retry)
