"""A node that restarts gracefully after the death of another must become ready again (C21, C24, C26).

12 nodes in 3 zones, so the control shard has 5 voters (2, 2 and 1 per zone). One voter of a pair dies, and one of the
other pair is stopped for 3 s. With --control, no node dies.
"""

import signal
import time

from replication_cluster import Cluster, run_test, wait_until


def test_restart_after_death(is_control):
    with Cluster(["placement.repair_delay_ms = 600000"], regions=1, nodes_per_region=12) as cluster:
        find_voters = lambda: next(
            (
                replica["voters"]
                for name in cluster.nodes
                for replica in cluster.list_replicas(name)
                if len(replica["voters"]) == 5
            ),
            None,
        )
        voters = wait_until(find_voters, 60, "a shard with 5 voters")
        time.sleep(5)
        wait_until(lambda: not cluster.list_problems(), 60, "a healthy cluster")
        # `kuroshio dev` assigns three zones in rotation.
        zones = [[name for name in voters if int(name.rsplit("-", 1)[1]) % 3 == zone] for zone in range(3)]
        dead_node, restarted_node = [names[1] for names in zones if len(names) == 2]
        if not is_control:
            cluster.stop_nodes(dead_node)
        time.sleep(6)
        cluster.stop_nodes(restarted_node, signal_number=signal.SIGTERM)
        time.sleep(3)
        cluster.start_nodes(restarted_node)
        start_s = time.monotonic()
        while (result := cluster.send_request(restarted_node, "GET", "/readyz"))[
            0
        ] != 200 and time.monotonic() < start_s + 45:
            time.sleep(0.2)
        print(
            [
                (replica["shard"], replica["role"], replica["voters"])
                for replica in cluster.list_replicas(restarted_node)
            ]
        )
        print(
            f"expected: /readyz of {restarted_node} is 200\nactual:   {result} after {time.monotonic() - start_s:.1f} s"
        )
        return int(result[0] != 200)


run_test(test_restart_after_death)
