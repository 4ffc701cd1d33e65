"""A node without replicas loses its links to all other nodes. With --control, the node has replicas."""

import time

from deployment import Deployment, SetupError, run_scenario

CONFIG = "[config.testing]\nallow_fault_injection = true\n[config.placement]\nrepair_delay_ms = 3000\ninterval_ms = 500"


def run_test(workspace, is_control):
    deployment = Deployment(workspace, "production", {"us-east": "abca"}, CONFIG).start_cluster()
    deployment.run_command("db", "create", "game", "--home-region", "us-east")
    if not is_control:
        deployment.run_command("cluster", "drain", "us-east-4")
        deployment.run_command("cluster", "resume", "us-east-4")
    deployment.wait_until_healthy()
    deployment.commit_addition("us-east-4", "game", 1000)

    other_nodes = ["us-east-1", "us-east-2", "us-east-3"]
    for node in deployment.ports:
        deployment.send_request(
            node, "PUT", "/v1/node/faults", {"blocked_peers": ["us-east-4"] if node in other_nodes else other_nodes}
        )
    if (result := deployment.read_counter("us-east-4", "game")) == 1000:
        raise SetupError("a read through us-east-4 succeeds, expected a timeout")
    time.sleep(5)
    print(f"a read through us-east-4: {result}")
    print(deployment.run_command("cluster", "show").partition("\n\n")[0])
    print("/readyz of us-east-4:", deployment.send_request("us-east-4", "GET", "/readyz"))
    exit_code, output = deployment.try_command("status")
    print(output)
    return {"status_exit_code": 1}, {"status_exit_code": exit_code}


run_scenario(run_test)
