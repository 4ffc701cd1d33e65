#!/usr/bin/env python3
"""Runs a workload on three nodes for several retention periods, and prints latency, written bytes and the history's size."""

import argparse
import contextlib
import re
import statistics
import time
from pathlib import Path

from dev_cluster import DevCluster, read_process_cpu_s, read_steal_s, run_dev_cluster, send_request

SAMPLES_PER_PERIOD = 3
FAILURE_FIELDS = ("violation_count", "unknown_count", "incomplete_database_count")
REFUSALS = [
    f"{name}_total"
    for name in ("replica_shed_requests", "pipeline_refusals", "router_refusals", "router_shed_requests")
]


def scale_workload(text: str, retention_s: int, region_count: int) -> str:
    def scale_tenant(match: re.Match[str]) -> str:
        return f"database_count = {max(1, int(match[1]) // region_count)}\nretention_ms = {retention_s * 1000}"

    return re.sub(r"database_count = (\d+)", scale_tenant, text)


def read_counters(cluster: DevCluster) -> dict[str, float]:
    """Returns the metrics of the first node, with its written bytes and the CPU time of all nodes."""
    counters = cluster.read_metrics(cluster.nodes[0])
    counters["write_bytes"], counters["time_s"] = counters["log_written_bytes_total"], time.monotonic()
    for thread in Path(f"/proc/{cluster.pids[0]}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (thread / "comm").read_text().startswith(("rocksdb", "history")):
                counters["write_bytes"] += int(re.findall(r"wchar: (\d+)", (thread / "io").read_text())[0])
                counters["store_cpu_s"] += int((thread / "schedstat").read_text().split()[0]) / 1e9
    metrics = send_request(f"{cluster.nodes[0]['url']}/metrics", cluster.token)
    counters["table_bytes"] = sum(map(float, re.findall(r'table="(?:history|feed|requests)"} (\S+)', metrics)))
    counters["cpu_s"], counters["steal_s"] = sum(map(read_process_cpu_s, cluster.pids)), read_steal_s()
    counters["refused"] = sum(
        metrics[name] for metrics in map(cluster.read_metrics, cluster.nodes) for name in REFUSALS
    )
    return counters


def format_interval(start: dict[str, float], end: dict[str, float], rate: int) -> str:
    transaction_count = rate * (end["time_s"] - start["time_s"])

    def get_share(name: str) -> float:
        return (end[name] - start[name]) / transaction_count

    return (
        f"bytes {get_share('write_bytes'):.0f} (log {get_share('log_written_bytes_total'):.0f}, "
        f"segments {get_share('history_written_bytes_total'):.0f}, "
        f"rewritten {get_share('history_rewritten_bytes_total'):.0f}), CPU {get_share('cpu_s') * 1e6:.1f} µs "
        f"(store threads {get_share('store_cpu_s') * 3e6:.1f}); "
        f"history MB: tables {end['table_bytes'] / 1e6:.0f}, segments {end['history_file_bytes'] / 1e6:.0f}, "
        f"live {end['history_live_bytes'] / 1e6:.0f}; "
        f"refused {end['refused'] - start['refused']:.0f}, steal {end['steal_s'] - start['steal_s']:.1f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the kuroshio binary")
    parser.add_argument("workload", type=Path)
    parser.add_argument("--rate", type=int, default=80_000)
    parser.add_argument("--retention-s", type=int, default=180)
    parser.add_argument("--period-count", type=int, default=3)
    parser.add_argument("--cores-per-node", type=int, default=3)
    parser.add_argument("--region-count", type=int, default=9, help="divides the workload's databases")
    parser.add_argument("--memory-mib", type=int, default=4096)
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    interval_s = arguments.retention_s // SAMPLES_PER_PERIOD
    duration_s = interval_s * SAMPLES_PER_PERIOD * arguments.period_count
    flags = ["--regions", 1, "--base-port", arguments.base_port]
    flags += ["--set", f"worker_thread_count = {arguments.cores_per_node}"]
    flags += ["--set", f"memory_mib = {arguments.memory_mib}"]
    with run_dev_cluster(arguments.program, *flags) as cluster:
        cluster.pin_nodes(arguments.cores_per_node)
        path = cluster.directory / "workload.toml"
        path.write_text(scale_workload(arguments.workload.read_text(), arguments.retention_s, arguments.region_count))
        flags = ["--workload", path, "--rate", arguments.rate, "--duration-s", duration_s + 1]
        with cluster.run_bench("bench", *flags) as bench:
            bench.wait_for_warmup()
            samples = [read_counters(cluster)]
            for end_s in range(interval_s, duration_s + 1, interval_s):
                time.sleep(max(0, samples[0]["time_s"] + end_s - time.monotonic()))
                samples.append(read_counters(cluster))
                print(f"{end_s:4} s: {format_interval(samples[-2], samples[-1], arguments.rate)}", flush=True)
            print(f" total: {format_interval(samples[0], samples[-1], arguments.rate)}", flush=True)
            report = bench.wait_for_report(allows_violations=True)
        medians = (
            statistics.median(
                point["local_commit_p99_ms"] for point in report["timeline"] if point["second"] // interval_s == index
            )
            for index in range(duration_s // interval_s)
        )
        print("median of the p99 per second and tenant, ms:", *(f"{median:.1f}" for median in medians))
        failure_counts = {name: report[name] for name in FAILURE_FIELDS}
        print(", ".join(f"{name} {count}" for name, count in failure_counts.items()))
        if any(failure_counts.values()):
            raise SystemExit(1)


if __name__ == "__main__":
    main()
