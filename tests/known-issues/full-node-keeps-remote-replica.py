"""A node below its disk reserve holds a replica of a region-survivable database whose home is another region.

With --control, the home of the database is the region of that node.
"""

import json

from deployment import Deployment, SetupError, run_scenario, wait_until

CONFIG = (
    "disk_reserve_mib = 100\n[config.placement]\nbalance_delay_ms = 2000\nleader_delay_ms = 1000\ninterval_ms = 500"
)
BUNDLE = '{"mutations": [{"op": "set", "key": ["a"], "value": {"int": 1}}]}'


def run_test(workspace, is_control):
    regions = {"us-east": "a", "japan": "abc", "brazil": "a"}
    deployment = Deployment(workspace, "production", regions, CONFIG).start_cluster()
    home_region = "japan" if is_control else "us-east"
    deployment.run_command("db", "create", "game", "--home-region", home_region, "--survive", "region")

    def list_replicas():
        return json.loads(deployment.run_command("db", "show", "game", "--json"))["replicas"]

    def commit_bundle():
        outcome = json.loads(
            deployment.try_command("commit", "game", BUNDLE, "--timeout-s", 2, "--json")[1].splitlines()[-1]
        )
        return outcome.get("reason", outcome["status"])

    # A reserve above the free space has the effect of a full disk.
    full_node = next(node for node in list_replicas() if node.startswith("japan"))
    deployment.stop_nodes(full_node)
    path = deployment.machines[full_node] / "node.toml"
    path.write_text(path.read_text().replace("disk_reserve_mib = 100", "disk_reserve_mib = 1000000000"))
    deployment.start_node(full_node)
    if not wait_until(lambda: "MiB free" in deployment.try_command("status")[1], 20):
        raise SetupError(f"status reports no full disk, expected that of {full_node}")

    # Step 4 of "Full disk" in docs/runbook.md.
    deployment.add_node("japan-4", "japan", "abc"[int(full_node[-1]) - 1])
    wait_until(lambda: full_node not in list_replicas() and commit_bundle() == "committed", 60)
    print(deployment.run_command("cluster", "show"))
    actual = {"has_replica_on_full_node": full_node in list_replicas(), "commit": commit_bundle()}
    return {"has_replica_on_full_node": False, "commit": "committed"}, actual


run_scenario(run_test)
