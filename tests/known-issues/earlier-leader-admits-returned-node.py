"""A node that returns after `--accept-data-loss` must keep a lost commit, also if the leader runs 3fea47d4.

The survivors write 300 MB, so that the leader truncates its log. With --control, they write nothing.
"""

import os
import shutil
import time
from pathlib import Path

from deployment import get_release_binary
from known_cluster import Cluster, report_result, run_test


def test_returned_node(is_control):
    old_binary = str(get_release_binary("3fea47d4"))
    with Cluster(binary=old_binary, regions=1) as cluster:
        cluster.upgrade_nodes()
        cluster.wait_until_healthy()
        names = list(cluster.nodes)
        path = cluster.create_database("game", "us-east")
        cluster.increment_counter(names, path, 10)
        shard = cluster.find_shard(names, path)
        time.sleep(1.5)
        leader = cluster.describe_database(names, path)["leader"]
        absent, survivor = [name for name in names if name != leader]
        cluster.stop_nodes(survivor)
        cluster.increment_counter([leader], path, 1)
        cluster.stop_nodes(absent, leader)
        cluster.erase_disk(leader)
        shutil.rmtree(Path(cluster.nodes[leader]["data_directory"]).parent / "watermarks", ignore_errors=True)
        for name in (leader, survivor):
            cluster.nodes[name]["command"][0] = old_binary
        cluster.start_nodes(survivor, leader)
        time.sleep(3)
        cluster.run_command("force-recovery", "--absent", absent, "--confirm-current-disks", "--accept-data-loss")
        cluster.measure_next_commit([survivor, leader], path)
        for _ in range(0 if is_control else 500):
            value = {"string": os.urandom(30000).hex()}
            mutations = [{"op": "set", "key": ["bulk", index], "value": value} for index in range(10)]
            cluster.commit_mutations([survivor, leader], path, mutations)
        cluster.start_nodes(absent)
        time.sleep(9)
        role = next(replica["role"] for replica in cluster.list_replicas(absent) if replica["shard"] == shard)
        return report_result(f"{absent} is not admitted to shard {shard}", f"its role is {role}", role != "joining")


run_test(test_returned_node)
