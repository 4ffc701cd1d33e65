"""A commit under a UUIDv7 that was generated after a deletion had returned needs no incarnation, on any gateway.

The ids are generated between the deletion and the next creation. Gateway a-1 is stopped meanwhile, except with --control.
"""

import time

from upgrade_cluster import Deployment, generate_uuid7, run_scenario


def test_later_id(workspace, is_control):
    cluster = Deployment(workspace, {"a": "abc"}).start_cluster()
    cluster.run_command("db", "create", "game", "--home-region", "a")
    if not is_control:
        cluster.stop_nodes("a-1")
    cluster.run_command("db", "delete", "game", "--yes")
    time.sleep(2)
    bundles = [
        {"request_id": generate_uuid7(), "mutations": [{"op": "add", "key": ["n"], "amount": 1}]} for _ in range(2)
    ]
    time.sleep(3)
    cluster.run_command("db", "create", "game", "--home-region", "a")
    if not is_control:
        cluster.start_node("a-1")
        cluster.wait_until_healthy()
    replies = [
        cluster.retry_request("POST", "/v1/databases/game/commit", bundle, node=node)[1]
        for bundle, node in zip(bundles, ("a-1", "a-2"))
    ]
    return ["committed"] * 2, [reply.get("reason") or reply.get("status") for reply in replies]


run_scenario(test_later_id)
