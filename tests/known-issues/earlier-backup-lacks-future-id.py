"""A request from a fast clock must not execute again after a restore.

26ebd78 restores a database above sequence 2^50 under its own name, and backs it up. The current release restores that backup.
With --control, the current release makes the second backup.
"""

import time
import uuid

from deployment import get_release_binary
from known_cluster import BINARY, Cluster, report_result, run_test

MUTATIONS = [{"op": "add", "key": ["counter"], "amount": 1}]


def test_retry(is_control: bool) -> int:
    binary = get_release_binary("released")
    request_id = str(uuid.UUID(f"{int(time.time() + 9 * 3600) * 1000:012x}70008000000000000001"))
    with Cluster(binary=binary, regions=1) as cluster:
        names, path = list(cluster.nodes), cluster.create_database("game", "us-east", initial_sequence=str(2**51))
        cluster.commit_mutations(names, path, MUTATIONS, request_id)
        cluster.run_command("backup", "game", "--to", cluster.directory / "first", binary=binary)
        cluster.run_command("db", "delete", "game", "--yes", binary=binary)
        cluster.run_command("restore", "game", "--from", cluster.directory / "first", binary=binary)
        if is_control:
            cluster.upgrade_nodes()
        cluster.run_command(
            "backup", "game", "--to", cluster.directory / "second", binary=BINARY if is_control else binary
        )
        cluster.upgrade_nodes()
        cluster.run_command("restore", "copy", "--from", cluster.directory / "second")
        bundle = {"request_id": request_id, "mutations": MUTATIONS}
        print("retry:", cluster.send_until_final(names, "POST", "/v1/databases/copy/commit", bundle))
        counter = cluster.read_counter(names, "/v1/databases/copy")
    return report_result("the counter is 1", counter, counter != 1)


run_test(test_retry)
