#!/usr/bin/env python3
"""Runs purchases on rows that are 40 times the store's cache, and prints their latency and the cost of a cache miss.

Three nodes with `memory_mib = 512` hold 3.3 GB each in 300 databases, and their tables leave the page cache every second.
Each rate runs first on cached keys and then on uniformly chosen ones. A miss costs the difference in CPU time, without
flushes and compactions, divided by the keys that the leaders fetched. Latency is the median of the p99s of all seconds.
"""

import argparse
import collections
import contextlib
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from dev_cluster import DevCluster, Json, evict_tables, read_process_cpu_s, read_steal_s, run_dev_cluster

DATABASE_COUNT = 300
CACHED_KEY_COUNT = 50
# The start of each phase is not measured.
SETTLING_S = 3
# The feed of the preload would double the disk space, so it is trimmed before the warm-up ends.
PRELOAD_RETENTION_S = 20
WARMUP_S = 30
METRIC_NAMES = ["pipeline_fetched_keys_total", "log_syncs_total", "log_sync_seconds_total"]

Counters = dict[str, float]


def format_workload(arguments: argparse.Namespace, phases: list[tuple[int, str]]) -> str:
    text = f'name = "cold"\nseed = 1\nrate = 1000\nwarmup_s = {WARMUP_S}\n'
    text += f"duration_s = {len(phases) * arguments.duration_s}\n"
    for name, key_count in [("cached", CACHED_KEY_COUNT), ("cold", arguments.key_count)]:
        text += f"""
            [[tenant]]
            name = "{name}"\nweight = 1\ndatabase_count = {DATABASE_COUNT}\ndatabase_zipf = 0.0\nremote_fraction = 0.0
            key_count = {key_count}\nkey_zipf = 0.0\nvalue_bytes = [200, 200]
            preload_fraction = 1.0\ninitial_counter = 1000000000\nretention_ms = {PRELOAD_RETENTION_S * 1000}
            [[tenant.transaction]]
            name = "purchase"\nweight = 1\ncommit = ["require c0 >= 1", "add c0 -1", "set v0"]
        """
    for index, (rate, name) in enumerate(phases):
        text += f"[[phase]]\nstart_s = {index * arguments.duration_s}\nrate_multiplier = {rate / 1000}\n"
        text += f"weights = {{ cached = {int(name == 'cached')}, cold = {int(name == 'cold')} }}\n"
    return text


def restore_retention(cluster: DevCluster) -> None:
    settings = {
        "home_region": cluster.nodes[0]["region"],
        "request_retention_ms": 3_600_000,
        "feed_retention_ms": 3_600_000,
    }
    names = [database["name"] for database in cluster.send_request("GET", "/v1/databases")["databases"]]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda name: cluster.send_request("PUT", f"/v1/databases/{name}", settings), names))


