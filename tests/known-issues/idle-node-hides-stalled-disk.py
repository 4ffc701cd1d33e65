"""A member whose log hangs must leave the voters, so that its shard survives the restart of another node 30 s later.

The fsyncs of an idle follower hang. It holds no replica of the catalog or the control shard. 30 s later another voter crashes and
restarts. With --control, the database gets a commit every second meanwhile.
"""

import time

from known_cluster import Cluster, SetupError, report_result, run_test


def test_stalled_disk(is_control):
    with Cluster(regions=1, nodes_per_region=7) as cluster:
        names = list(cluster.nodes)
        replicas = {name: [replica["shard"] for replica in cluster.list_replicas(name)] for name in names}
        for index in range(30):
            path = cluster.create_database(f"game-{index}", "us-east")
            description = cluster.describe_database(names, path)
            followers = [name for name in description["replicas"] if name != description["leader"]]
            if stalled := next((name for name in followers if not {"0.0", "0.1"} & set(replicas[name])), None):
                break
        else:
            raise SetupError("every follower has a replica of shard 0.0 or 0.1")
        leader, restarted = description["leader"], next(name for name in followers if name != stalled)
        cluster.increment_counter([leader], path, 1)
        time.sleep(10)
        if not cluster.inject_faults(stalled, fsync_stall_ms=3_600_000):
            raise SetupError("PUT /v1/node/faults failed")
        for _ in range(30):
            time.sleep(1)
            if is_control:
                cluster.increment_counter([leader], path, 1)
        problems = cluster.list_problems(leader)
        cluster.print_event(
            stalled, restarted, {replica["shard"]: replica["voters"] for replica in cluster.list_replicas(leader)}
        )
        cluster.stop_nodes(restarted)
        cluster.start_nodes(restarted)
        delay_s = cluster.measure_next_commit([leader], path, 60)
        print(cluster.list_problems(leader))
        return report_result(
            "a commit within 60 s, with 6 healthy nodes of 7",
            f"delay {delay_s}; problems before the crash: {problems}",
            delay_s is None,
        )


run_test(test_stalled_disk)
