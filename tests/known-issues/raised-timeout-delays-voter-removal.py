"""A few short pauses of a leader before its death delay its removal, so a later restart of a second voter stops the shard.

The second voter crashes 5.5 s after the death. With --graceful it gets SIGTERM right after the death instead.
With --control the leader has no pauses.
"""

import signal
import sys
import threading
import time

from consensus_cluster import Cluster, SetupError, run_test, wait_until

PAUSE_DURATIONS_S = [0.4, 0.8, 1.6, 3.2]
CRASH_DELAY_S = 5.5
RESUME_TIMEOUT_S = 45


def test_restart_after_death(is_control):
    is_graceful = "--graceful" in sys.argv
    with Cluster(regions=3, nodes_per_region=1, rtt_ms=150) as cluster:
        names = list(cluster.nodes)
        path = cluster.create_database("game", cluster.regions[0], survive="region")
        cluster.wait_until_healthy()
        stopped = threading.Event()

        def run_load():
            while not stopped.wait(0.05):
                cluster.add_to_counter([names[1]], path, 1, 1)

        threading.Thread(target=run_load, daemon=True).start()
        time.sleep(2)
        get_leader = lambda: cluster.send_until_final(names, "GET", path)[1].get("leader")
        leader = wait_until(get_leader, 30, "a leader")
        for duration_s in [] if is_control else PAUSE_DURATIONS_S:
            cluster.signal_node(leader, signal.SIGSTOP)
            time.sleep(duration_s)
            cluster.signal_node(leader, signal.SIGCONT)
            time.sleep(1)
        cluster.wait_until_healthy()
        leader = wait_until(get_leader, 30, "a leader")
        if cluster.add_to_counter(names, path)[0] != 200:
            raise SetupError("no commit before the death")
        restarted_name, gateway = [name for name in names if name != leader]

        cluster.print_event("SIGKILL of the leader", leader)
        cluster.stop_nodes(leader)
        time.sleep(0.1 if is_graceful else CRASH_DELAY_S)
        cluster.print_event("SIGTERM" if is_graceful else "SIGKILL", "and restart of", restarted_name)
        cluster.stop_nodes(restarted_name, signal_number=signal.SIGTERM if is_graceful else signal.SIGKILL)
        cluster.start_nodes(restarted_name)
        stopped.set()
        start_s = time.monotonic()
        status, _reply = cluster.add_to_counter([gateway], path, RESUME_TIMEOUT_S)
        elapsed_s = time.monotonic() - start_s
        readiness = cluster.send_request(restarted_name, "GET", "/readyz")[1].get("message")
    print(f"expected: a commit within {RESUME_TIMEOUT_S} s of the restart, while 2 of 3 nodes run")
    print(f"actual: status {status} after {elapsed_s:.1f} s; /readyz of {restarted_name}: {readiness}")
    return int(status != 200)


run_test(test_restart_after_death)
