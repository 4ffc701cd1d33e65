"""A drain of east-1 assigns a replica to the new node east-4. east-2 becomes silent, and east-4 gets SIGTERM when the leader proposes it as a learner.

A client has an idle keep-alive connection to east-4, unless NO_CLIENT is set. With STEP=promotion the signal follows the
proposal of the promotion. `--control` sends the signal 0.3 s and 10 fsync delays later.
"""

import os
import signal
import time

from deployment import SetupError, run_scenario, wait_until
from membership_cluster import MembershipCluster
from operator_cluster import CONFIG

FSYNC_MS = int(os.environ.get("FSYNC_MS", "8"))
STEP_TEXT = {"admission": "learners: [Address", "promotion": "previous_voters: [Address"}[
    os.environ.get("STEP", "admission")
]


def run_test(workspace, is_control):
    config = f"{CONFIG}\n[config.testing]\nfsync_delay_ms = {FSYNC_MS}"
    cluster = MembershipCluster(workspace, "production", {"east": "abc"}, config).start_cluster()
    time.sleep(3)
    databases = [f"game-{index}" for index in range(4)]
    for database in databases:
        cluster.run_command("db", "create", database, "--home-region", "east")
        cluster.write_value("east-3", database, "value")
    log_offset = len(cluster.read_log("east-3"))
    cluster.add_node("east-4", "east", "a")
    wait_until(lambda: cluster.send_request("east-4", "GET", "/readyz")[0] == 200, 10)

    def wait_for_proposal(text):
        end_s = time.monotonic() + 20
        while not any(
            "proposing" in line and text in line for line in cluster.read_log("east-3")[log_offset:].splitlines()
        ):
            if time.monotonic() > end_s:
                raise SetupError(f"east-3 proposed no membership with {text!r} in 20 s, expected one")
            time.sleep(0.0005)

    if (result := cluster.send_request("east-3", "POST", "/v1/cluster", {"drain_node": "east-1"}))[0] != 200:
        raise SetupError(f"drain_node: {result}, expected HTTP 200")
    connection = cluster.open_connection("east-4")
    if not os.environ.get("NO_CLIENT"):
        cluster.send_request("east-4", "GET", "/readyz", connection=connection)
    wait_for_proposal("target")
    cluster.processes["east-2"].send_signal(signal.SIGSTOP)
    wait_for_proposal(STEP_TEXT)
    time.sleep(0.3 + FSYNC_MS / 100 if is_control else 0)
    print("exit code of east-4:", cluster.stop_nodes("east-4"))
    lines = [
        f"{line} ({node})"
        for node in ("east-3", "east-4")
        for line in cluster.read_log(node).splitlines()
        if "proposing" in line or "stopp" in line
    ]
    print(*sorted(lines)[-8:], sep="\n")
    cluster.start_node("east-4")
    time.sleep(4)
    list_waiting_shards = lambda: [
        replica["shard"] for replica in cluster.list_replicas("east-4") if replica["waiting_for"]
    ]
    if not wait_until(lambda: not list_waiting_shards(), int(os.environ.get("WAIT_S", "45"))):
        cluster.print_replicas()

    def is_readable(database):
        return (
            cluster.send_request("east-3", "POST", f"/v1/databases/{database}/read", {"keys": [["key"]]}, timeout_s=3)[
                0
            ]
            == 200
        )

    return ([], []), (list_waiting_shards(), [database for database in databases if not is_readable(database)])


run_scenario(run_test)
