"""After a successful `cluster confirm`, no machine image may revive an admin token that 08ba9a9b retired.

Node a-1 misses the files of `finish`. After the upgrade it answers a `token confirm`. `cluster confirm` succeeds after a distribution.
Node a-3 then starts on an image from before the rotation. With --control, a-1 gets the files before the first confirmation.
Needs KUROSHIO_08BA9A9B_BINARY.
"""

import shutil
import time

from upgrade_cluster import HOST, Deployment, get_release_binary, run_scenario


def test_retired_token(workspace, is_control):
    cluster = Deployment(workspace, {"a": "abc"}, get_release_binary("08ba9a9b")).start_cluster()
    cluster.run_command("db", "create", "game", "--home-region", "a")
    old_token = cluster.read_cluster_file()["admin_token"]
    cluster.stop_nodes("a-3")
    shutil.copytree(cluster.machines["a-3"], cluster.root / "image")
    cluster.start_node("a-3")
    cluster.wait_until_healthy()
    for step in ("prepare", "switch", "finish"):
        cluster.run_command("cluster", "rotate", "admin-token", step)
        cluster.distribute_files(["a-2", "a-3"] if step == "finish" and not is_control else None)
    cluster.upgrade_cluster(get_release_binary("current"))
    cluster.try_command("status", "--wait-s", 8)
    print(
        "first confirmation:",
        cluster.try_command(
            "token",
            "confirm",
            "--url",
            f"http://{HOST}:{cluster.ports['a-1']}",
            "--token",
            cluster.read_cluster_file()["admin_token"],
        ),
    )
    cluster.distribute_files()
    print("second confirmation:", cluster.run_command("cluster", "confirm"))
    print(
        "retired token:",
        [cluster.retry_request("GET", "/v1/databases/game", node=node, token=old_token)[0] for node in cluster.ports],
    )
    cluster.stop_nodes("a-3")
    shutil.rmtree(cluster.machines["a-3"])
    shutil.copytree(cluster.root / "image", cluster.machines["a-3"])
    cluster.start_node("a-3")
    time.sleep(15)
    bundle = {"request_id": "retired", "mutations": [{"op": "set", "key": ["key"], "value": {"int": 1}}]}
    commit_status = cluster.retry_request("POST", "/v1/databases/game/commit", bundle, node="a-3", token=old_token)[0]
    creation_status = cluster.retry_request(
        "POST", "/v1/tokens", {"databases": ["*"], "access": "admin"}, node="a-3", token=old_token
    )[0]
    return {"commit": 401, "token_creation": 401}, {"commit": commit_status, "token_creation": creation_status}


run_scenario(test_retired_token)
