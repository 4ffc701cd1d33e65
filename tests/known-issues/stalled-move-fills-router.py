"""The outage of a move's target region must not affect the other databases of the source region.

Moves a database of 150 MB from us-east to us-west, kills us-west during the copy, and sends 10 commits/s to another
database of us-east through the node of the source's leader. With --control, us-west is killed without a move.
"""

import collections
import os
import re
import time

from replication_cluster import Cluster, SetupError, create_request_id, run_test, wait_until


def read_transferred_bytes(cluster, name):
    metrics = cluster.send_request(name, "GET", "/metrics")[1].get("text", "")
    return sum(map(float, re.findall(r"^kuroshio_move_transferred_bytes_total\S* (\S+)$", metrics, re.MULTILINE)))


def test_target_outage(is_control):
    with Cluster(regions=2, nodes_per_region=3, rtt_ms=50) as cluster:
        source_nodes = cluster.list_nodes("us-east")
        moving_path, other_path = (cluster.create_database(name, "us-east") for name in ("moving", "other"))
        for bundle_index in range(80):
            mutations = [
                {"op": "set", "key": [bundle_index, index], "value": {"string": os.urandom(30000).hex()}}
                for index in range(16)
            ]
            bundle = {"request_id": create_request_id(), "mutations": mutations}
            if cluster.send_until_final(source_nodes, "POST", f"{moving_path}/commit", bundle)[0] != 200:
                raise SetupError("the bulk load failed")
        leader = cluster.send_request(source_nodes[0], "GET", moving_path)[1]["leader"]
        if not is_control:
            cluster.send_request(leader, "POST", f"{moving_path}/move", {"home_region": "us-west"})
            wait_until(lambda: read_transferred_bytes(cluster, leader) > 30e6, 60, "30 MB of the move")
        cluster.stop_nodes(*cluster.list_nodes("us-west"))

        start_s, statuses, refusals = time.monotonic(), collections.Counter(), []
        while time.monotonic() - start_s < 25:
            status, reply = cluster.add_to_counter([leader], other_path, timeout_s=0, attempt_timeout_s=12)
            statuses[status] += 1
            if status == 429:
                refusals.append((time.monotonic() - start_s, reply))
            time.sleep(0.1)
        if refusals:
            print(f"refusals from {refusals[0][0]:.1f} s to {refusals[-1][0]:.1f} s after the kill: {refusals[0][1]}")
        print(f'expected: no 429 for 10 commits/s on the database "other" through {leader}')
        print(f"actual: HTTP statuses {dict(statuses)}")
        return int(bool(refusals))


run_test(test_target_outage)
