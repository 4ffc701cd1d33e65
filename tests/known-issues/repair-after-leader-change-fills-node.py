"""A repair must not send a replica to a node that cannot hold it, also just after the shard has changed its leader.

Needs root, for one tmpfs per node. Zone z0 has a large node and a small one. The large one dies (with --drain: is drained), and the controller
rightly waits. Then the shard's leader is restarted gracefully. With --control, it is not.
"""

import collections
import signal
import subprocess
import sys
import time

from storage_cluster import BINARY, MIB, Cluster, SetupError, create_request_id, run_script, wait_until

LARGE_DISK_MIB, SMALL_DISK_MIB, ROW_MIB, MAX_RESTART_COUNT, OBSERVATION_S = 2000, 300, 200, 8, 60
CONFIG = "disk_reserve_mib = 64\n[config.placement]\nrepair_delay_ms = 10000\nbalance_delay_ms = 600000\n"


def main():
    with Cluster(12120, (4,), disk_mib=LARGE_DISK_MIB, config=CONFIG) as cluster:
        old_node, small_node, running_nodes = cluster.nodes[3], cluster.nodes[0], cluster.nodes[:3]
        subprocess.run(["mount", "-o", f"remount,size={SMALL_DISK_MIB}m", small_node.data_directory], check=True)
        describe_database = lambda path: cluster.send_until_final("GET", path, nodes=running_nodes)
        paths = [cluster.create_database(f"game-{index}") for index in range(8)]
        large_path, neighbor_path = (
            next(path for path in paths if node.name in describe_database(path)["replicas"])
            for node in (old_node, small_node)
        )
        for index in range(ROW_MIB * MIB // 600_000):
            cluster.commit_mutations(
                large_path,
                [{"op": "set", "key": [index, part], "value": {"string": "x" * 3000}} for part in range(200)],
            )

        def read_spare_mib():
            metrics = cluster.read_metrics(small_node)
            return int(metrics["kuroshio_disk_free_bytes"] - metrics["kuroshio_disk_reserve_bytes"]) // MIB

        def run_cluster_command(*arguments):
            command = [BINARY, "cluster", "--directory", cluster.directory / "cluster", *arguments]
            return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout

        def has_waiting_replica():
            shard_lines = run_cluster_command("show").split("\n\n")[1].splitlines()
            return any(old_node.name in line and small_node.name not in line for line in shard_lines)

        if "--drain" in sys.argv:
            run_cluster_command("drain", old_node.name, "--no-wait")
        else:
            old_node.stop_process()
        time.sleep(25)
        if not has_waiting_replica() or read_spare_mib() <= 0:
            raise SetupError(f"the replica has moved without a leader change:\n{run_cluster_command('show')}")
        print(f"the controller waits; {small_node.name} is {read_spare_mib()} MiB above its reserve")
        restart_count = 0
        while "--control" not in sys.argv and restart_count < MAX_RESTART_COUNT and has_waiting_replica():
            leader_name = wait_until(lambda: describe_database(large_path)["leader"], 30, "a leader")
            leader = next(node for node in cluster.nodes if node.name == leader_name)
            leader.stop_process(signal.SIGTERM)
            leader.start_process()
            wait_until(lambda: cluster.is_ready(leader), 60, f"/readyz of {leader.name}")
            restart_count += 1
            time.sleep(6)
        replies, last_reasons = collections.Counter(), {}
        for _ in range(OBSERVATION_S):
            for name, path in ("large", large_path), ("neighbor", neighbor_path):
                bundle = {"request_id": create_request_id(), "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]}
                reply = cluster.send_request(running_nodes[0], "POST", f"{path}/commit", bundle)[1]
                last_reasons[name] = reply.get("reason", reply.get("status"))
                replies[f"{name} {last_reasons[name]}"] += 1
            time.sleep(1)
        print(run_cluster_command("show"))
        print(f"expected: {small_node.name} gets no replica above its space, and no commit gets disk_full")
        print(
            f"actual:   after {restart_count} restarts it is {read_spare_mib()} MiB above its reserve; replies {dict(replies)}; last {last_reasons}"
        )
        return int(replies["large disk_full"] + replies["neighbor disk_full"] > 0)


run_script(main)
