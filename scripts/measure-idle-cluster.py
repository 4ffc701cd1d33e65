#!/usr/bin/env python3
"""Starts an idle cluster of 9 regions on this machine, and prints what each node spends.

Usage: measure-idle-cluster.py PROGRAM NODES_PER_REGION [DEV_FLAGS...]
"""

import statistics
import sys
import time

from dev_cluster import DevCluster, read_process_cpu_s, run_dev_cluster

SETTLE_S = 10
SAMPLE_S = 12


def read_timed_metrics(cluster: DevCluster) -> list[dict[str, float]]:
    return [cluster.read_metrics(node) | {"time_s": time.monotonic()} for node in cluster.nodes]


def measure_nodes(cluster: DevCluster) -> dict[str, list[float]]:
    """Returns each quantity for every node. The CPU window excludes the requests for metrics."""
    before = read_timed_metrics(cluster)
    cpu_before = {pid: read_process_cpu_s(pid) for pid in cluster.pids}
    time.sleep(SAMPLE_S)
    cpu_percent = [100 * (read_process_cpu_s(pid) - start) / SAMPLE_S for pid, start in cpu_before.items()]
    after = read_timed_metrics(cluster)

    def compute_rates(name: str) -> list[float]:
        return [(b[name] - a[name]) / (b["time_s"] - a["time_s"]) for a, b in zip(before, after)]

    raft_rates = compute_rates("replica_sent_messages_total")
    return {
        "connections": [metrics["link_is_connected"] for metrics in after],
        "Raft messages/s": raft_rates,
        "control messages/s": [
            total - raft for total, raft in zip(compute_rates("link_sent_messages_total"), raft_rates)
        ],
        "UDP packets/s": compute_rates("link_sent_packets_total"),
        "CPU, % of a core": cpu_percent,
    }


def main() -> None:
    program, nodes_per_region, *dev_flags = sys.argv[1:]
    flags = ["--regions=9", "--set=memory_mib = 512", "--set=worker_thread_count = 1", *dev_flags]
    with run_dev_cluster(program, "--nodes-per-region", nodes_per_region, *flags) as cluster:
        time.sleep(SETTLE_S)
        print(f"{len(cluster.nodes)} nodes{'median':>20}{'maximum':>10}")
        for name, values in measure_nodes(cluster).items():
            print(f"{name:<20}{statistics.median(values):>9.1f}{max(values):>10.1f}")


if __name__ == "__main__":
    main()
