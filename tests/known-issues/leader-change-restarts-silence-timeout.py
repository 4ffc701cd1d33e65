"""A replica that crashes 13 s after another node fell silent must recover when it restarts.

The preferred leader restarts gracefully and becomes ready. A follower is then paused shortly before the controller returns
the leadership. 14 s after the pause, the third node is killed and restarted. With --control, the first restart is left out.
"""

import signal
import time

from replication_cluster import Cluster, SetupError, run_test, wait_until


def test_crash_after_silence(is_control):
    with Cluster(regions=1, nodes_per_region=3) as cluster:
        # The second database is not on the control shard, so the controller keeps running.
        path = [cluster.create_database(name, "us-east") for name in ("first", "game")][1]
        controller, preferred, silent = "us-east-1", "us-east-2", "us-east-3"
        get_leader = lambda: cluster.send_request(controller, "GET", path)[1].get("leader")
        wait_until(lambda: get_leader() == preferred, 40, f"the leadership of {preferred}")
        time.sleep(7)
        if not is_control:
            cluster.stop_nodes(preferred, signal_number=signal.SIGTERM)
            cluster.start_nodes(preferred)
            wait_until(lambda: not cluster.list_problems(), 30, "a healthy cluster")
            time.sleep(4.5)
        leader = get_leader()
        silent, crashed = (controller, silent) if leader == silent else (silent, controller)
        if cluster.list_problems() or (leader == preferred) != is_control:
            raise SetupError(f"the leader is {leader}, and the problems are {cluster.list_problems()}")

        cluster.signal_node(silent, signal.SIGSTOP)
        cluster.print_event(f"paused {silent}; the leader is {leader}")
        time.sleep(14)
        cluster.print_event(
            "killing and restarting",
            crashed,
            [
                {key: replica[key] for key in ("shard", "leader", "voters")}
                for replica in cluster.list_replicas(preferred)
            ],
        )
        cluster.stop_nodes(crashed)
        cluster.start_nodes(crashed)
        status, reply = cluster.add_to_counter([preferred, crashed], path, timeout_s=30, attempt_timeout_s=12)
        print(f"/readyz of {crashed}:", cluster.send_request(crashed, "GET", "/readyz"))
        print("expected: a commit within 30 s of the restart")
        print(f"actual: {status} {reply}")
        return int(status != 200)


run_test(test_crash_after_silence)
