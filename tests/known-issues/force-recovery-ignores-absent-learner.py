"""While a node with a new disk copies a shard as a learner, it and one of the two voters fail for good. The operator uses the override.

With --control, that node does not return as a learner before the voter fails.
"""

import base64
import os
import shutil
import signal
import time

from leads_cluster import IS_CONTROL, SMALL_NODE_FLAGS, Cluster, report_result, require_setup, wait_until

# The low snapshot rate stands for a large shard.
with Cluster("--regions", "1", "--set", "placement.snapshot_mib_per_s = 1", *SMALL_NODE_FLAGS) as cluster:
    path = cluster.create_database("game")
    survivor = cluster.find_leader(path)
    voter, learner = (node for node in cluster.nodes if node is not survivor)

    def kill_node(node):
        os.kill(node["pid"], signal.SIGKILL)
        require_setup(wait_until(lambda: not cluster.is_running(node), 10, 0.01), f"{node['name']} did not exit")

    def read_keys(timeout_s):
        return cluster.send_until_final(
            survivor, "POST", f"{path}/read", {"ranges": [{"prefix": [], "count": True}]}, timeout_s=timeout_s
        )

    for index in range(30):
        values = [{"bytes": base64.b64encode(os.urandom(60_000)).decode()} for _ in range(15)]
        cluster.commit_mutations(
            path, [{"op": "set", "key": [index, part], "value": value} for part, value in enumerate(values)]
        )
    kill_node(learner)
    time.sleep(6)
    if not IS_CONTROL:
        shutil.rmtree(learner["data_directory"])
        cluster.restart_node(learner)
        time.sleep(6)
        kill_node(learner)
    kill_node(voter)
    time.sleep(6)
    for _ in range(2):
        exit_code, output = cluster.run_command(
            "force-recovery", "--absent", f"{voter['name']},{learner['name']}", "--confirm-current-disks"
        )
        print(f"force-recovery: exit code {exit_code}: {' '.join(output.split())}")
        status, reply = read_keys(15)
        print("/readyz of the survivor:", cluster.send_request(survivor, "GET", "/readyz"))
        if status == 200:
            break
    else:
        for node in (voter, learner):
            shutil.rmtree(node["data_directory"])
            cluster.restart_node(node)
        print(f"after starting both nodes with empty disks: HTTP {read_keys(15)[0]}")
    report_result("HTTP 200 after the override", f"HTTP {status} {reply.get('message', '')}", status == 200)
