"""A node is down while the two other founders are replaced. It returns with its disk and a current spec.json.

With --control, one of the two is not replaced.
"""

import shutil

from deployment import Deployment, run_scenario, wait_until

CONFIG = "[config.placement]\nrepair_delay_ms = 3000\ninterval_ms = 500"


def run_test(workspace, is_control):
    deployment = Deployment(workspace, "production", {"us-east": "abc"}, CONFIG).start_cluster()
    deployment.run_command("cluster", "confirm")
    deployment.stop_nodes("us-east-3")
    wait_until(lambda: "dead" in deployment.run_command("cluster", "show"), 30)
    for node, zone in (("us-east-4", "a"), ("us-east-5", "b"), ("us-east-6", "c")):
        deployment.add_node(node, "us-east", zone)
    for node in ["us-east-1"] if is_control else ["us-east-1", "us-east-2"]:
        deployment.run_command("cluster", "drain", node)
        deployment.run_command("cluster", "remove", node)
        deployment.stop_nodes(node)

    shutil.copy(deployment.machines["us-east-6"] / "spec.json", deployment.machines["us-east-3"])
    deployment.start_node("us-east-3")
    exit_code, output = deployment.try_command("status", "--wait-s", 60)
    print(output)
    return {"status_exit_code": 0}, {"status_exit_code": exit_code}


run_scenario(run_test)
