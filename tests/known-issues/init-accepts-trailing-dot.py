"""`init` accepts a fully qualified host with a trailing dot, and issues a certificate that clients refuse."""

from deployment import SetupError, run_scenario
from dns_deployment import DnsDeployment, enter_namespaces

EXPECTED = "init refuses the plan, or the cluster is usable"


def run_test(workspace, is_control):
    try:
        deployment = DnsDeployment(workspace, {"east": "abc"}, host_suffix="" if is_control else ".")
    except SetupError as error:
        if is_control or "host" not in str(error):
            raise
        return EXPECTED, EXPECTED
    for node in deployment.ports:
        deployment.install_node(node)
        deployment.start_node(node)
    commands = [("status", "--wait-s", 8), ("db", "create", "game", "--home-region", "east"), ("cluster", "show")]
    results = [deployment.try_command(*command) for command in commands]
    for command, (exit_code, output) in zip(commands, results):
        print(*command, "->", exit_code, output[-330:])
    exit_codes = [exit_code for exit_code, _ in results]
    return EXPECTED, EXPECTED if exit_codes == [0, 0, 0] else f"init succeeded, and the commands exit with {exit_codes}"


enter_namespaces()
run_scenario(run_test)
