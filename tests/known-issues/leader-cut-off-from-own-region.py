"""A region-survivable database must stay available when one node is partitioned from the other nodes of its region.

The node leads the database's shard, and keeps its links to the other regions. 45 s after the partition, which exceeds
`repair_delay_ms`, each of the other eight nodes gets one commit. With --control, the node is partitioned from all nodes.
"""

import concurrent.futures
import time

from replication_cluster import Cluster, run_test, wait_until


def test_partition_within_home_region(is_control):
    with Cluster(regions=3, nodes_per_region=3, rtt_ms=150) as cluster:
        path = cluster.create_database("game", "us-west", survive="region")
        get_leader = lambda name: cluster.send_request(name, "GET", path)[1].get("leader")
        leader = cluster.send_request("us-west-1", "GET", path)[1]["replicas"][0]
        wait_until(lambda: get_leader(leader) == leader, 60, f"the leadership of {leader}")
        gateways = [name for name in cluster.nodes if name != leader]
        peers = [name for name in gateways if is_control or name in cluster.list_nodes("us-west")]
        cluster.inject_faults(leader, blocked_peers=peers)
        for peer in peers:
            cluster.inject_faults(peer, blocked_peers=[leader])
        cluster.print_event(f"partitioned {leader} from {peers}")
        time.sleep(45)

        with concurrent.futures.ThreadPoolExecutor(len(gateways)) as executor:
            results = dict(
                zip(gateways, executor.map(lambda name: cluster.add_to_counter([name], path, 25, 12), gateways))
            )
        failures = {name: reply.get("message") for name, (status, reply) in results.items() if status != 200}
        for name, message in failures.items():
            print(f"{name}: {message}")
        print(*[line for line in cluster.run_cluster_command("show").stdout.splitlines() if leader in line], sep="\n")
        print(f"expected: a commit within 25 s through each of {len(gateways)} nodes")
        print(f"actual: none through {len(failures)} nodes: {list(failures)}")
        return int(bool(failures))


run_test(test_partition_within_home_region)
