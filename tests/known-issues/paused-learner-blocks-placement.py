"""A node whose disk is at its reserve must lose its replicas to a node with space, also if one of them is a learner.

us-east-1 restarts with an empty disk whose free space is below `disk_reserve_mib`, and is then drained. us-east-4 is in the
same zone and has space. With --control, us-east-1 keeps its data.
"""

import os
import re
import shutil
import signal
import subprocess
import time

from replication_cluster import Cluster, SetupError, create_request_id, run_test


def test_drain_of_full_learner(is_control):
    with Cluster(
        ["placement.balance_delay_ms = 2000", "placement.repair_delay_ms = 10000"], regions=1, nodes_per_region=4
    ) as cluster:
        full, gateways = "us-east-1", ["us-east-2", "us-east-3"]
        path = cluster.create_database("game", "us-east", max_feed_bytes=1 << 20)
        if full not in cluster.send_request(full, "GET", path)[1]["replicas"]:
            raise SetupError(f"{full} has no replica of the database")
        # 200 MB of overwrites truncate the log, so an empty replica needs a snapshot.
        for bundle_index in range(200):
            mutations = [
                {"op": "set", "key": [bundle_index % 20, index], "value": {"string": os.urandom(30000).hex()}}
                for index in range(16)
            ]
            bundle = {"request_id": create_request_id(), "mutations": mutations}
            if cluster.send_until_final(gateways, "POST", f"{path}/commit", bundle)[0] != 200:
                raise SetupError("the bulk load failed")
        time.sleep(8)

        cluster.stop_nodes(full, signal_number=signal.SIGTERM)
        config_path = cluster.get_log_path(full).with_name("node.toml")
        reserve_mib = shutil.disk_usage(cluster.directory).total >> 20
        config_path.write_text(
            re.sub(r"disk_reserve_mib = \d+", f"disk_reserve_mib = {reserve_mib}", config_path.read_text())
        )
        if not is_control:
            cluster.erase_disk(full)
        cluster.start_nodes(full)
        time.sleep(30)
        list_roles = lambda: {replica["shard"]: replica["role"] for replica in cluster.list_replicas(full)}
        cluster.print_event(f"replicas of {full} before the drain: {list_roles()}")
        try:
            result = cluster.run_cluster_command("drain", full, timeout_s=50)
            if result.returncode != 0:
                raise SetupError(result.stderr)
            is_drained = True
        except subprocess.TimeoutExpired:
            is_drained = False
        print(cluster.run_cluster_command("show").stdout)
        print(f"expected: the replicas of {full} move to us-east-4, and the drain returns within 50 s")
        print(f"actual: is_drained is {is_drained}, and {full} has {list_roles()}")
        return int(not is_drained)


run_test(test_drain_of_full_learner)
