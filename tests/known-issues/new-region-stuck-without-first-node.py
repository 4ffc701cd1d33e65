"""The first node that is added to a new region never starts, as after a mistyped --host. Three other nodes run.

With --control, the node that never starts is the second one added.
"""

from deployment import Deployment, run_scenario, wait_until

CONFIG = "[config.placement]\nrepair_delay_ms = 3000\ninterval_ms = 500"


def run_test(workspace, is_control):
    deployment = Deployment(workspace, "production", {"us-east": "abc"}, CONFIG).start_cluster()
    deployment.run_command("cluster", "add-region", "japan", "--rtt-ms", 10)
    if is_control:
        deployment.add_node("japan-1", "japan", "a")
    deployment.run_command(*deployment.build_add_arguments("mistyped", "japan", "a"))
    if not is_control:
        deployment.add_node("japan-1", "japan", "a")
    deployment.add_node("japan-2", "japan", "b")
    deployment.add_node("japan-3", "japan", "c")

    # An exit code of None is a timeout. 70 s is more than twice the time after which a founding is abandoned.
    actual = {}
    for arguments in [("cluster", "drain", "mistyped"), ("cluster", "remove", "mistyped"), ("status", "--wait-s", 10)]:
        exit_code, output = deployment.try_command(*arguments, timeout_s=70)
        actual[" ".join(map(str, arguments[:2]))] = exit_code
        print(output)
    creation = ("db", "create", "game", "--home-region", "japan")
    actual["db create"] = 0 if wait_until(lambda: deployment.try_command(*creation)[0] == 0, 10) else 1
    return dict.fromkeys(actual, 0), actual


run_scenario(run_test)
