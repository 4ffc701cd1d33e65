"""A commit to the target of a move must survive although the catalog and the source have resumed from before that move.

`--control` takes the images after the move.
"""

import shutil
import time

from known_cluster import Cluster, run_test, wait_until


def test_lost_move(is_control):
    with Cluster(regions=2, rtt_ms=10) as cluster:
        replicas = {name: cluster.list_replicas(name) for name in cluster.nodes}
        catalog_names = [name for name in replicas if any(replica["shard"] == "0.0" for replica in replicas[name])]
        old_names = sorted({*catalog_names, *cluster.list_nodes("us-east")})
        other_names = [name for name in cluster.nodes if name not in old_names]
        path = cluster.create_database("game", "us-east")

        def save_images():
            time.sleep(1)
            for name in old_names:
                cluster.copy_disk(name)

        if not is_control:
            save_images()
        cluster.send_until_final(other_names, "POST", f"{path}/move", {"home_region": "us-west"})
        wait_until(lambda: cluster.describe_database(other_names, path)["home_region"] == "us-west", 30, "the move")
        if is_control:
            save_images()
        time.sleep(1)
        cluster.partition_nodes(old_names)
        cluster.stop_nodes(*old_names)
        for name in old_names:
            cluster.restore_disk(name)
            shutil.rmtree(cluster.get_log_path(name).with_name("watermarks"))
        cluster.start_nodes(*old_names)
        cluster.wait_until_ready(*cluster.list_nodes("us-east"))
        cluster.increment_counter(other_names, path, 1)
        for name in other_names:
            cluster.inject_faults(name)
        time.sleep(15)
        counter = cluster.read_counter(other_names, path)
        print(f"expected: 1\nactual: {counter}")
        return int(counter != 1)


run_test(test_lost_move)