def read_counters(cluster: DevCluster) -> Counters:
    counters: Counters = collections.defaultdict(float, time_s=time.monotonic(), steal_s=read_steal_s())
    for node in cluster.nodes:
        process_path, metrics = Path(f"/proc/{node['pid']}"), cluster.read_metrics(node)
        counters["cpu_s"] += read_process_cpu_s(node["pid"])
        for thread_path in (process_path / "task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (thread_path / "comm").read_text().startswith("rocksdb"):
                    counters["cpu_s"] -= int((thread_path / "schedstat").read_text().split()[0]) / 1e9
                    counters["disk_bytes"] -= read_disk_bytes(thread_path)
        counters["disk_bytes"] += read_disk_bytes(process_path)
        for name in METRIC_NAMES:
            counters[name] += metrics[name]
    return counters


def read_disk_bytes(task_path: Path) -> int:
    return int((task_path / "io").read_text().split("\nread_bytes:")[1].split()[0])


def measure_phases(cluster: DevCluster, phase_count: int, duration_s: int) -> list[Counters]:
    """Returns the increase of each counter per second, for each phase. The first one starts now."""
    start_s, is_finished, results = time.monotonic(), threading.Event(), []

    def evict_periodically() -> None:
        while not is_finished.wait(1):
            evict_tables(cluster.directory)

    def read_counters_at(offset_s: float) -> Counters:
        time.sleep(max(0, start_s + offset_s - time.monotonic()))
        return read_counters(cluster)

    threading.Thread(target=evict_periodically, daemon=True).start()
    for index in range(phase_count):
        before, after = (
            read_counters_at(index * duration_s + SETTLING_S),
            read_counters_at((index + 1) * duration_s - 0.2),
        )
        elapsed_s = after["time_s"] - before["time_s"]
        results.append({name: (value - before[name]) / elapsed_s for name, value in after.items()})
    is_finished.set()
    return results


def print_summary(report: Json, phases: list[tuple[int, str]], results: list[Counters], duration_s: int) -> None:
    cached_cpu_us: dict[int, float] = {}
    for index, ((rate, name), counters) in enumerate(zip(phases, results)):
        seconds = range(index * duration_s + SETTLING_S, (index + 1) * duration_s)
        points = [point for point in report["timeline"] if point["tenant"] == name and point["second"] in seconds]
        completed_per_s = max(1, statistics.mean(point["completed_count"] for point in points))
        latencies_ms = [point["local_commit_p99_ms"] for point in points]
        cpu_us = counters["cpu_s"] * 1e6 / completed_per_s
        miss_count = counters["pipeline_fetched_keys_total"] / completed_per_s
        line = (
            f"{name} {rate}/s: completed {completed_per_s:.0f}/s, p99 {statistics.median(latencies_ms):.1f} ms"
            f" (worst second {max(latencies_ms):.0f}), steal {counters['steal_s']:.2f} cores,"
            f" fsync {counters['log_sync_seconds_total'] * 1000 / max(1, counters['log_syncs_total']):.2f} ms,"
            f" {cpu_us:.0f} µs each"
        )
        if name == "cached":
            cached_cpu_us[rate] = cpu_us
        elif miss_count > 0:
            line += f"; {miss_count:.2f} misses of {(cpu_us - cached_cpu_us[rate]) / miss_count:.0f} µs"
            line += f" and {counters['disk_bytes'] / completed_per_s / miss_count / 1000:.1f} KB"
        print(line)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("program", help="a release build of kuroshio")
    parser.add_argument("rates", nargs="+", type=int, help="purchases per second, in ascending order")
    parser.add_argument("--key-count", type=int, default=40000, help="the players of each database")
    parser.add_argument("--duration-s", type=int, default=12, help="of each phase")
    parser.add_argument("--base-port", type=int, default=29000, help="the first port of the cluster")
    arguments = parser.parse_args()
    if arguments.duration_s <= SETTLING_S:
        parser.error(f"--duration-s is {arguments.duration_s}, expected more than {SETTLING_S}")
    phases = [(rate, name) for name in ["cached", "cold"] for rate in arguments.rates]
    flags = ["--base-port", arguments.base_port, "--regions", 1, "--fsync-delay-ms", 0]
    flags += ["--set", "memory_mib = 512", "--set", "worker_thread_count = 1"]
    with run_dev_cluster(arguments.program, *flags) as cluster:
        workload_path = cluster.directory / "cold.toml"
        workload_path.write_text(format_workload(arguments, phases))
        flags = ["--workload", workload_path, "--preload-window-mib", 8, "--request-timeout-s", 10]
        with cluster.run_bench("bench", *flags) as bench:
            bench.wait_until(lambda: "warming up" in bench.log_path.read_text())
            time.sleep(PRELOAD_RETENTION_S + 2)
            restore_retention(cluster)
            bench.wait_for_warmup()
            results = measure_phases(cluster, len(phases), arguments.duration_s)
            print_summary(bench.wait_for_report(), phases, results, arguments.duration_s)


if __name__ == "__main__":
    main()
