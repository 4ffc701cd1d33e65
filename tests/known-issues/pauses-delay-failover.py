"""The shards of a node that is down must have new leaders within a second.

The leader of a region-survivable database pauses repeatedly, and then stops for good.
With --control, it stops without those pauses.
"""

import signal
import time

from known_cluster import Cluster, report_result, run_test, wait_until

PAUSE_COUNT, PAUSE_DURATION_S = 8, 1.5
MAX_FAILOVER_S = 1


def test_failover_after_pauses(is_control: bool) -> int:
    with Cluster(regions=3, nodes_per_region=1, rtt_ms=40) as cluster:
        names = list(cluster.nodes)
        path = cluster.create_database("game", "us-east", survive="region")
        cluster.wait_until_healthy()
        for _ in range(0 if is_control else PAUSE_COUNT):
            leader = cluster.describe_database(names, path)["leader"]
            cluster.increment_counter([leader], path, 2)
            cluster.signal_node(leader, signal.SIGSTOP)
            time.sleep(PAUSE_DURATION_S)
            cluster.signal_node(leader, signal.SIGCONT)
            time.sleep(0.3)
        cluster.increment_counter(names, path, 2)
        leader = cluster.describe_database(names, path)["leader"]
        followers = [name for name in names if name != leader]
        shards = {
            replica["shard"]
            for replica in cluster.list_replicas(leader)
            if replica["role"] == "leader" and len(replica["voters"]) == 3
        }

        def has_new_leaders() -> bool:
            replicas = [replica for name in followers for replica in cluster.list_replicas(name)]
            return shards <= {replica["shard"] for replica in replicas if replica["role"] == "leader"}

        cluster.signal_node(leader, signal.SIGSTOP)
        start_s = time.monotonic()
        cluster.start_request(followers[0], "POST", f"{path}/read", {"keys": [["counter"]]})
        wait_until(has_new_leaders, 30, f"new leaders of {shards}", 0.02)
        failover_s = time.monotonic() - start_s
        return report_result(
            f"new leaders within {MAX_FAILOVER_S} s", f"{failover_s:.2f} s", failover_s > MAX_FAILOVER_S
        )


run_test(test_failover_after_pauses)
