#!/usr/bin/env python3
"""Runs a workload on a new cluster, with or without `backup --all --follow`, and prints its latency and the backup's lag.

With --restore, it then restores the backup into another new cluster, and compares every row. Latencies are in ms.
"""

import argparse
import concurrent.futures
import contextlib
import json
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

from dev_cluster import DevCluster, Json, read_process_cpu_s, run_dev_cluster, send_request

REPOSITORY = Path(__file__).resolve().parent.parent
BASE_PORTS = [25000, 27000]
# Exceeds the longest TTL of the default workload, so that no key expires between the reads of the two clusters.
EXPIRY_WAIT_S = 11


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("program", help="a release build of kuroshio")
    parser.add_argument("--workload", type=Path, default=REPOSITORY / "workloads/arcade.toml", help="a workload file")
    parser.add_argument("--rate", type=int, default=10000, help="transactions per second")
    parser.add_argument("--warmup-s", type=int, default=60, help="the time in which the first scan must end")
    parser.add_argument("--duration-s", type=int, default=30, help="the measured time")
    parser.add_argument("--nodes-per-region", type=int, default=4, help="the one-core nodes in each of 3 regions")
    parser.add_argument("--worker-count", type=int, default=4, help="the backup's partitions; 0 runs no backup")
    parser.add_argument("--restore", action="store_true", help="restore the backup and compare it with its source")
    return parser.parse_args()


class Worker:
    """A followed backup. Its lag peaks just before each report: that time, minus the end of the previous report."""

    def __init__(self, cluster: DevCluster, number: int, count: int) -> None:
        self.location = cluster.directory / f"backup-{number}"
        command = [
            "taskset",
            "-c",
            ",".join(map(str, cluster.load_cpus)),
            cluster.program,
            "backup",
            "--all",
            "--follow",
        ]
        flags = [
            f"--partition={number}/{count}",
            f"--to={self.location}",
            f"--cluster={cluster.cluster_path}",
            "--json",
        ]
        self.process = subprocess.Popen([*command, *flags], stdout=subprocess.PIPE)
        self.reports: list[tuple[float, Json]] = []
        threading.Thread(target=self.collect_reports, daemon=True).start()

    def collect_reports(self) -> None:
        for line in self.process.stdout or []:
            self.reports.append((time.time(), json.loads(line)))

    def describe_since(self, start_time_s: float) -> str:
        pairs = [
            (end_s, report) for (_, report), (end_s, _) in zip(self.reports, self.reports[1:]) if end_s > start_time_s
        ]
        if not pairs:
            return "the first scan has not ended"
        lag_s = max(end_s - report["last_time_ms"] / 1000 for end_s, report in pairs)
        peak_kib = int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{self.process.pid}/status").read_text())[0])
        return (
            f"at least {min(report['database_count'] for _, report in pairs)} databases, lag at most {lag_s:.1f} s, "
            f"{len(pairs)} extensions, {peak_kib >> 10} MiB at the peak"
        )


def list_rows(cluster: DevCluster, database: Json) -> list[Json]:
    urls = [node["url"] for node in cluster.nodes if node["region"] == database["home_region"]]
    url = f"{urls[hash(database['name']) % len(urls)]}/v1/databases/{database['name']}/read"
    rows: list[Json] = []
    cursor: Json = {}
    while True:
        page = json.loads(send_request(url, cluster.token, {"ranges": [{"prefix": [], **cursor}]}))["ranges"][0]
        rows += [entry | {"versionstamp": None} for entry in page["entries"]]
        if not page["cursor"]:
            return rows
        cursor = {"cursor": page["cursor"]}


def list_databases(cluster: DevCluster) -> list[Json]:
    page = cluster.send_request("GET", "/v1/databases?limit=10000")
    databases = page["databases"]
    while page.get("next_after"):
        page = cluster.send_request("GET", f"/v1/databases?limit=10000&after={page['next_after']}")
        databases += page["databases"]
    return [{field: database[field] for field in ["name", "home_region"]} for database in databases]


def compare_database(source: DevCluster, copy: DevCluster, database: Json) -> int:
    rows = list_rows(source, database)
    if rows != list_rows(copy, database):
        raise ValueError(f"the rows of database {database['name']} differ")
    return len(rows)


def check_restore(source: DevCluster, copy: DevCluster, workers: list[Worker]) -> None:
    start_time_s = time.monotonic()
    for worker in workers:
        flags = [f"--from={worker.location}", f"--cluster={copy.cluster_path}", "--json"]
        subprocess.run([copy.program, "restore", "--all", *flags], check=True)
    print(f"restored in {time.monotonic() - start_time_s:.0f} s")
    time.sleep(max(0, start_time_s + EXPIRY_WAIT_S - time.monotonic()))
    databases = list_databases(source)
    if databases != list_databases(copy):
        sys.exit("the lists of databases differ")
    with concurrent.futures.ProcessPoolExecutor(8) as pool:
        row_counts = pool.map(
            compare_database, [source] * len(databases), [copy] * len(databases), databases, chunksize=100
        )
        print(f"{sum(row_counts)} rows of {len(databases)} databases are equal")


def main() -> None:
    arguments = parse_arguments()
    flags = [f"--nodes-per-region={arguments.nodes_per_region}", "--loss-percent=1", "--fsync-delay-ms=8"]
    flags += ["--set=memory_mib = 2400"]
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(run_dev_cluster(arguments.program, f"--base-port={BASE_PORTS[0]}", *flags))
        cluster.pin_nodes(cores_per_node=1)
        workers = [Worker(cluster, index + 1, arguments.worker_count) for index in range(arguments.worker_count)]
        for worker in workers:
            stack.callback(worker.process.kill)
        names = ["workload", "rate", "warmup-s", "duration-s"]
        with cluster.run_bench(
            "bench", *(f"--{name}={getattr(arguments, name.replace('-', '_'))}" for name in names)
        ) as bench:
            bench.wait_for_warmup()
            start_time_s, start_cpu_s = time.time(), sum(read_process_cpu_s(worker.process.pid) for worker in workers)
            time.sleep(arguments.duration_s)
            cpu_s = sum(read_process_cpu_s(worker.process.pid) for worker in workers) - start_cpu_s
            for worker in workers:
                print(f"worker: {worker.describe_since(start_time_s)}")
            report = bench.wait_for_report()
        print(f"{report['completed_per_s']:.0f}/s, {report['server_cpu_us_per_transaction']:.0f} µs of server CPU each")
        print(f"the workers use {cpu_s / arguments.duration_s:.2f} cores")
        for name in ["remote_commit_excess_ms", "local_commit_ms", "send_delay_ms"]:
            print(f"{name}: p50 {report[name]['p50']:.1f}, p99 {report[name]['p99']:.1f}")
        if arguments.restore:
            for worker in workers:
                worker.process.terminate()
            if any(worker.process.wait() for worker in workers):
                sys.exit("a worker has failed")
            copy = stack.enter_context(run_dev_cluster(arguments.program, f"--base-port={BASE_PORTS[1]}", *flags))
            check_restore(cluster, copy, workers)


if __name__ == "__main__":
    main()
