"""While one link between regions is cut, a graceful restart of the leader stops a region-survivable shard, although all nodes run.

With --zones the cluster has one region, and the cut is between two of its zones. With --control no link is cut.
"""

import os
import signal
import sys
import time

from consensus_cluster import Cluster, SetupError, create_request_id, run_test, wait_until

RESUME_TIMEOUT_S = 45
MAX_RESTART_COUNT = 2
HAS_ONE_REGION = "--zones" in sys.argv
# The replica beyond the cut must need about a second to catch up.
WRITTEN_BUNDLE_COUNT = 120 if HAS_ONE_REGION else 40


def cut_link(cluster, first_names, second_names):
    """Drops the packets between two sets of nodes. A restart ends a node's own rule, but those of the other side suffice."""
    for names, peers in [(first_names, second_names), (second_names, first_names)]:
        if not all(cluster.inject_faults(name, blocked_peers=peers) for name in names):
            raise SetupError("cannot cut the link")


def write_bundles(cluster, names, path):
    for index in range(WRITTEN_BUNDLE_COUNT):
        mutations = [
            {"op": "set", "key": [index, part], "value": {"string": os.urandom(120000).hex()}} for part in range(4)
        ]
        bundle = {"request_id": create_request_id(), "mutations": mutations}
        if cluster.send_until_final(names, "POST", f"{path}/commit", bundle)[0] != 200:
            raise SetupError("a write before the restart failed")


def test_restart_during_cut(is_control):
    with Cluster(regions=1 if HAS_ONE_REGION else 3, nodes_per_region=3, rtt_ms=73) as cluster:
        path = cluster.create_database("game", cluster.regions[0], survive="zone" if HAS_ONE_REGION else "region")
        cluster.wait_until_healthy()
        find_leader = lambda: cluster.send_until_final(list(cluster.nodes), "GET", path)[1].get("leader")
        if HAS_ONE_REGION:
            leader = wait_until(find_leader, 30, "a leader")
            home_names, far_names, third_names = [
                [name] for name in sorted(cluster.nodes, key=lambda name: name != leader)
            ]
        else:
            home_names, far_names, third_names = map(cluster.list_nodes, cluster.regions)
        for _ in range(MAX_RESTART_COUNT):
            leader = wait_until(
                lambda: (name := find_leader()) in home_names and name, 60, f"a leader among {home_names}", 0.5
            )
            if not is_control:
                cut_link(cluster, home_names, far_names)
            time.sleep(12)
            write_bundles(cluster, home_names, path)
            time.sleep(2)
            if any(cluster.add_to_counter(names[:1], path)[0] != 200 for names in (home_names, far_names, third_names)):
                raise SetupError("no commit before the restart")
            cluster.print_event("SIGTERM and restart of", leader)
            cluster.stop_nodes(leader, signal_number=signal.SIGTERM)
            cluster.start_nodes(leader)
            start_s = time.monotonic()
            status, _ = cluster.add_to_counter(third_names, path, RESUME_TIMEOUT_S)
            elapsed_s = time.monotonic() - start_s
            if status != 200:
                cluster.print_replicas()
                break
        readiness = cluster.send_request(leader, "GET", "/readyz")[1].get("message")
        if not all(map(cluster.is_running, cluster.nodes)):
            raise SetupError("a node has exited")
    print(f"expected: a commit within {RESUME_TIMEOUT_S} s of the restart, while all nodes run")
    print(f"actual: status {status} after {elapsed_s:.1f} s; /readyz of {leader}: {readiness}")
    return int(status != 200)


run_test(test_restart_during_cut)
