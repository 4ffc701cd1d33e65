"""A node with a new disk must join again.

Three of the four founders are replaced by new nodes. The fourth, which is drained, gets a new disk and is resumed.
With --control, only two are replaced.
"""

import time

from known_cluster import Cluster, run_test, wait_until


def test_new_disk(is_control):
    with Cluster(regions=1, nodes_per_region=4) as cluster:
        *founders, name = cluster.nodes
        path = cluster.create_database("game", "us-east")
        cluster.increment_counter([name], path, 10)
        cluster.change_cluster("drain", name)
        for founder, zone in zip(founders, "ab" if is_control else "abc"):
            cluster.add_node(replacement := f"new-{zone}", "us-east", zone)
            cluster.start_nodes(replacement)
            cluster.wait_until_ready(replacement)
            wait_until(
                lambda: cluster.run_cluster_command("drain", founder).returncode == 0, 60, f"the drain of {founder}", 1
            )
            cluster.change_cluster("remove", founder)
            cluster.stop_nodes(founder)
        cluster.wait_until_healthy(name)
        cluster.stop_nodes(name)
        cluster.erase_disk(name)
        cluster.start_nodes(name)
        cluster.change_cluster("resume", name)
        end_s = time.monotonic() + 45
        while not cluster.is_ready(name) and time.monotonic() < end_s:
            time.sleep(0.5)
        status, reply = cluster.send_request(name, "GET", "/readyz")
        print(
            "its replicas:",
            [(replica["shard"], replica["role"], replica["is_ready"]) for replica in cluster.list_replicas(name)],
        )
        print("strong read through it:", cluster.read_counter([name], path, 3))
        print(f"expected: /readyz of {name} is 200 within 45 s\nactual: {status} {reply.get('message', '')}")
        return int(status != 200)


run_test(test_new_disk)
