"""after the permanent loss of one node of three, acknowledged commits must stay readable.

The region has 6 nodes, so there are spare ones. A member of the shard is lost, and a second is killed 0.5 s later and restarts at once.
With --full-restart, all nodes are killed together, and all but one member restart. With --graceful, they stop on SIGTERM instead.
With --control, the first node is lost 6 s before the others stop.
"""

import signal
import sys
import time

from known_cluster import Cluster, run_test


def test_restart_beside_lost_node(is_control):
    is_graceful = "--graceful" in sys.argv
    is_full_restart = is_graceful or "--full-restart" in sys.argv
    with Cluster(regions=1, nodes_per_region=6) as cluster:
        names = list(cluster.nodes)
        path = cluster.create_database("game", "us-east")
        cluster.increment_counter(names, path, 20)
        cluster.wait_until_healthy()
        _, second, lost = cluster.describe_database(names, path)["replicas"]
        remaining = [name for name in names if name != lost]
        restarted = remaining if is_full_restart else [second]
        if is_control or not is_full_restart:
            cluster.stop_nodes(lost)
            time.sleep(6 if is_control else 0.5)
        cluster.stop_nodes(lost, *restarted, signal_number=signal.SIGTERM if is_graceful else signal.SIGKILL)
        cluster.start_nodes(*restarted)
        actual = cluster.read_counter(remaining, path, 50)
        if actual != 20:
            print(f"/readyz of {second}:", cluster.send_request(second, "GET", "/readyz"))
            cluster.force_recovery(lost)
            print("strong read after the override:", cluster.read_counter(remaining, path))
        print(f"expected: a strong read returns 20 within 50 s, with 5 of 6 nodes running\nactual: {actual}")
        return int(actual != 20)


run_test(test_restart_beside_lost_node)
