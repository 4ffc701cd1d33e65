"""A snapshot must not end a voter whose disk is too small for it.

One follower has a disk of 600 MiB, far above its default reserve, and no foreign file. It is paused for under 10 s, while
the shard grows by 300 MiB. `--control` extends the pause to 15 s, so that it returns as a learner.
Run it in a private mount namespace. Exit code 1 means that the bug was shown.
"""

import signal
import time

from known_cluster import Cluster, SetupError, run_test
from small_disk import get_free_mib, mount_disk, use_default_reserve, write_rows


def test_snapshot(is_control):
    with use_default_reserve(Cluster(regions=1)) as cluster:
        names, path = list(cluster.nodes), cluster.create_database("game", cluster.regions[0])
        cluster.wait_until_healthy()
        leader = cluster.describe_database(names, path)["leader"]
        follower = [name for name in names if name != leader][-1]
        directory = mount_disk(cluster, follower, 600)
        write_rows(cluster, [leader], path, "before", 20)
        cluster.print_event(f"{follower}: free_mib {get_free_mib(directory)}, problems {cluster.list_problems()}")
        cluster.signal_node(follower, signal.SIGSTOP)
        start_s = time.monotonic()
        write_rows(cluster, [leader], path, "during", 300)
        pause_s = time.monotonic() - start_s
        if is_control:
            time.sleep(max(0, 15 - pause_s))
        elif pause_s > 9.5:
            raise SetupError(f"pause_s is {pause_s}, expected at most 9.5")
        cluster.signal_node(follower, signal.SIGCONT)
        min_free_mib, deadline_s = 600, time.monotonic() + 30
        while cluster.is_running(follower) and time.monotonic() < deadline_s:
            time.sleep(0.05)
            min_free_mib = min(min_free_mib, get_free_mib(directory))
        is_running = cluster.is_running(follower)
        print(f"expected is_running True, actual {is_running}; min_free_mib {min_free_mib}")
        for _ in range(3):
            if not cluster.is_running(follower):
                cluster.start_nodes(follower)
                time.sleep(4)
                print(f"restart: is_running {cluster.is_running(follower)}, free_mib {get_free_mib(directory)}")
        for line in cluster.get_log_path(follower).read_text().splitlines():
            if any(word in line for word in ("snapshot", "ERROR", "reserve", "No space")):
                print(" ", line[:230])
        return int(not is_running)


run_test(test_snapshot)
