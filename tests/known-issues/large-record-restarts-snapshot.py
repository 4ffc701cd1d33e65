"""A replica of a region-survivable database gets an empty disk, after one delete_range left a feed record of 20 MB.

With --control, 500 bundles delete the same keys, so that the snapshot has the same size in smaller records.
"""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from leads_cluster import IS_CONTROL, SMALL_NODE_FLAGS, Cluster, report_result, require_setup, wait_until

BANDWIDTH_MBIT_PER_S = float(os.environ.get("BANDWIDTH_MBIT_PER_S", "15"))
OBSERVATION_S = float(os.environ.get("OBSERVATION_S", "90"))

with Cluster(
    "--regions",
    "3",
    "--nodes-per-region",
    "1",
    "--rtt-ms",
    "20",
    *SMALL_NODE_FLAGS,
    "--set",
    f"testing.network.bandwidth_mbit_per_s = {BANDWIDTH_MBIT_PER_S}",
) as cluster:
    path, leader, follower = cluster.create_database("game", survive="region"), cluster.nodes[0], cluster.nodes[2]

    def commit_mutations(mutations):
        outcome = cluster.commit_mutations(path, mutations)
        require_setup(outcome.get("status") == "committed", f"a bundle got {outcome}")

    def read_metric(node, name):
        lines = cluster.send_request(node, "GET", "/metrics")[1].get("text", "").splitlines()
        return sum(
            float(line.split()[-1]) for line in lines if line.startswith(f'kuroshio_replica_{name}{{shard="0.2"')
        )

    with ThreadPoolExecutor(4) as executor:
        list(
            executor.map(
                commit_mutations,
                (
                    [
                        {"op": "set", "key": [index // 5, index, offset, "x" * 2000], "value": {"int": 1}}
                        for offset in range(20)
                    ]
                    for index in range(500)
                ),
            )
        )
    for prefix in [[index // 5, index] for index in range(500)] if IS_CONTROL else [[]]:
        commit_mutations([{"op": "delete_range", "range": {"prefix": prefix}}])
    require_setup(wait_until(lambda: read_metric(leader, "log_bytes") < 1e6, 120, 1), "the log was not truncated")
    os.kill(follower["pid"], signal.SIGKILL)
    wait_until(lambda: not cluster.is_running(follower), 5)
    shutil.rmtree(follower["data_directory"])
    cluster.restart_node(follower)
    started_s, is_ready = time.monotonic(), False
    while not is_ready and time.monotonic() - started_s < OBSERVATION_S:
        time.sleep(10)
        replicas = cluster.send_request(follower, "GET", "/v1/node/status")[1]["replicas"]
        is_ready = any(replica["shard"] == "0.2" and replica["is_ready"] for replica in replicas)
        sent_bytes = sum(read_metric(node, "sent_snapshot_bytes_total") for node in cluster.nodes)
        print(f"{time.monotonic() - started_s:.0f} s: ready {is_ready}, {sent_bytes / 1e6:.0f} MB of snapshots sent")
    start_count = len(cluster.find_log_lines("sending a snapshot shard=0.2"))
    report_result(
        "the replica of shard 0.2 becomes ready",
        f"ready: {is_ready}; the snapshot was started {start_count} times",
        is_ready,
    )
