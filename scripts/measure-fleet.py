#!/usr/bin/env python3
"""Prepares, samples and summarizes a benchmark on separate machines. Your own tooling copies files and starts commands.

1. `init` founds a cluster on a list of hosts.
2. `run-node` runs on each host. It starts the node, and records its counters and those of its machine.
3. `kuroshio bench --worker` runs on the client machines, and `kuroshio bench --merge` joins their reports.
4. `summarize` prints each tenant's latency, the seconds that missed the target, and the busiest nodes.
"""

import argparse
import contextlib
import itertools
import json
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

from dev_cluster import Json, read_machine_cpu_s, read_metrics, read_process_cpu_s

REPOSITORY = Path(__file__).resolve().parent.parent
ZONES = "abc"
FIRST_PORT = 4500
SAMPLE_INTERVAL_S = 5
# Counters, by the name of their column.
SAMPLED_METRICS = {
    "gateway": "router_submitted_requests_total",
    "ingress": "router_relayed_requests_total",
    "bundles": "pipeline_durable_bundles_total",
    "follower reads": "replica_follower_reads_total",
    "WAN packets": "link_sent_packets_total",
    "retransmissions": "router_retransmissions_total",
    "router refusals": "router_shed_requests_total",
    "leader refusals": "replica_shed_requests_total",
    "elections": "replica_leaderships_total",
}
# The benchmark's latency of a request without an answer.
UNANSWERED_MS = 1e9


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)

    init = commands.add_parser("init", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    init.set_defaults(run=found_cluster)
    init.add_argument("program", help="a build of kuroshio")
    init.add_argument("cluster_directory", type=Path, help="receives the output of `kuroshio init`")
    init.add_argument("--hosts", nargs="+", required=True, help="one per node, region by region; a host may repeat")
    init.add_argument("--rtt-matrix", type=Path, default=REPOSITORY / "regions.toml", help="the regions and their RTTs")
    init.add_argument("--core-counts", type=int, nargs="+", default=[2], help="of a region's nodes; the last repeats")
    init.add_argument("--memory-mib-per-core", type=int, default=2400, help="sets memory_mib")
    init.add_argument("--fsync-delay-ms", type=float, default=8, help="the time added to every log fsync")
    init.add_argument("--emulated-loss-percent", type=float, help="lets the nodes emulate the RTTs and this loss")
    init.add_argument("--set", action="append", default=[], metavar="TOML", help="a line for every node.toml")

    node = commands.add_parser("run-node")
    node.set_defaults(run=run_node)
    node.add_argument("program", help="a release build of kuroshio")
    node.add_argument("cluster_directory", type=Path, help="a copy of the output of `init`")
    node.add_argument("--index", type=int, required=True, help="the node's index in --hosts")
    node.add_argument("--data-directory", type=Path, required=True, help="receives NAME/, unless it has it already")
    node.add_argument("--output-directory", type=Path, required=True, help="receives NAME.log, .pid and .jsonl")

    summary = commands.add_parser("summarize", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    summary.set_defaults(run=print_summary)
    summary.add_argument("report", type=Path, help="the merged report of the benchmark")
    summary.add_argument("samples", type=Path, nargs="*", help="the nodes' NAME.jsonl")
    summary.add_argument("--target-ms", type=float, default=60, help="the target for a second's p99 above the RTT")
    summary.add_argument("--node-count", type=int, default=10, help="the number of listed nodes")
    return parser.parse_args()


def found_cluster(arguments: argparse.Namespace) -> None:
    matrix = tomllib.loads(arguments.rtt_matrix.read_text(encoding="utf-8-sig"))
    nodes_per_region, remainder = divmod(len(arguments.hosts), len(matrix["regions"]))
    if remainder:
        sys.exit(f"--hosts has {len(arguments.hosts)} hosts, expected a multiple of {len(matrix['regions'])} regions")
    lines = [f"{name} = {json.dumps(matrix[name])}" for name in ["regions", "rtt_ms"]]
    lines += ["[config]", f"testing.fsync_delay_ms = {float(arguments.fsync_delay_ms)}", *arguments.set]
    for index, host in enumerate(arguments.hosts):
        region, index_in_region = matrix["regions"][index // nodes_per_region], index % nodes_per_region
        core_count = arguments.core_counts[: index_in_region + 1][-1]
        port = FIRST_PORT + 2 * arguments.hosts[:index].count(host)
        node = {
            "name": f"{region}-{index_in_region + 1}",
            "region": region,
            "zone": ZONES[index_in_region % len(ZONES)],
            "host": host,
            "client_port": port,
            "peer_port": port + 1,
            "core_count": core_count,
            "memory_mib": core_count * arguments.memory_mib_per_core,
        }
        lines += ["[[node]]", *(f"{name} = {json.dumps(value)}" for name, value in node.items())]
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as plan:
        print(*lines, sep="\n", file=plan, flush=True)
        command = [arguments.program, "init", "--plan", plan.name, "--output-directory", arguments.cluster_directory]
        if exit_code := subprocess.call(command, stdout=subprocess.DEVNULL):
            sys.exit(exit_code)
    if arguments.emulated_loss_percent is not None:
        rtts_ms = dict(zip(matrix["regions"], matrix["rtt_ms"]))
        for node in json.loads((arguments.cluster_directory / "cluster.json").read_text())["nodes"]:
            with (arguments.cluster_directory / "nodes" / node["name"] / "node.toml").open("a") as config:
                config.write(f"\n[testing.network]\nrtt_ms = {rtts_ms[node['region']]}\n")
                config.write(f"loss_percent = {arguments.emulated_loss_percent}\n")


def read_sample(pid: int, url: str, cluster: Json) -> Json:
    metrics = read_metrics(url, cluster["admin_token"], cluster["authority_pem"])
    cpu_s = read_machine_cpu_s()
    sample = {
        "time_s": time.time(),
        "pid": pid,
        "machine cores": sum(cpu_s.values()) - cpu_s["idle"] - cpu_s["iowait"] - cpu_s["steal"],
        "node cores": read_process_cpu_s(pid),
        "steal cores": cpu_s["steal"],
        **{column: metrics[name] for column, name in SAMPLED_METRICS.items()},
    }
    return {name: round(value, 2) for name, value in sample.items()}


def run_node(arguments: argparse.Namespace) -> None:
    cluster = json.loads((arguments.cluster_directory / "cluster.json").read_text())
    if not 0 <= arguments.index < len(cluster["nodes"]):
        sys.exit(f"--index is {arguments.index}, expected 0 to {len(cluster['nodes']) - 1}")
    name, url = (cluster["nodes"][arguments.index][field] for field in ["name", "url"])
    node_directory = arguments.data_directory / name
    if not node_directory.exists():
        shutil.copytree(arguments.cluster_directory / "nodes" / name, node_directory)
    command = [arguments.program, "node", "--config", node_directory / "node.toml"]
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with (
        (arguments.output_directory / f"{name}.log").open("a") as log,
        (arguments.output_directory / f"{name}.jsonl").open("a") as samples,
        subprocess.Popen(command, stdout=log, stderr=log) as process,
    ):
        (arguments.output_directory / f"{name}.pid").write_text(f"{process.pid}\n")
        while process.poll() is None:
            # A node that is starting, paused or killed has no sample.
            with contextlib.suppress(OSError):
                print(json.dumps(read_sample(process.pid, url, cluster)), file=samples, flush=True)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(SAMPLE_INTERVAL_S)
    sys.exit(process.returncode)


def format_latency(latency_ms: float) -> str:
    return "unanswered" if latency_ms >= UNANSWERED_MS else f"{latency_ms:.0f}"


def print_table(columns: list[str], rows: list[list[object]]) -> None:
    for row in [columns, ["---"] * len(columns), *rows]:
        print("|", " | ".join(map(str, row)), "|")
    print()


def print_tenants(report: Json, target_ms: float) -> None:
    rows = []
    for name, tenant in report["tenants"].items():
        commits = [format_latency(tenant["remote_commit_excess_ms"][quantile]) for quantile in ["p50", "p99", "p999"]]
        p99s_ms = [point["remote_commit_excess_p99_ms"] for point in report["timeline"] if point["tenant"] == name]
        seconds = [format_latency(statistics.median_high(p99s_ms)), sum(p99_ms > target_ms for p99_ms in p99s_ms)]
        read_p99 = format_latency(tenant["remote_read_excess_ms"]["p99"])
        rows.append([name, round(tenant["completed_per_s"]), tenant["unknown_count"], *commits, read_p99, *seconds])
    columns = ["Tenant", "Completed per s", "Unanswered", "Commit p50", "p99", "p99.9", "Read p99"]
    print_table([*columns, "p99 of the median second", f"Seconds above {target_ms:.0f} ms"], rows)


def print_slow_intervals(report: Json, target_ms: float) -> None:
    """Prints each run of seconds in which the p99 of some tenant exceeds `target_ms`."""
    points = sorted(report["timeline"], key=lambda point: (point["second"], point["remote_commit_excess_p99_ms"]))
    worst_points = {point["second"]: point for point in points}.values()
    rows = []
    for is_slow, group in itertools.groupby(
        worst_points, lambda point: point["remote_commit_excess_p99_ms"] > target_ms
    ):
        if is_slow:
            interval = list(group)
            worst = max(interval, key=lambda point: point["remote_commit_excess_p99_ms"])
            worst_p99 = format_latency(worst["remote_commit_excess_p99_ms"])
            rows.append([interval[0]["second"], len(interval), worst_p99, worst["tenant"]])
    print_table(["First slow second", "Seconds", "Worst p99", "Its tenant"], rows)


def compute_rates(samples_path: Path, start_time_s: float, end_time_s: float) -> dict[str, float]:
    """Returns each counter's increase per second, or nothing if the interval has no two samples of one process."""
    samples = [json.loads(line) for line in samples_path.read_text().splitlines()]
    samples = [sample for sample in samples if start_time_s <= sample["time_s"] <= end_time_s]
    pairs = [(first, second) for first, second in itertools.pairwise(samples) if first["pid"] == second["pid"]]
    if not pairs:
        return {}
    sums = {name: sum(second[name] - first[name] for first, second in pairs) for name in samples[0] if name != "pid"}
    duration_s = sums.pop("time_s")
    return {name: total / duration_s for name, total in sums.items()}


def print_summary(arguments: argparse.Namespace) -> None:
    report = json.loads(arguments.report.read_text())
    totals = ["completed_per_s", "unknown_count", "violation_count", "verified_count", "lagging_subscriber_count"]
    for name in [*totals, "server_cpu_us_per_transaction", "send_delay_ms", "error_counts"]:
        print(f"{name}: {report[name]}")
    print()
    print_tenants(report, arguments.target_ms)
    print_slow_intervals(report, arguments.target_ms)
    start_time_s = report["start_time_ms"] / 1000
    nodes = {
        path.stem: rates
        for path in arguments.samples
        if (rates := compute_rates(path, start_time_s, start_time_s + report["duration_s"]))
    }
    if nodes:
        columns = list(next(iter(nodes.values())))
        busiest = sorted(nodes.items(), key=lambda node: -node[1]["machine cores"] - node[1]["steal cores"])
        medians = {column: statistics.median(rates[column] for rates in nodes.values()) for column in columns}
        listed_nodes = [*busiest[: arguments.node_count], ("median", medians)]
        rows = [
            [name, *(round(rate, 2 if rate < 10 else None) for rate in rates.values())] for name, rates in listed_nodes
        ]
        print_table(["Node, per second", *columns], rows)


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    parsed_arguments.run(parsed_arguments)
