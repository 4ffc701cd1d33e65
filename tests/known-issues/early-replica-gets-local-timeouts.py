"""After a disk replacement, a replica that opens before the node has the catalog assumes a round trip of 0 until the next restart.

As the leader of a region-survivable shard it then needs a further round trip for every commit.
With --control the node restarts on its disk.
"""

import os
import signal
import statistics
import time

from consensus_cluster import Cluster, SetupError, create_request_id, run_test, wait_until

RTT_MS = 150
# The copy of a large catalog from another region takes longer than the first message of the shard's leader.
DATABASE_COUNT = 60000


def measure_commit_ms(cluster, name, path):
    durations_ms = []
    for _ in range(15):
        start_s = time.monotonic()
        if cluster.add_to_counter([name], path)[0] != 200:
            raise SetupError("a commit failed")
        durations_ms.append((time.monotonic() - start_s) * 1000)
    return statistics.median(durations_ms)


def test_latency_after_replacement(is_control):
    # The low threshold gives the database a shard that the cluster did not have at its founding.
    settings = ["placement.large_database_mib = 1", "placement.balance_delay_ms = 600000", "memory_mib = 1024"]
    with Cluster(settings, regions=3, nodes_per_region=3, rtt_ms=RTT_MS) as cluster:
        home_region = cluster.regions[2]
        names, remote_name = cluster.list_nodes(home_region), cluster.list_nodes(cluster.regions[1])[0]
        cluster.create_database("neighbor", home_region, survive="region")
        describe_database = lambda: cluster.send_until_final(names, "GET", path)[1]
        # Only the first two nodes of a region read the catalog from another region.
        for index in range(3):
            path = cluster.create_database(f"game-{index}", home_region, survive="region")
            for key_index in range(12):
                mutations = [{"op": "set", "key": [key_index], "value": {"string": os.urandom(60000).hex()}}]
                bundle = {"request_id": create_request_id(), "mutations": mutations}
                cluster.send_until_final(names, "POST", f"{path}/commit", bundle)
            wait_until(
                lambda: (reply := describe_database()).get("move_count") and not reply["moving_to"],
                60,
                "a dedicated shard",
                0.5,
            )
            leader = wait_until(
                lambda: (name := describe_database().get("leader")) in names and name,
                60,
                "a leader in the home region",
                0.5,
            )
            if leader in names[:2]:
                break
        else:
            raise SetupError(f"every dedicated shard has the leader {leader}, expected one of {names[:2]}")
        definitions = [{"name": f"tenant-{index}", "home_region": home_region} for index in range(DATABASE_COUNT)]
        status, reply = cluster.send_until_final(names, "POST", "/v1/databases", {"databases": definitions}, 100, 100)
        if status != 200:
            raise SetupError(f"the bulk creation returned {status} {reply}")
        cluster.wait_until_healthy()
        before_ms = measure_commit_ms(cluster, remote_name, path)
        for _ in range(2):
            cluster.print_event("restart of", leader)
            cluster.stop_nodes(leader, signal_number=signal.SIGTERM)
            if not is_control:
                cluster.erase_disk(leader)
            cluster.start_nodes(leader)
            wait_until(lambda: describe_database().get("leader") == leader, 90, "the return of the leadership", 0.5)
            cluster.wait_until_healthy()
            time.sleep(5)
            after_ms = measure_commit_ms(cluster, remote_name, path)
            if after_ms > before_ms + 0.7 * RTT_MS:
                break
    print(f"expected: a remote commit takes 2 round trips of {RTT_MS} ms, as before the restart ({before_ms:.0f} ms)")
    print(f"actual: its median is {after_ms:.0f} ms in the healthy cluster")
    return int(after_ms > before_ms + 0.7 * RTT_MS)


run_test(test_latency_after_replacement)
