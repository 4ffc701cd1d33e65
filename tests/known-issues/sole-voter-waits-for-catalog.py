"""Known databases must work without the catalog, also after a restart.

Stops two of three regions of one node each, and restarts the third. With --control, the third keeps running.
"""

import time

from known_cluster import Cluster, run_test


def test_sole_voter(is_control):
    with Cluster(regions=3, nodes_per_region=1) as cluster:
        name, *other_names = cluster.nodes
        path = cluster.create_database("game", "us-east")
        cluster.increment_counter([name], path, 1)
        time.sleep(3)
        cluster.stop_nodes(*other_names)
        if not is_control:
            cluster.stop_nodes(name)
            cluster.start_nodes(name)
        delay_s = cluster.measure_next_commit([name], path, 20)
        print(f"expected: a commit within 20 s\nactual:   {delay_s}")
        return int(delay_s is None)


run_test(test_sole_voter)
