"""A catalog that has resumed from old disks must not issue the id of a shard that a stopped node still knows.

`--control` takes the images after that shard was founded, and starts that node too.
"""

import shutil
import time

from known_cluster import Cluster, run_test, wait_until


def test_shard_ids(is_control):
    with Cluster(regions=1, shards_per_node=4) as cluster:
        founders = list(cluster.nodes)

        def list_shards(names):
            return {replica["shard"] for name in names for replica in cluster.list_replicas(name)}

        def found_shards(name, zone):
            """Adds a node, and returns the shards that are founded for it."""
            earlier_shards = list_shards(founders)
            cluster.add_node(name, "us-east", zone)
            cluster.start_nodes(name)
            cluster.wait_until_ready(name)
            wait_until(lambda: len(list_shards(founders) - earlier_shards) >= 4, 60, "4 new shards")
            time.sleep(2)
            return list_shards(founders) - earlier_shards

        def save_images():
            for name in founders:
                cluster.copy_disk(name)

        if not is_control:
            save_images()
        first_shards = found_shards("first", "d")
        if is_control:
            save_images()
        cluster.stop_nodes(*cluster.nodes)
        for name in founders:
            cluster.restore_disk(name)
            shutil.rmtree(cluster.get_log_path(name).with_name("watermarks"))
        cluster.start_nodes(*(cluster.nodes if is_control else founders))
        cluster.wait_until_ready(*founders)
        repeated_shards = sorted(first_shards & found_shards("second", "e"))
        print(f"expected: []\nactual: {repeated_shards}")
        return int(bool(repeated_shards))


run_test(test_shard_ids)
