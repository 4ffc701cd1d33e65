"""After a restore, the retry of a string id must return its original outcome.

08ba9a9b commits and makes the backup, and the current release restores it. With --control, that does both.
"""

import subprocess
import tempfile

from deployment import get_release_binary
from known_cluster import BINARY, Cluster, report_result, run_test

BUNDLE = {"request_id": "order/7", "mutations": [{"op": "add", "key": ["gold"], "amount": 5}]}


def run_command(cluster: Cluster, *arguments: str) -> None:
    command = [cluster.command[0], *arguments, "--cluster", cluster.cluster_directory / "cluster.json"]
    subprocess.run(command, check=True, timeout=120, stdout=subprocess.DEVNULL)


def commit_bundle(cluster: Cluster) -> dict:
    return cluster.send_until_final(list(cluster.nodes), "POST", "/v1/databases/game/commit", BUNDLE)[1]


def test_retry_after_restore(is_control: bool) -> int:
    source_binary = BINARY if is_control else get_release_binary("08ba9a9b")
    with tempfile.TemporaryDirectory() as backup_directory:
        with Cluster(binary=source_binary, regions=1, nodes_per_region=1) as source:
            source.create_database("game", "us-east")
            expected = commit_bundle(source)
            run_command(source, "backup", "game", "--to", backup_directory)
        with Cluster(regions=1, nodes_per_region=1) as target:
            run_command(target, "restore", "game", "--from", backup_directory)
            actual = commit_bundle(target)
    return report_result(expected, actual, actual != expected)


run_test(test_retry_after_restore)
