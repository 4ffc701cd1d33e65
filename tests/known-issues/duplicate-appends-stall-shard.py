"""One client commits bundles of 960 kB, one at a time, to a region-survivable database on limited links.

With --control, the same values are sent in bundles of 60 kB, whose entries travel as datagrams.
BANDWIDTH_MBIT_PER_S, RTT_MS, LOSS_PERCENT, MEMORY_MIB and BUNDLE_COUNT replace the defaults.
"""

import base64
import os
import time

from leads_cluster import IS_CONTROL, Cluster, create_request_id, report_result

BANDWIDTH_MBIT_PER_S = float(os.environ.get("BANDWIDTH_MBIT_PER_S", "20"))
BUNDLE_COUNT, MAX_DURATION_S = int(os.environ.get("BUNDLE_COUNT", "12")), 80

with Cluster(
    "--regions",
    "3",
    "--nodes-per-region",
    "1",
    "--rtt-ms",
    os.environ.get("RTT_MS", "60"),
    "--loss-percent",
    os.environ.get("LOSS_PERCENT", "0"),
    "--set",
    f"memory_mib = {os.environ.get('MEMORY_MIB', '10000')}",
    "--set",
    "disk_reserve_mib = 64",
    "--set",
    "worker_thread_count = 2",
    "--set",
    f"testing.network.bandwidth_mbit_per_s = {BANDWIDTH_MBIT_PER_S}",
) as cluster:
    path, neighbor_path = (cluster.create_database(name, survive="region") for name in ("game", "neighbor"))
    gateway, latencies_s, statuses, deadline = cluster.nodes[0], [], set(), time.monotonic() + MAX_DURATION_S
    while len(latencies_s) < BUNDLE_COUNT and time.monotonic() < deadline and statuses <= {200}:
        mutations = [
            {"op": "set", "key": [index], "value": {"bytes": base64.b64encode(os.urandom(60_000)).decode()}}
            for index in range(16)
        ]
        started_s = time.monotonic()
        for part in [[mutation] for mutation in mutations] if IS_CONTROL else [mutations]:
            statuses.add(
                cluster.send_request(
                    gateway, "POST", f"{path}/commit", {"request_id": create_request_id(), "mutations": part}
                )[0]
            )
        latencies_s.append(round(time.monotonic() - started_s, 1))
    print(f"960 kB occupy the link for {7.68 / BANDWIDTH_MBIT_PER_S:.2f} s; their latencies in s: {latencies_s}")
    prefixes = (
        'kuroshio_replica_log_bytes{shard="0.2"',
        "kuroshio_link_queued_bytes",
        "kuroshio_link_sent_bytes_total",
    )
    print(
        *[
            line
            for line in cluster.send_request(gateway, "GET", "/metrics")[1]["text"].splitlines()
            if line.startswith(prefixes)
        ],
        sep="\n",
    )
    started_s = time.monotonic()
    body = {"request_id": create_request_id(), "mutations": mutations[:3]}
    status = cluster.send_until_final(gateway, "POST", f"{neighbor_path}/commit", body, timeout_s=25)[0]
    print(f"then one commit of 180 kB to another database: HTTP {status} after {time.monotonic() - started_s:.1f} s")
    body = {"request_id": create_request_id(), "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]}
    print(
        f"then one add to that database: HTTP {cluster.send_request(gateway, 'POST', f'{neighbor_path}/commit', body)[0]}"
    )
    report_result("HTTP statuses {200}", statuses | {status}, statuses | {status} == {200})
