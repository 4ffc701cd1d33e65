#!/usr/bin/env python3
"""Kills a node or a zone of a local cluster under load, and prints the rate of the repair and its effect on the p99."""

import argparse
import os
import signal
import statistics
import sys
import time
from pathlib import Path

from dev_cluster import DevCluster, Json, read_process_cpu_s, read_steal_s, run_dev_cluster

ZONE_COUNT = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("program", help="the kuroshio binary")
    parser.add_argument("--workload", default=Path(__file__).parent.parent / "workloads/repair.toml", help="the load")
    parser.add_argument("--kill", choices=["node", "zone"], default="node", help="what is lost")
    parser.add_argument("--node-count", type=int, default=12, help="at least 6")
    parser.add_argument("--cores-per-node", type=int, default=2, help="0 pins nothing")
    parser.add_argument("--baseline-s", type=int, default=30, help="the load before the kill")
    parser.add_argument("--duration-s", type=int, default=90, help="the whole load, which must outlast the repair")
    parser.add_argument("--base-port", type=int, default=4500, help="the first port of the nodes")
    arguments = parser.parse_args()
    if arguments.node_count < 2 * ZONE_COUNT:
        parser.error(f"--node-count is {arguments.node_count}, expected at least {2 * ZONE_COUNT}")
    return arguments


def sum_received_mib(cluster: DevCluster, nodes: list[Json]) -> float:
    return sum(cluster.read_metrics(node)["replica_received_snapshot_bytes_total"] for node in nodes) / 2**20


def sum_cpu_s(nodes: list[Json]) -> float:
    return sum(read_process_cpu_s(node["pid"]) for node in nodes)


def is_repaired(cluster: DevCluster, killed_names: set[str]) -> bool:
    answers = cluster.send_request("GET", "/v1/cluster/status")["nodes"]
    replicas = [replica for answer in answers if answer["status"] for replica in answer["status"]["replicas"]]
    return all(
        replica["is_ready"] and not replica["unhealthy_members"] and killed_names.isdisjoint(replica["voters"])
        for replica in replicas
    )


def compute_median_p99_ms(report: Json, start_time_s: float, end_time_s: float) -> float:
    """Returns the median of the per-second commit p99 between two Unix times."""
    first_second, last_second = (int(time_s - report["start_time_ms"] / 1000) for time_s in (start_time_s, end_time_s))
    rows = (row for row in report["timeline"] if first_second <= row["second"] <= last_second)
    return statistics.median(row["local_commit_p99_ms"] for row in rows)


def measure_repair(cluster: DevCluster, arguments: argparse.Namespace) -> None:
    # Nodes are assigned to the zones in turn. The first node survives, because it answers the status requests.
    zone_nodes = cluster.nodes[1::ZONE_COUNT]
    killed_nodes = zone_nodes if arguments.kill == "zone" else zone_nodes[-1:]
    live_nodes = [node for node in cluster.nodes if node not in killed_nodes]
    with cluster.run_bench("load", "--workload", arguments.workload, "--duration-s", arguments.duration_s) as bench:
        bench.wait_for_warmup()
        initial_steal_s, initial_cpu_s = read_steal_s(), sum_cpu_s(cluster.nodes)
        time.sleep(arguments.baseline_s)
        kill_time_s, baseline_cores = time.time(), (sum_cpu_s(cluster.nodes) - initial_cpu_s) / arguments.baseline_s
        initial_mib = sum_received_mib(cluster, live_nodes)
        for node in killed_nodes:
            os.kill(node["pid"], signal.SIGKILL)
        bench.wait_until(lambda: sum_received_mib(cluster, live_nodes) > initial_mib)
        start_time_s, start_cpu_s = time.time(), sum_cpu_s(live_nodes)
        bench.wait_until(lambda: is_repaired(cluster, {node["name"] for node in killed_nodes}))
        duration_s, size_mib = time.time() - start_time_s, sum_received_mib(cluster, live_nodes) - initial_mib
        repair_cores, steal_s = (sum_cpu_s(live_nodes) - start_cpu_s) / duration_s, read_steal_s() - initial_steal_s
        report = bench.wait_for_report()
    if start_time_s + duration_s > report["start_time_ms"] / 1000 + arguments.duration_s:
        sys.exit(f"the repair took {duration_s:.0f} s and outlasted --duration-s {arguments.duration_s}")
    baseline_ms = compute_median_p99_ms(report, kill_time_s - arguments.baseline_s, kill_time_s - 1)
    repair_ms = compute_median_p99_ms(report, start_time_s, start_time_s + duration_s)
    print(f"Repair: {size_mib:.0f} MiB in {duration_s:.1f} s, {size_mib / duration_s:.0f} MiB/s")
    print(f"Commit p99: {baseline_ms:.1f} ms before, {repair_ms:.1f} ms during ({repair_ms / baseline_ms - 1:+.0%})")
    print(f"Cores of all nodes: {baseline_cores:.1f} before, {repair_cores:.1f} during; {steal_s:.0f} s of steal time")
    print(f"Verified {report['verified_count']} answers; {report['unknown_count']} requests had no outcome")


def main() -> None:
    arguments = parse_arguments()
    flags = ["--regions", 1, "--nodes-per-region", arguments.node_count, "--base-port", arguments.base_port]
    flags += ["--fsync-delay-ms", 8, "--set", "memory_mib = 2400"]
    flags += ["--set", "placement.repair_delay_ms = 4000", "--set", "placement.balance_delay_ms = 3600000"]
    with run_dev_cluster(arguments.program, *flags) as cluster:
        if arguments.cores_per_node:
            cluster.pin_nodes(arguments.cores_per_node)
        measure_repair(cluster, arguments)


if __name__ == "__main__":
    main()
