"""`restore --keep-tokens` must not give a token the data of another tenant.

Nodes of 3fea47d4 lose a database, and a restore from another cluster repeats its incarnation. Then the first is restored.
With --control, the nodes are upgraded before that, without a finalization.
"""

import os
import shutil
import subprocess
import time

from known_cluster import BASE_PORT, BINARY, Cluster, report_result, run_test

EARLIER_BINARY = os.environ["KUROSHIO_3FEA47D4_BINARY"]
REPLICATION_DELAY_S = 2


def run_command(binary: str, cluster: Cluster, *arguments: str) -> None:
    cluster_flag = f"--cluster={cluster.cluster_directory / 'cluster.json'}"
    subprocess.run([binary, *arguments, cluster_flag], check=True, capture_output=True)


def start_cluster(cluster: Cluster) -> None:
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready(*cluster.nodes)
    cluster.wait_until_healthy()


def test_imported_token(is_control: bool) -> int:
    other = Cluster(binary=EARLIER_BINARY, regions=1, nodes_per_region=3)
    other.command[other.command.index("--base-port") + 1] = str(BASE_PORT + 100)
    with Cluster(binary=EARLIER_BINARY, regions=1, nodes_per_region=3) as cluster, other:
        names, nodes_directory = list(cluster.nodes), cluster.cluster_directory / "nodes"
        own_location, other_location = (str(cluster.directory / name) for name in ["own", "other"])
        cluster.stop_nodes(*names)
        shutil.copytree(nodes_directory, cluster.directory / "images")
        start_cluster(cluster)
        path = cluster.create_database("game", cluster.regions[0])
        other.create_database("game", other.regions[0])
        token = other.create_token(names[0], ["game"], "read")["token"]
        run_command(EARLIER_BINARY, other, "backup", "--all", "--to", other_location)
        cluster.increment_counter(names, path, 1)
        run_command(EARLIER_BINARY, cluster, "backup", "game", "--to", own_location)

        cluster.stop_nodes(*names)
        shutil.rmtree(nodes_directory)
        (cluster.directory / "images").rename(nodes_directory)
        start_cluster(cluster)
        run_command(EARLIER_BINARY, cluster, "restore", "game", "--keep-tokens", "--from", other_location)
        run_command(EARLIER_BINARY, cluster, "db", "delete", "game", "--yes")
        if is_control:
            cluster.stop_nodes(*names)
            for node in cluster.nodes.values():
                node["command"][0] = BINARY
            start_cluster(cluster)
        run_command(BINARY, cluster, "restore", "game", "--keep-tokens", "--from", own_location)
        time.sleep(REPLICATION_DELAY_S)
        status = cluster.send_request(names[0], "POST", f"{path}/read", {"keys": [["counter"]]}, token=token)[0]
        return report_result("the other tenant's token is refused", f"HTTP {status}", status == 200)


run_test(test_imported_token)
