"""A member that is cut off from the two other voters, but reaches every other node, serves no request to their shard.

With --control, it is cut off from both of their regions entirely, which makes it take a detour.
"""

import time

from known_cluster import Cluster, report_result, run_test

COMMIT_COUNT, COMMIT_TIMEOUT_S = 4, 5


def test_cut_member(is_control: bool) -> int:
    with Cluster(regions=3, nodes_per_region=2, rtt_ms=60) as cluster:
        names = list(cluster.nodes)
        path = cluster.create_database("game", cluster.regions[0], survive="region")
        cluster.wait_until_healthy()
        cluster.increment_counter(names, path, 2)
        member = cluster.describe_database(names, path)["leader"]
        voters = next(
            replica["voters"]
            for replica in cluster.list_replicas(member)
            if replica["role"] == "leader" and len({cluster.nodes[name]["region"] for name in replica["voters"]}) == 3
        )
        home_nodes = cluster.list_nodes(cluster.regions[0])
        peers = [name for name in (names if is_control else voters) if name not in home_nodes]
        for name in names:
            cluster.inject_faults(name, blocked_peers=peers if name == member else [member] * (name in peers))
        time.sleep(5)
        others = {name: cluster.measure_next_commit([name], path, COMMIT_TIMEOUT_S) for name in names if name != member}
        durations_s = [cluster.measure_next_commit([member], path, COMMIT_TIMEOUT_S) for _ in range(COMMIT_COUNT)]
        print(f"{member} is cut off from {peers}; the other gateways commit after {others} s")
        return report_result(
            f"{COMMIT_COUNT} commits through {member}", f"durations of {durations_s} s", None in durations_s
        )


run_test(test_cut_member)
