#!/usr/bin/env python3
"""Measures a queue whose entries expire together, and another database of its shard, on a new cluster of 3 nodes."""

import argparse
import time
import uuid
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from dev_cluster import DevCluster, Json, run_dev_cluster

BUNDLE_PUSH_COUNT = 1000
NEIGHBOR_COMMITS_PER_S = 100
POPS_PER_S = 20
TIMEOUT_S = 15


def time_commit(cluster: DevCluster, database: str, mutations: list[Json], start_s: float) -> float:
    """Returns the milliseconds from `start_s` to the commit, or infinity after the timeout."""
    bundle = {"request_id": str(uuid.uuid4()), "mutations": mutations}
    while time.monotonic() < start_s + TIMEOUT_S:
        try:
            outcome = cluster.send_request("POST", f"/v1/databases/{database}/commit", bundle)
        except OSError:
            time.sleep(0.05)
            continue
        if outcome["status"] != "committed":
            raise RuntimeError(f"the outcome is {outcome}, expected a commit")
        return 1000 * (time.monotonic() - start_s)
    return float("inf")


def create_database(cluster: DevCluster, name: str) -> str:
    """Returns the name of the database's leader."""
    cluster.send_request("PUT", f"/v1/databases/{name}", {"home_region": cluster.nodes[0]["region"]})
    return str(cluster.send_request("GET", f"/v1/databases/{name}")["leader"])


def count_campaigns(cluster: DevCluster) -> float:
    return sum(cluster.read_metrics(node)["replica_campaigns_total"] for node in cluster.nodes)


def read_peak_memory_mib(cluster: DevCluster) -> int:
    lines = [line for node in cluster.nodes for line in Path(f"/proc/{node['pid']}/status").read_text().splitlines()]
    return max(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def measure_expiry(cluster: DevCluster, entry_count: int, duration_s: int) -> None:
    leader = create_database(cluster, "queue")
    neighbor = next(name for name in ("a", "b", "c") if create_database(cluster, name) == leader)
    expiry_s = time.monotonic() + 2 + entry_count / 80_000
    push = {"op": "push", "prefix": ["queue"], "value": {"string": "x" * 100}}

    def push_expiring_entries(_: int) -> float:
        ttl_ms = int(1000 * (expiry_s - time.monotonic()))
        return time_commit(cluster, "queue", [push | {"ttl_ms": ttl_ms}] * BUNDLE_PUSH_COUNT, time.monotonic())

    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(
                push_expiring_entries, range(entry_count // BUNDLE_PUSH_COUNT), timeout=expiry_s - time.monotonic()
            )
        )
    for _ in range(duration_s):
        time_commit(cluster, "queue", [push] * POPS_PER_S, time.monotonic())
    earlier_campaign_count = count_campaigns(cluster)
    pop = {"op": "pop", "prefix": ["queue"], "count": 1}
    add = {"op": "add", "key": ["gold"], "amount": 1}
    pops: list[Future[float]] = []
    commits: list[Future[float]] = []
    with ThreadPoolExecutor(2000) as pool:
        for index in range(duration_s * NEIGHBOR_COMMITS_PER_S):
            start_s = expiry_s + index / NEIGHBOR_COMMITS_PER_S
            time.sleep(max(0, start_s - time.monotonic()))
            commits.append(pool.submit(time_commit, cluster, neighbor, [add], start_s))
            if index % (NEIGHBOR_COMMITS_PER_S // POPS_PER_S) == 0:
                pops.append(pool.submit(time_commit, cluster, "queue", [pop], start_s))
    latencies_ms = sorted(commit.result() for commit in commits)
    print(
        f"neighbor p99 {latencies_ms[len(latencies_ms) * 99 // 100]:.1f} ms,",
        f"slowest pop {max(pop.result() for pop in pops):.0f} ms,",
        f"campaigns {count_campaigns(cluster) - earlier_campaign_count:.0f},",
        f"peak memory {read_peak_memory_mib(cluster)} MiB",
    )


def run_measurement() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a release build of kuroshio")
    parser.add_argument("--entry-count", type=int, default=1_000_000)
    parser.add_argument("--duration-s", type=int, default=15)
    parser.add_argument("--base-port", type=int, default=29000)
    arguments = parser.parse_args()
    flags = ["--regions=1", "--shards-per-node=1", "--set=memory_mib = 512", f"--base-port={arguments.base_port}"]
    with run_dev_cluster(arguments.program, *flags) as cluster:
        measure_expiry(cluster, arguments.entry_count, arguments.duration_s)


if __name__ == "__main__":
    run_measurement()
