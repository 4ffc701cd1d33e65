#!/usr/bin/env python3
"""Runs a workload on a new cluster whose nodes have cores of their own, and prints what a transaction costs.

The defaults are Pinned-18: 3 regions of 6 nodes, 1% loss and an 8 ms fsync. The load runs on the remaining cores.
Everything runs in a new network namespace, so the counters hold the packets of the nodes and the clients, and no others.
The script needs `unshare`, `ip` and `ss`. Latencies are p50/p99/p99.9 in ms, minus the RTT.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

from dev_cluster import DevCluster, Json, evict_tables, get_available_cpus, pin_process, read_steal_s, run_dev_cluster

REPOSITORY = Path(__file__).resolve().parent.parent
# `kuroshio dev` takes the first 1,000 ports for clients, and the next 1,000 for peers.
CLIENT_PORTS = range(29000, 30000)
PACKET_KINDS = ["WAN", "peer data", "peer ACK", "client data", "client ACK"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("program", help="a release build of kuroshio, which runs the nodes and the load")
    parser.add_argument("--workload", type=Path, default=REPOSITORY / "workloads/arcade.toml", help="a workload file")
    parser.add_argument("--rate", type=int, default=22500, help="transactions per second")
    parser.add_argument("--warmup-s", type=int, default=10, help="the time before the measurement")
    parser.add_argument("--duration-s", type=int, default=20, help="the measured time")
    parser.add_argument("--request-timeout-s", type=int, default=30, help="after it, a request counts as unanswered")
    parser.add_argument("--regions", type=int, default=3, help="the number of regions")
    parser.add_argument("--nodes-per-region", type=int, default=6, help="the number of nodes in each region")
    parser.add_argument("--cores-per-node", type=int, default=1, help="the cores to which each node is pinned")
    parser.add_argument("--fsync-delay-ms", type=float, default=8, help="the time added to every log fsync")
    parser.add_argument("--rtt-matrix", type=Path, help="round-trip times in place of 150 ms, such as regions.toml")
    parser.add_argument("--set", action="append", default=[], metavar="TOML", help="a line for every node.toml")
    parser.add_argument("--no-pinning", action="store_true", help="let the nodes and the load share all cores")
    parser.add_argument("--cold", action="store_true", help="pin after the preload; evict tables from the page cache")
    parser.add_argument("--report", type=Path, help="receives the JSON report of the benchmark")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    node_core_count = arguments.regions * arguments.nodes_per_region * arguments.cores_per_node
    core_count = len(get_available_cpus())
    if not shutil.which(arguments.program):
        parser.error(f"program is {arguments.program!r}, expected an executable file")
    if not arguments.workload.is_file():
        parser.error(f"--workload is '{arguments.workload}', expected a file")
    if arguments.duration_s < 2:
        parser.error(f"--duration-s is {arguments.duration_s}, expected at least 2")
    if arguments.cores_per_node < 1:
        parser.error(f"--cores-per-node is {arguments.cores_per_node}, expected at least 1")
    if not arguments.no_pinning and core_count <= node_core_count:
        parser.error(f"{core_count} cores are available, expected more than the {node_core_count} nodes")
    return arguments


def read_counters(pids: list[int]) -> dict[str, float]:
    counters: dict[str, float] = collections.defaultdict(float, time_s=time.monotonic())
    loopback_fields = Path("/proc/net/dev").read_text().split("lo:")[1].split()
    counters["bytes"], counters["packets"] = map(float, loopback_fields[:2])
    udp_names, udp_values = re.findall(r"^Udp: (.*)", Path("/proc/net/snmp").read_text(), re.MULTILINE)
    counters["WAN"] = float(udp_values.split()[udp_names.split().index("OutDatagrams")])
    for line in subprocess.check_output(["ss", "-tinOH", "state", "established"], text=True).splitlines():
        is_client = any(int(address.rpartition(":")[2]) in CLIENT_PORTS for address in line.split()[2:4])
        segments = collections.Counter({name: int(count) for name, count in re.findall(r"(\w*segs_out):(\d+)", line)})
        kind = "client" if is_client else "peer"
        counters[f"{kind} data"] += segments["data_segs_out"]
        counters[f"{kind} ACK"] += segments["segs_out"] - segments["data_segs_out"]
    counters["steal_s"] = read_steal_s()
    for status_path in (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/status")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            counters["wake-ups"] += int(status_path.read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0])
    return counters


def format_latency(latency_ms: dict[str, float]) -> str:
    return "/".join(f"{latency_ms[quantile]:.1f}" for quantile in ["p50", "p99", "p999"])


def print_summary(report: Json, before: dict[str, float], after: dict[str, float]) -> None:
    delta = collections.defaultdict(float, {name: value - before[name] for name, value in after.items()})
    transaction_count = max(1, report["completed_per_s"] * delta["time_s"])
    cpu_us = report["server_cpu_us_per_transaction"] or float("nan")
    print(
        f"{report['completed_per_s']:.0f}/s, {report['violation_count']} violations, {report['unknown_count']} unknown, "
        f"steal {delta['steal_s']:.1f} s, send delay p99 {report['send_delay_ms']['p99']:.1f} ms"
    )
    print(
        f"commit {format_latency(report['remote_commit_excess_ms'])}, "
        f"read {format_latency(report['remote_read_excess_ms'])}, local {format_latency(report['local_commit_ms'])}, "
        f"local read {format_latency(report['local_read_ms'])}"
    )
    if "remote_feed_excess_ms" in report:
        print(f"feed {format_latency(report['remote_feed_excess_ms'])}, {report['lagging_subscriber_count']} lagging")
    print(
        f"per transaction: {cpu_us:.0f} µs of server CPU, {delta['wake-ups'] / transaction_count:.2f} wake-ups, "
        f"{delta['bytes'] / transaction_count:.0f} bytes, {delta['packets'] / transaction_count:.2f} packets"
    )
    print("packets: " + ", ".join(f"{kind} {delta[kind] / transaction_count:.2f}" for kind in PACKET_KINDS))


def read_longest_sync_ms(cluster: DevCluster) -> float:
    """Covers the last 1 to 2 minutes of all nodes. Returns 0 without the metric, and NaN if a node fails."""
    try:
        return 1000 * max(cluster.read_metrics(node)["log_max_sync_seconds"] for node in cluster.nodes)
    except OSError:
        return float("nan")


def evict_periodically(directory: Path, duration_s: int) -> None:
    end_s = time.monotonic() + duration_s
    while time.monotonic() < end_s:
        evict_tables(directory)
        time.sleep(1)


def measure_cluster(arguments: argparse.Namespace) -> int:
    """Returns the exit code of the benchmark."""

    def forward_flags(*names: str) -> list[str]:
        values = {name: getattr(arguments, name.replace("-", "_")) for name in names}
        return [f"--{name}={value}" for name, value in values.items() if value is not None]

    flags = [f"--base-port={CLIENT_PORTS.start}", "--loss-percent=1"]
    flags += [f"--set={line}" for line in ["memory_mib = 2400", *arguments.set]]
    flags += forward_flags("regions", "nodes-per-region", "fsync-delay-ms", "rtt-matrix")
    with run_dev_cluster(arguments.program, *flags) as cluster:
        if not arguments.no_pinning:
            cluster.pin_nodes(cores_per_node=arguments.cores_per_node)
            os.sched_setaffinity(0, cluster.load_cpus)
        node_cpus = {pid: sorted(os.sched_getaffinity(pid)) for pid in cluster.pids}
        for pid in cluster.pids if arguments.cold else []:
            pin_process(pid, sorted({cpu for cpus in node_cpus.values() for cpu in cpus}))
        bench_flags = forward_flags("workload", "rate", "warmup-s", "duration-s", "request-timeout-s")
        with cluster.run_bench("bench", *bench_flags) as bench:
            bench.wait_until(lambda: "warming up" in bench.log_path.read_text())
            if arguments.cold:
                for pid, cpus in node_cpus.items():
                    pin_process(pid, cpus)
                load_s = arguments.warmup_s + arguments.duration_s
                threading.Thread(target=evict_periodically, args=(cluster.directory, load_s), daemon=True).start()
            initial_sync_ms = read_longest_sync_ms(cluster)
            bench.wait_for_warmup()
            before = read_counters(cluster.pids)
            time.sleep(arguments.duration_s - 1)
            after = read_counters(cluster.pids)
            report = bench.wait_for_report(allows_violations=True)
            final_sync_ms = read_longest_sync_ms(cluster)
    if arguments.report:
        arguments.report.write_text(json.dumps(report, indent=2))
    print_summary(report, before, after)
    print(f"longest recent log sync: {initial_sync_ms:.0f} ms after the preload, {final_sync_ms:.0f} ms at the end")
    return bench.process.returncode


def main() -> int:
    arguments = parse_arguments()
    if not arguments.in_namespace:
        user_flags = ["--map-root-user"] if os.geteuid() else []
        os.execvp("unshare", ["unshare", "--net", *user_flags, sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return measure_cluster(arguments)


if __name__ == "__main__":
    sys.exit(main())
