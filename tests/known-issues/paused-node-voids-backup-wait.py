"""A deletion must wait for running followers although one node of three is paused.

Six followers with a long interval lack 20 commits. A node that is not the leader is paused, and another node gets the deletion.
With --control, the node is not paused.
"""

import os
import signal
import time

from restore_harness import IS_CONTROL, Cluster, report_result, run_test, wait_until

PATH = "/v1/databases/game"
FOLLOWER_COUNT = 6
COMMIT_COUNT = 20


def test_deletion() -> bool:
    with Cluster() as cluster:
        cluster.create_database("game")
        locations = [cluster.directory / f"backup-{index}" for index in range(FOLLOWER_COUNT)]
        followers = [
            cluster.start_command("backup", "game", "--follow", "--interval-ms", 60_000, "--to", location)
            for location in locations
        ]
        wait_until(lambda: all(map(cluster.read_reports, followers)), 60, "the first reports")
        for _ in range(COMMIT_COUNT):
            cluster.add_gold("game", 1)
        description = cluster.require_api("GET", PATH)
        paused_node = next(node for node in cluster.nodes if node["name"] != description["leader"])
        other_nodes = [node for node in cluster.nodes if node is not paused_node]
        if not IS_CONTROL:
            os.kill(paused_node["pid"], signal.SIGSTOP)
        start_s = time.monotonic()
        cluster.require_api(
            "DELETE", f"{PATH}?revision={description['revision']}", nodes=other_nodes, attempt_timeout_s=30
        )
        print(f"the deletion took {time.monotonic() - start_s:.1f} s")
        os.kill(paused_node["pid"], signal.SIGCONT)
        for follower in followers:
            cluster.finish_command(follower, 60)
        results = [
            cluster.run_command("restore", f"copy-{index}", "--from", location)
            for index, location in enumerate(locations)
        ]
        errors = [error for exit_code, _, error in results if exit_code != 0]
        return report_result(f"{FOLLOWER_COUNT} complete backups", f"{len(errors)} fail: {errors[:1]}", bool(errors))


run_test(test_deletion)
