"""`force-recovery` must not lose commits if the survivor runs on an image of its whole machine, with its watermarks."""

import shutil
from pathlib import Path

from known_cluster import Cluster, run_test


def test_machine_image(is_control):
    with Cluster(regions=1) as cluster:
        absent, survivor, removed = names = list(cluster.nodes)
        path = cluster.create_database("game", "us-east")
        node_directory = Path(cluster.nodes[survivor]["data_directory"]).parent
        cluster.increment_counter(names, path, 10)
        cluster.stop_nodes(removed)
        cluster.wait_until_voters([absent, survivor])
        cluster.stop_nodes(absent, survivor)
        shutil.copytree(node_directory, cluster.directory / "image")
        cluster.start_nodes(absent, survivor)
        cluster.increment_counter([absent, survivor], path, 10)
        cluster.stop_nodes(absent, survivor)
        if not is_control:
            shutil.rmtree(node_directory)
            shutil.copytree(cluster.directory / "image", node_directory)
        cluster.start_nodes(survivor, removed)
        cluster.wait_until_waiting(survivor)
        cluster.force_recovery(absent)
        actual = cluster.read_counter([survivor, removed], path)
        print(f"expected: a strong read returns 20 or no answer\nactual: {actual}")
        return int(isinstance(actual, int) and actual != 20)


run_test(test_machine_image)
