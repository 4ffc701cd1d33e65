"""After a loss of the catalog's commits, a backup that has every commit of a name must restore each time, without a warning.

A database from before the loss is backed up, deleted and created again. With --control, the catalog loses nothing.
"""

import time

from deployment import run_scenario
from disaster_cluster import CONFIG, EAST, DisasterCluster, build_add, log_step


def test_recreation(workspace, is_control):
    cluster = DisasterCluster(workspace, "cluster", {"east": "abc"}, CONFIG).start_cluster()
    for name in ("game", "other"):
        cluster.create_database("east-1", name, "east")
        cluster.commit_mutations("east-1", name, [build_add(["n"], 5)])
    if not is_control:
        cluster.save_images(EAST)
        cluster.create_database("east-1", "lost", "east")
        cluster.wait_until_healthy()
        cluster.kill_nodes(EAST)
        cluster.restore_images(EAST)
        cluster.start_nodes(EAST)
        cluster.wait_for_listeners(EAST)
        cluster.accept_data_loss()
        cluster.run_command("cluster", "confirm")
    location, times, failures = workspace.directory / "backup", {}, []

    def record_time(label):
        time.sleep(1.5)
        times[label] = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(1)

    def run_step(label, *arguments):
        exit_code, output = cluster.try_command(*arguments)
        log_step(label, exit_code, " ".join(output.split()))
        if exit_code != 0 or "lacks" in output:
            failures.append(label)

    run_step("first backup", "backup", "--all", "--to", location)
    record_time("before the deletion")
    cluster.run_command("db", "delete", "game", "--yes")
    run_step("backup of the deletion", "backup", "--all", "--to", location)
    record_time("after the deletion")
    cluster.run_command("db", "create", "game", "--home-region", "east")
    log_step("incarnation:", cluster.describe_database("east-1", "game")["incarnation"])
    run_step("backup of the recreation", "backup", "--all", "--to", location)
    run_step(
        "restore before the deletion",
        "restore",
        "copy",
        "--source",
        "game",
        "--from",
        location,
        "--time",
        times["before the deletion"],
    )
    cluster.run_command("db", "delete", "game", "--yes")
    run_step(
        "restore --all after the deletion",
        "restore",
        "--all",
        "--from",
        location,
        "--time",
        times["after the deletion"],
    )
    if "revision" in cluster.describe_database("east-1", "game"):
        failures.append("restore --all has created the deleted database")
    return [], failures


run_scenario(test_recreation)
