"""A restore that was interrupted twice must succeed when it runs again, also from a location that `backup --all` still extends.

With --control, it is interrupted once.
"""

from restore_harness import IS_CONTROL, Cluster, report_result, require_setup, run_test, wait_until


def find_incarnation(cluster):
    status, reply = cluster.call_api("GET", "/v1/databases/game")
    return reply["incarnation"] if status == 200 else None


def test_interrupted_restore():
    with Cluster() as cluster:
        location = cluster.directory / "backup"
        backup_command, restore_command = ["backup", "--all", "--to", location], ["restore", "game", "--from", location]
        cluster.create_database("game")
        for _ in range(300):
            cluster.commit_bundle("game", [{"op": "push", "prefix": ["log"], "value": {"int": 1}}] * 1000)
        cluster.add_gold("game", 100)
        cluster.require_command(*backup_command)
        cluster.delete_database("game")
        cluster.require_command(*backup_command)
        for incarnation in range(1, 2 if IS_CONTROL else 3):
            process = cluster.start_command(*restore_command)
            wait_until(lambda: find_incarnation(cluster) == incarnation, 20, "the creation of the copy", 0.002)
            process.kill()
            status, reply = cluster.call_api("POST", "/v1/databases/game/read", {"keys": [["gold"]]}, 1)
            require_setup(status == 503, f"the read of the incomplete copy returned {status} {reply}, expected 503")
            print("backup:", cluster.run_command(*backup_command)[::2])
        exit_code, _, error = cluster.run_command(*restore_command)
        return report_result(
            "the restore succeeds",
            f"exit code {exit_code}: {error}",
            exit_code != 0 or cluster.read_gold("game") != 100,
        )


run_test(test_interrupted_restore)
