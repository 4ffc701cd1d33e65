"""A move that the admin token has requested with a 202 must end in its destination, although another token is revoked.

A tenant's token has requested the same move just before. With --control, it has not.
"""

import base64
import os

from upgrade_cluster import Deployment, run_scenario, wait_until


def test_repeated_move(workspace, is_control):
    cluster = Deployment(workspace, {"a": "abc", "b": "abc"}, config="tuning.move_mib_per_s = 1\n").start_cluster()
    cluster.run_command("db", "create", "game", "--home-region", "a")
    path = "/v1/databases/game"
    for index in range(20):
        mutations = [
            {"op": "set", "key": [index, part], "value": {"bytes": base64.b64encode(os.urandom(60_000)).decode()}}
            for part in range(15)
        ]
        cluster.require_request("POST", f"{path}/commit", {"request_id": f"fill-{index}", "mutations": mutations})
    token = cluster.require_request("POST", "/v1/tokens", {"databases": ["game"], "access": "admin"})
    if not is_control:
        cluster.require_request("POST", f"{path}/move", {"home_region": "b"}, token=token["token"])
    print("move by the admin token:", cluster.retry_request("POST", f"{path}/move", {"home_region": "b"})[0])
    print("revocation:", cluster.retry_request("DELETE", f"/v1/tokens/{token['id']}", timeout_s=40))
    wait_until(lambda: not cluster.require_request("GET", path)["moving_to"], 120, 0.5)
    return "b", cluster.require_request("GET", path)["home_region"]


run_scenario(test_repeated_move)
