"""An erasure must remove the entries that a pop of 3fea47d4 has moved into its range.

With --control, the pop follows the upgrade.
"""

import json
import time

from deployment import Deployment, get_release_binary, run_scenario, wait_until

PATH = "/v1/databases/game"


def test_erasure(workspace, is_control):
    old_binary, new_binary = get_release_binary("3fea47d4"), get_release_binary("current")
    cluster = Deployment(workspace, "production", {"a": "abc"}, binary=old_binary).start_cluster()
    cluster.run_command("db", "create", "game", "--home-region", "a")

    def restart_cluster(binary):
        cluster.upgrade_cluster(binary)
        cluster.wait_until_healthy()

    def commit_mutations(request_id, *mutations):
        return cluster.require_request("POST", f"{PATH}/commit", {"request_id": request_id, "mutations": mutations})

    def erase_prefix(prefix):
        commit_mutations(f"erase-{prefix}", {"op": "erase", "range": {"prefix": [prefix]}})
        wait_until(lambda: cluster.require_request("GET", PATH)["erasure_count"] == 0, 20)
        time.sleep(1)

    if is_control:
        restart_cluster(new_binary)
    commit_mutations("fill", {"op": "set", "key": ["queue", 1], "value": {"string": "private"}})
    mutations = [
        {"op": "pop", "prefix": ["queue"], "count": 1, "into": ["player"]},
        {"op": "add", "key": ["gold", 1], "amount": 5},
    ]
    commit_mutations("pop", *mutations)
    restart_cluster(new_binary)
    erase_prefix("player")
    return "erased", "readable" if "private" in json.dumps(commit_mutations("pop", *mutations)) else "erased"


run_scenario(test_erasure)
