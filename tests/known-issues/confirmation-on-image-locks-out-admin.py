"""A node on an image from before a rotation by 08ba9a9b must not invalidate the current admin token on the other nodes.

After the upgrade, `token confirm` reaches that node with the cluster.json of the image's time. With --control, the current
cluster.json confirms first. Needs KUROSHIO_08BA9A9B_BINARY.
"""

import shutil
import time

from upgrade_cluster import HOST, Deployment, get_release_binary, run_scenario


def test_confirmation(workspace, is_control):
    cluster = Deployment(workspace, {"a": "abc"}, get_release_binary("08ba9a9b")).start_cluster()
    cluster.run_command("db", "create", "game", "--home-region", "a")
    old_token = cluster.read_cluster_file()["admin_token"]
    cluster.stop_nodes("a-3")
    shutil.copytree(cluster.machines["a-3"], cluster.root / "image")
    cluster.start_node("a-3")
    cluster.wait_until_healthy()
    for step in ("prepare", "switch", "finish"):
        cluster.run_command("cluster", "rotate", "admin-token", step)
        cluster.distribute_files()
    cluster.run_command("cluster", "confirm")
    cluster.upgrade_cluster(get_release_binary("current"))
    cluster.wait_until_healthy()
    if is_control:
        cluster.run_command("cluster", "confirm")
    cluster.stop_nodes("a-3")
    shutil.rmtree(cluster.machines["a-3"])
    shutil.copytree(cluster.root / "image", cluster.machines["a-3"])
    cluster.start_node("a-3")
    time.sleep(10)
    print(
        "token confirm:",
        cluster.try_command("token", "confirm", "--url", f"http://{HOST}:{cluster.ports['a-3']}", "--token", old_token),
    )
    cluster.distribute_files()
    statuses = [cluster.retry_request("GET", "/v1/databases/game", node=node)[0] for node in cluster.ports]
    if statuses != [200] * 3:
        for arguments in (["confirm"], ["rotate", "admin-token", "prepare", "--offline"]):
            print(arguments, cluster.try_command("cluster", *arguments))
    return [200] * 3, statuses


run_scenario(test_confirmation)
