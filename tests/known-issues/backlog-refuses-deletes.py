"""A follower's catch-up must not count as the space that removals have used.

A foreign file leaves a paused follower 200 MiB of its reserve, and the shard grows by 24 MiB during the pause of about 1 s.
`--control` writes the same rows before the pause, and leaves only 120 MiB.
Run it in a private mount namespace. Exit code 1 means that the bug was shown.
"""

import signal
import time

from known_cluster import Cluster, create_request_id, run_test
from small_disk import fill_disk, get_free_mib, mount_disk, use_default_reserve, write_rows


def test_removals(is_control):
    with use_default_reserve(Cluster(regions=1)) as cluster:
        names = list(cluster.nodes)
        path, other_path = (cluster.create_database(name, cluster.regions[0]) for name in ("game", "other"))
        cluster.wait_until_healthy()
        leader = cluster.describe_database(names, path)["leader"]
        follower = [name for name in names if name != leader][-1]
        directory = mount_disk(cluster, follower, 1500)
        write_rows(cluster, [leader], path, "before", 144 if is_control else 120)
        # Below the reserve the node releases its log. That happens first, so that the later free space is exact.
        fill_disk(directory, 200)
        time.sleep(4)
        (directory / "foreign-file").unlink()
        cluster.increment_counter([leader], path, 1)
        cluster.signal_node(follower, signal.SIGSTOP)
        fill_disk(directory, 120 if is_control else 200)
        write_rows(cluster, [leader], path, "during", 0 if is_control else 24)
        cluster.signal_node(follower, signal.SIGCONT)
        time.sleep(30)
        print(f"{follower}: is_ready {cluster.is_ready(follower)}, free_mib {get_free_mib(directory)}")
        reasons = []
        for route, fields in [
            (f"{path}/commit", {"mutations": [{"op": "delete", "key": ["before", 0, 0]}]}),
            (f"{path}/cancel", {}),
            (f"{other_path}/commit", {"mutations": [{"op": "delete", "key": ["absent"]}]}),
        ]:
            status, reply = cluster.send_request(leader, "POST", route, {"request_id": create_request_id(), **fields})
            print(f"{route}: expected 200, actual {status} {reply.get('message', '')}")
            reasons.append(reply.get("reason"))
        if "disk_full" in reasons:
            cluster.stop_nodes(follower, signal_number=signal.SIGTERM)
            cluster.start_nodes(follower)
            cluster.wait_until_voters(names)
            time.sleep(3)
            status, _ = cluster.send_request(leader, "POST", route, {"request_id": create_request_id(), **fields})
            print(f"after a restart of {follower}: {status}, free_mib {get_free_mib(directory)}")
        return int("disk_full" in reasons)


run_test(test_removals)
