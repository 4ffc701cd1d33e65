"""A node dies during a drain. The three running nodes must be ready, and commit while the draining one is stopped.

Four nodes in the zones a, b, c, a. With --control, the drain is omitted.
"""

import signal
import time

from deployment import Deployment, run_scenario


def stop_after_death(workspace, is_control):
    cluster = Deployment(workspace, "cluster", {"east": "abc"}, "disk_reserve_mib = 64").start_cluster()
    cluster.run_command("db", "create", "game", "--home-region", "east")
    cluster.commit_addition("east-1", "game", 7)
    cluster.add_node("east-4", "east", "a")
    time.sleep(8)
    cluster.wait_until_healthy()
    cluster.stop_nodes("east-3", signal_number=signal.SIGKILL)
    time.sleep(2)
    if not is_control:
        cluster.run_command("cluster", "drain", "east-1", "--no-wait")
    time.sleep(55)
    readiness = cluster.send_request("east-4", "GET", "/readyz")
    replicas = cluster.send_request("east-4", "GET", "/v1/node/status")[1]["replicas"]
    print(readiness, [(replica["shard"], replica["role"], replica["voters"]) for replica in replicas])
    cluster.stop_nodes("east-1")
    return {"readyz": 200, "gold": 7}, {"readyz": readiness[0], "gold": cluster.read_counter("east-2", "game")}


run_scenario(stop_after_death)
