"""the survivor of two voters must resume, at least with the operator's override, if its disk holds every commit.

C loses its disk. Just after the leader A has proposed its removal, A loses its disk too. B's fsync takes 250 ms, which
widens that interval. A and C return empty. With --control, A loses its disk 3 s later.
"""

import time

from known_cluster import Cluster, run_test, wait_until


def test_survivor(is_control):
    with Cluster(regions=1) as cluster:
        names = list(cluster.nodes)
        path = cluster.create_database("game", "us-east")
        cluster.increment_counter(names, path, 20)
        cluster.wait_until_healthy()
        a = cluster.describe_database(names, path)["leader"]
        b, c = [name for name in names if name != a]
        cluster.inject_faults(b, fsync_stall_ms=250)
        cluster.stop_nodes(c)
        cluster.erase_disk(c)
        # The first database of a region is on its shard 1.
        wait_until(
            lambda: any(
                replica["shard"] == "0.1" and len(replica["voters"]) == 2 for replica in cluster.list_replicas(b)
            ),
            20,
            f"the removal of {c} in the log of {b}",
            0.005,
        )
        time.sleep(3 if is_control else 0)
        cluster.stop_nodes(a)
        cluster.erase_disk(a)
        cluster.inject_faults(b)
        cluster.start_nodes(a, c)
        actual = cluster.read_counter(names, path, 25)
        if actual != 20:
            print(f"/readyz of {b}:", cluster.send_request(b, "GET", "/readyz"))
            cluster.stop_nodes(a, c)
            cluster.force_recovery(a, c)
            actual = cluster.read_counter([b], path, 10)
            cluster.print_replicas()
        print(f"expected: a strong read returns 20\nactual: {actual}")
        return int(actual != 20)


run_test(test_survivor)
