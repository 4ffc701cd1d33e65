"""One subscriber reads a feed of 48 MB, one page at a time, through a gateway in another region on a limited link.

With --control, each page has 8 events (480 kB) in place of the default 4 MiB.
"""

import base64
import os
import time

from leads_cluster import IS_CONTROL, Cluster, report_result

BANDWIDTH_MBIT_PER_S = float(os.environ.get("BANDWIDTH_MBIT_PER_S", "20"))
EVENT_COUNT, OBSERVATION_S = 800, float(os.environ.get("OBSERVATION_S", "100"))

with Cluster(
    "--regions",
    "2",
    "--nodes-per-region",
    "1",
    "--rtt-ms",
    "150",
    "--set",
    "memory_mib = 10000",
    "--set",
    "disk_reserve_mib = 64",
    "--set",
    "worker_thread_count = 2",
    "--set",
    f"testing.network.bandwidth_mbit_per_s = {BANDWIDTH_MBIT_PER_S}",
) as cluster:
    path, (home_node, gateway) = cluster.create_database("game"), cluster.nodes
    for _ in range(EVENT_COUNT):
        cluster.commit_mutations(
            path, [{"op": "set", "key": ["world"], "value": {"bytes": base64.b64encode(os.urandom(60_000)).decode()}}]
        )

    def read_link_mb(name):
        lines = cluster.send_request(home_node, "GET", "/metrics")[1]["text"].splitlines()
        return round(sum(float(line.split()[-1]) for line in lines if line.startswith(f"kuroshio_link_{name}")) / 1e6)

    after, failure_count, started_s = 0, 0, time.monotonic()
    while after < EVENT_COUNT and time.monotonic() - started_s < OBSERVATION_S:
        status, reply = cluster.send_request(
            gateway, "GET", f"{path}/changes?after={after}{'&limit=8' if IS_CONTROL else ''}"
        )
        after, failure_count = reply.get("next_after", after), failure_count + (status != 200)
        if not IS_CONTROL or after == EVENT_COUNT:
            print(
                f"{time.monotonic() - started_s:.0f} s: HTTP {status}, position {after}; the link has sent "
                f"{read_link_mb('sent_bytes_total')} MB and queues {read_link_mb('queued_bytes')} MB"
            )
        time.sleep(0 if status == 200 else 1)
    report_result(
        f"position {EVENT_COUNT} and 0 failed polls",
        f"position {after} and {failure_count} failed polls",
        failure_count == 0,
    )
