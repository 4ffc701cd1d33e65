"""`cluster rotate` in a directory from before a rotation must be refused, or need --offline, while the current nodes are stopped.

Node a-3 was down during the rotation of the authority, and is the only node that runs. With --control, no node runs.
"""

import shutil
import time

from upgrade_cluster import Deployment, run_scenario


def test_stale_directory(workspace, is_control):
    cluster = Deployment(workspace, {"a": "abc"}).start_cluster()
    cluster.run_command("db", "create", "game", "--home-region", "a")
    stale_directory = shutil.copytree(cluster.cluster_directory, cluster.root / "stale")
    cluster.stop_nodes("a-3")
    for step in ("prepare", "switch", "finish"):
        cluster.run_command("cluster", "rotate", "authority", step, "--absent", "a-3")
        cluster.distribute_files()
    cluster.stop_nodes("a-1", "a-2")
    if not is_control:
        cluster.start_node("a-3")
        time.sleep(5)
    exit_code, output = cluster.try_command("cluster", "--directory", stale_directory, "rotate", "certificates")
    print(output)
    return "refused", "refused" if exit_code else "accepted"


run_scenario(test_stale_directory)
