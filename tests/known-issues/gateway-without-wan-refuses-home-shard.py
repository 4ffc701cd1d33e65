"""Cuts the links between one node and the other regions, and commits through it. `--control` leaves the cut out.

The node has a replica of a region-survivable database, unless `--non-member` is given.
"""

import sys
import time

from consensus_cluster import Cluster, SetupError, run_test


def test_commits(is_control):
    with Cluster(regions=3, nodes_per_region=3, rtt_ms=30) as cluster:
        local_nodes = cluster.list_nodes(cluster.regions[1])
        remote_nodes = [name for name in cluster.nodes if name not in local_nodes]
        cluster.wait_until_healthy()
        remote_path = cluster.create_database("remote", cluster.regions[0])
        path = cluster.create_database("game", cluster.regions[1], survive="region")
        cluster.add_to_counter(local_nodes, path)
        replicas = cluster.send_until_final(local_nodes, "GET", path)[1]["replicas"]
        gateway = next(name for name in local_nodes if (name in replicas) != ("--non-member" in sys.argv))
        neighbor = next(name for name in local_nodes if name != gateway)
        if not is_control:
            cluster.inject_faults(gateway, blocked_peers=remote_nodes)
            for name in remote_nodes:
                cluster.inject_faults(name, blocked_peers=[gateway])
        time.sleep(10)
        if any(
            cluster.add_to_counter([name], url)[0] != 200 for name, url in [(gateway, remote_path), (neighbor, path)]
        ):
            raise SetupError("the detour or the neighbor does not work")
        status, reply = cluster.add_to_counter([gateway], path, timeout_s=10, attempt_timeout_s=12)
        print(f"/readyz: {cluster.send_request(gateway, 'GET', '/readyz')}")
        print(f"expected 200 within 10 s, actual {status} {str(reply)[:160]}")
        return int(status != 200)


run_test(test_commits)
