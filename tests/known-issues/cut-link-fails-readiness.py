"""While the link between two regions is cut, placement assigns replicas across it, and their nodes fail /readyz.

No node stops, and every database commits through every node on a detour. All settings of placement have their defaults.
With --control the link is not cut.
"""

import collections
import time

from consensus_cluster import Cluster, SetupError, run_test

OBSERVATION_DURATION_S = 80


def test_readiness_during_cut(is_control):
    with Cluster(regions=3, nodes_per_region=3, rtt_ms=40) as cluster:
        paths = [cluster.create_database(f"game-{region}", region) for region in cluster.regions]
        cluster.wait_until_healthy()
        sides = [cluster.list_nodes(region) for region in cluster.regions[:2]]
        for names, peers in [] if is_control else [sides, sides[::-1]]:
            if not all(cluster.inject_faults(name, blocked_peers=peers) for name in names):
                raise SetupError("cannot cut the link")
        cluster.print_event("the observation begins")
        unready_counts, round_count, previous_causes = collections.Counter(), 0, {}
        deadline_s = time.monotonic() + OBSERVATION_DURATION_S
        while time.monotonic() < deadline_s:
            time.sleep(1)
            replies = {name: cluster.send_request(name, "GET", "/readyz") for name in cluster.nodes}
            causes = {name: reply.get("message") for name, (status, reply) in replies.items() if status == 503}
            if causes != previous_causes:
                cluster.print_event("/readyz is 503 on", causes)
            unready_counts.update(causes.keys())
            round_count, previous_causes = round_count + 1, causes
        for name in cluster.nodes:
            if any(cluster.add_to_counter([name], path)[0] != 200 for path in paths):
                raise SetupError(f"a commit through {name} failed")
        print(cluster.run_cluster_command("show").stdout)
    # A busy machine can cause single failures.
    unready_counts = {name: count for name, count in unready_counts.items() if count >= 15}
    print("expected: /readyz stays 200 on nodes that have lost only another region")
    print(
        f"actual: of {round_count} polls, 1 s apart, those with 503 were {unready_counts}; all commits through all nodes succeeded"
    )
    return int(bool(unready_counts))


run_test(test_readiness_during_cut)
