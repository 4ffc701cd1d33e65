"""A gateway must reach a leader of its own region through another replica if only the link between the two is broken.

With --control, the link between the two followers is broken.
"""

from known_cluster import Cluster, SetupError, run_test


def test_broken_link(is_control: bool) -> int:
    with Cluster(regions=1) as cluster:
        names = list(cluster.nodes)
        path = cluster.create_database("game", "us-east")
        cluster.wait_until_healthy()
        cluster.increment_counter(names, path, 5)
        leader = cluster.describe_database(names, path)["leader"]
        gateway, follower = (name for name in names if name != leader)
        peer = follower if is_control else leader
        for sender, receiver in [(gateway, peer), (peer, gateway)]:
            if not cluster.inject_faults(sender, blocked_peers=[receiver]):
                raise SetupError(f"node {sender} refused blocked_peers")
        delay_s = cluster.measure_next_commit([gateway], path, 15)
        cluster.increment_counter([follower], path, 1)
        print(f"expected: a commit through {gateway} within 15 s\nactual: delay_s {delay_s}")
        return int(delay_s is None)


run_test(test_broken_link)
