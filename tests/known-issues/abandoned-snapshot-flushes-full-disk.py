"""The abandonment of a snapshot must not flush the store if that flush does not fit on the disk.

A follower with unflushed writes of another shard is paused for 15 s, so that it is a learner, and a foreign file leaves it 30 MiB. The shard
grows by 300 MiB meanwhile. `--control` omits that growth, so that no snapshot is needed.
Run it in a private mount namespace. Exit code 1 means that the bug was shown.
"""

import signal
import time

from known_cluster import Cluster, run_test
from small_disk import fill_disk, get_free_mib, mount_disk, use_default_reserve, write_rows


def test_flush(is_control):
    cluster = use_default_reserve(Cluster(regions=1))
    cluster.command[cluster.command.index("memory_mib = 512")] = "memory_mib = 2048"
    with cluster:
        names, path = list(cluster.nodes), cluster.create_database("game", cluster.regions[0])
        cluster.wait_until_healthy()
        leader = cluster.describe_database(names, path)["leader"]
        follower = [name for name in names if name != leader][-1]
        directory = mount_disk(cluster, follower, 800)
        write_rows(cluster, [leader], cluster.create_database("other", cluster.regions[0]), "before", 30)
        time.sleep(2)
        cluster.signal_node(follower, signal.SIGSTOP)
        start_s = time.monotonic()
        fill_disk(directory, 30)
        write_rows(cluster, [leader], path, "during", 0 if is_control else 300)
        time.sleep(max(0, start_s + 15 - time.monotonic()))
        cluster.signal_node(follower, signal.SIGCONT)
        time.sleep(20)
        is_running = cluster.is_running(follower)
        print(f"expected is_running True, actual {is_running}; free_mib {get_free_mib(directory)}")
        if not is_running:
            cluster.start_nodes(follower)
            time.sleep(5)
            print(f"restart: is_running {cluster.is_running(follower)}, free_mib {get_free_mib(directory)}")
        for line in cluster.get_log_path(follower).read_text().splitlines():
            if any(word in line for word in ("snapshot", "ERROR", "reserve", "No space")):
                print(" ", line[:230])
        return int(not is_running)


run_test(test_flush)
