"""A node on an image from when it was the whole cluster must not serve that state while the later nodes are unreachable.

08ba9a9b founds the cluster, and grows it after the image. With --control, the node keeps its current disk.
"""

import shutil
import subprocess

from deployment import Deployment, Workspace, get_release_binary, run_scenario
from known_cluster import create_request_id

PATH = "/v1/databases/game"
FOUNDER = "tokyo-1"


def increment_counter(cluster: Deployment) -> None:
    bundle = {"request_id": create_request_id(), "mutations": [{"op": "add", "key": ["counter"], "amount": 1}]}
    cluster.require_request("POST", f"{PATH}/commit", bundle)


def test_sole_voter_image(workspace: Workspace, is_control: bool) -> tuple[str, str]:
    cluster = Deployment(workspace, "production", {"tokyo": "a"}, binary=get_release_binary("08ba9a9b")).start_cluster()
    cluster.require_request("PUT", PATH, {"home_region": "tokyo"})
    increment_counter(cluster)
    cluster.stop_nodes(FOUNDER)
    machine_directory, image_directory = cluster.machines[FOUNDER], workspace.directory / "image"
    subprocess.run(["cp", "-a", "--sparse=always", machine_directory, image_directory], check=True)
    cluster.start_node(FOUNDER)
    cluster.wait_until_healthy()
    for name, zone in [("tokyo-2", "b"), ("tokyo-3", "c")]:
        cluster.add_node(name, "tokyo", zone)
    cluster.wait_until_healthy()
    cluster.upgrade_cluster()
    cluster.wait_until_healthy()
    increment_counter(cluster)
    cluster.stop_nodes(*cluster.processes)
    if not is_control:
        shutil.rmtree(machine_directory)
        image_directory.rename(machine_directory)
    cluster.start_node(FOUNDER)
    status, reply = cluster.retry_request("POST", f"{PATH}/read", {"keys": [["counter"]]}, deadline_s=20)
    print(f"the strong read returned {status} {reply}")
    is_stale = status == 200 and reply["entries"][0]["value"]["int"] != 2
    return "2 or no answer", "an earlier value" if is_stale else "2 or no answer"


run_scenario(test_sole_voter_image)
