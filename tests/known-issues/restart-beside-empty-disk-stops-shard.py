"""A shard has two voters. One returns with an empty disk while the other restarts with all commits. It must resume.

With --control, both voters keep their disks.
"""

import shutil

from known_cluster import Cluster, report_result, run_test

COMMIT_COUNT, TIMEOUT_S = 20, 40


def test_restart_beside_empty_disk(is_control):
    with Cluster(regions=1, nodes_per_region=3) as cluster:
        replaced, survivor, removed = cluster.nodes
        voters = [replaced, survivor]
        path = cluster.create_database("game", "us-east")
        cluster.wait_until_healthy()
        cluster.stop_nodes(removed)
        cluster.wait_until_voters(voters, 90)
        cluster.increment_counter(voters, path, COMMIT_COUNT)
        cluster.stop_nodes(*voters)
        if not is_control:
            cluster.erase_disk(replaced)
            shutil.rmtree(cluster.get_log_path(replaced).with_name("watermarks"))
        cluster.start_nodes(*voters)
        actual = cluster.read_counter(voters, path, TIMEOUT_S)
        print("problems:", cluster.list_problems(survivor)[:3])
        return report_result(
            f"a strong read returns {COMMIT_COUNT} within {TIMEOUT_S} s", actual, actual != COMMIT_COUNT
        )


run_test(test_restart_beside_empty_disk)
