"""While the name server fails, a region does not resume after a partition of 5 s. `--control` keeps it answering."""

import time

from deployment import run_scenario, wait_until
from dns_deployment import enter_namespaces
from machine_deployment import MachineDeployment


def run_test(workspace, is_control):
    deployment = MachineDeployment(workspace, {"east": "abc"}).start_cluster()
    deployment.run_command("db", "create", "game", "--home-region", "east")
    deployment.commit_addition("east-1", "game", 100)
    if not is_control:
        deployment.name_server.mode = "servfail"
    for is_connected in (False, True):
        for index in deployment.machine_indexes.values():
            deployment.set_connected(index, is_connected)
        time.sleep(5)
    wait_until(lambda: deployment.read_counter("east-1", "game") == 100, 20)
    return 100, deployment.read_counter("east-1", "game")


enter_namespaces()
run_scenario(run_test)
