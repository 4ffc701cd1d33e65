#!/usr/bin/env python3
"""Runs a workload without and then with its tenant `documents`, and prints each tenant's latency and the written bytes."""

import argparse
import collections
import contextlib
import math
import os
import re
import time
import tomllib
from pathlib import Path

from dev_cluster import DevCluster, Json, read_machine_cpu_s, run_dev_cluster

LARGE_TENANT = "documents"
LATENCIES = ["remote_commit_excess_ms", "local_commit_ms", "remote_read_excess_ms", "local_read_ms"]
STORE_THREADS = {
    "rocksdb:high": "flush",
    "history-seal": "flush",
    "history-reclaim": "flush",
    "rocksdb:low": "compaction",
}


def read_counters(cluster: DevCluster) -> dict[str, float]:
    """Returns the sums over all nodes of their metrics and written bytes, and the CPU time of the machine."""
    counters: dict[str, float] = collections.defaultdict(float, read_machine_cpu_s(), time_s=time.monotonic())
    device = cluster.directory.stat().st_dev
    with contextlib.suppress(FileNotFoundError):
        counters["device"] = 512 * int(
            Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[6]
        )
    for node in cluster.nodes:
        for name, value in cluster.read_metrics(node).items():
            counters[name] += value
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if counter := STORE_THREADS.get((thread / "comm").read_text().strip()):
                    counters[counter] += int(re.findall(r"wchar: (\d+)", (thread / "io").read_text())[0])
    # The flush thread also seals history segments.
    counters["flush"] -= counters["history_written_bytes_total"]
    return counters


def compute_document_bytes(tenant: Json) -> float:
    """Returns the mean size of the values that one transaction of `tenant` writes."""
    low, high = tenant["value_bytes"]
    mean_bytes = (high - low) / math.log(high / low) if high > low else low
    weights = [transaction["weight"] for transaction in tenant["transaction"]]
    set_counts = [
        sum(step.startswith("set") for step in transaction.get("commit", [])) for transaction in tenant["transaction"]
    ]
    return mean_bytes * sum(weight * count for weight, count in zip(weights, set_counts)) / sum(weights)


def measure_workload(cluster: DevCluster, name: str, text: str, rate: int, duration_s: int) -> dict[str, float]:
    """Prints the latencies, and returns the increase of each counter per second."""
    path = cluster.directory / f"{name}.toml"
    path.write_text(text)
    with cluster.run_bench(
        name, "--workload", path, "--rate", rate, "--duration-s", duration_s, "--threads", 2
    ) as bench:
        bench.wait_for_warmup()
        start = read_counters(cluster)
        time.sleep(duration_s - 1)
        end = read_counters(cluster)
        report = bench.wait_for_report()
    rates = {key: (end[key] - start[key]) / (end["time_s"] - start["time_s"]) for key in end}
    for tenant, figures in report["tenants"].items():
        latencies = ", ".join(f"{figures[key]['p50']:.1f}/{figures[key]['p99']:.1f}" for key in LATENCIES)
        print(f"{name}, {tenant}: {latencies}; unknown {figures['unknown_count']}")
    print(f"{name}: {rates['idle'] + rates['iowait']:.1f} idle cores, {rates['steal']:.2f} stolen", flush=True)
    return collections.defaultdict(float, rates)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the kuroshio binary")
    parser.add_argument("--workload", type=Path, default=Path(__file__).parent.parent / "workloads/documents.toml")
    parser.add_argument("--regions", type=int, default=9)
    parser.add_argument("--rate", type=int, default=13_000)
    parser.add_argument("--baseline-duration-s", type=int, default=15)
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--set", action="append", default=[], help="a line for every node.toml")
    arguments = parser.parse_args()
    text = arguments.workload.read_text()
    tenants = {tenant["name"]: tenant for tenant in tomllib.loads(text)["tenant"]}
    large_rate = arguments.rate * tenants[LARGE_TENANT]["weight"] / sum(tenant["weight"] for tenant in tenants.values())
    header, *sections = text.split("[[tenant]]")
    small_text = "[[tenant]]".join(
        [header, *(section for name, section in zip(tenants, sections) if name != LARGE_TENANT)]
    )
    flags = [
        "--regions",
        arguments.regions,
        "--base-port",
        arguments.base_port,
        "--loss-percent",
        1,
        "--fsync-delay-ms",
        8,
    ]
    flags += [f"--set={setting}" for setting in arguments.set]
    print("p50/p99 of", ", ".join(LATENCIES))
    with run_dev_cluster(arguments.program, *flags) as cluster:
        if arguments.baseline_duration_s > 0:
            measure_workload(
                cluster, "alone", small_text, round(arguments.rate - large_rate), arguments.baseline_duration_s
            )
        rates = measure_workload(cluster, "mixed", text, arguments.rate, arguments.duration_s)
    replicated_bytes_per_s = 3 * large_rate * compute_document_bytes(tenants[LARGE_TENANT])
    parts = {"log": "log_written_bytes_total", "history": "history_written_bytes_total"}
    parts |= {name: name for name in [*STORE_THREADS.values(), "device"]}
    print(f"written: {rates['device'] / 2**20:.0f} MiB/s; per document byte and replica:", end=" ")
    print(", ".join(f"{name} {rates[key] / replicated_bytes_per_s:.2f}" for name, key in parts.items()))


if __name__ == "__main__":
    main()
