#!/usr/bin/env python3
"""Runs the main job, and prints where its time goes.

On one host, as root, each within 15 minutes:
  slice        Pinned one-core nodes with 6 times their memory of data: the preload, cold reads, compaction, trimming and a repair
  wide-region  2 regions of 32 nodes, with a CPU quota for the hot database's shard: fan-in, overload and recovery

On separate machines, where your own tooling copies the files and starts the commands:
  init         Founds a cluster on a list of hosts
  run-node     Runs on each host. It starts the node, records its counters, and relays the probes of the floor
  probe-floor  Runs on a client machine, beside `kuroshio bench --worker`, until it is stopped
  summarize    Prints the tables from the output of those, and from the report of `kuroshio bench --merge`
"""

import argparse
import json
import os
import shutil
import signal
import sys
import tomllib
from pathlib import Path

from main_job.cluster import Cluster, ClusterPlan, found_cluster
from main_job.floor import run_probes
from main_job.one_host import NODE_MEMORY_MIB, WORKLOADS, run_slice, run_wide_region
from main_job.sampler import run_node
from main_job.samples import load_samples
from main_job.summary import Summary


def parse_program(text: str) -> str:
    if not (path := shutil.which(text)):
        raise argparse.ArgumentTypeError(f"{text!r} is no executable file")
    return os.path.abspath(path)


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("program", type=parse_program, help="a release build of kuroshio, which runs the nodes")
    parser.add_argument("--first-port", type=int, default=4500, help="each node of a host takes two ports")
    parser.add_argument("--set", action="append", default=[], metavar="TOML", help="a line for every node.toml")


def add_one_host_arguments(parser: argparse.ArgumentParser, workload_name: str, node_count: int) -> None:
    add_cluster_arguments(parser)
    parser.add_argument("--bench-program", type=parse_program, help="runs the load, if the nodes' program is too old")
    parser.add_argument("--workload", type=Path, default=WORKLOADS / workload_name, help="a workload file")
    parser.add_argument("--node-count", type=int, default=node_count, help="in each region")
    parser.add_argument(
        "--data-directory",
        type=Path,
        default=Path(os.environ.get("TMPDIR", "/var/tmp")),
        help="holds the nodes' data during the run",
    )
    parser.add_argument("--output-directory", type=Path, help="keeps the logs, the samples and the report")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, run: object) -> argparse.ArgumentParser:
        command = commands.add_parser(name, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        command.set_defaults(run=run)
        return command

    command = add_command("slice", run_slice)
    add_one_host_arguments(command, "slice.toml", node_count=4)
    command.add_argument("--scale", type=float, default=0.16, help="a node's share of a machine with 4 GiB")
    command.add_argument("--data-ratio", type=float, default=6, help="a node's uncompressed rows over its memory")
    command.add_argument("--disk-ratio", type=float, default=2, help="a node's disk over its uncompressed rows")
    command.add_argument(
        "--node-rate",
        type=float,
        default=400,
        help="transactions/s per node in the first phase. A node is lost in the last",
    )

    command = add_command("wide-region", run_wide_region)
    add_one_host_arguments(command, "wide-region.toml", node_count=32)
    command.add_argument(
        "--hot-cpu-percent", type=float, default=10, help="of a core, for each node of the hot database"
    )
    command.add_argument(
        "--pause-s", type=float, default=2, help="stops those nodes at the start of the second to last phase"
    )

    command = add_command("init", initialize_cluster)
    add_cluster_arguments(command)
    command.add_argument("cluster_directory", type=Path, help="receives the output of `kuroshio init`")
    command.add_argument("--hosts", nargs="+", required=True, help="one per node, region by region; a host may repeat")
    command.add_argument("--region-sizes", type=int, nargs="+", help="the nodes of each region, if they differ")
    command.add_argument(
        "--rtt-matrix", type=Path, default=WORKLOADS.parent / "regions.toml", help="the regions and their RTTs"
    )
    command.add_argument(
        "--core-counts", type=int, nargs="+", default=[1], help="of a region's nodes; the last repeats"
    )
    command.add_argument("--memory-mib-per-core", type=int, default=NODE_MEMORY_MIB, help="sets memory_mib")
    command.add_argument("--fsync-delay-ms", type=float, default=8, help="the time added to every log fsync")
    command.add_argument("--emulated-loss-percent", type=float, help="lets the nodes emulate the RTTs and this loss")

    command = add_command("run-node", run_sampled_node)
    command.add_argument("program", type=parse_program, help="a release build of kuroshio")
    command.add_argument("cluster_directory", type=Path, help="a copy of the output of `init`")
    command.add_argument("--index", type=int, required=True, help="the node's index in --hosts")
    command.add_argument("--data-directory", type=Path, required=True, help="receives NAME/, unless it has it already")
    command.add_argument("--output-directory", type=Path, required=True, help="receives NAME.log, .pid and .jsonl")
    command.add_argument("--interval-s", type=float, default=10, help="between two samples, of about 800 bytes each")

    command = add_command("probe-floor", probe_floor)
    command.add_argument("cluster_directory", type=Path, help="a copy of the output of `init`")
    command.add_argument("output", type=Path, help="receives a line per probe")
    command.add_argument(
        "--client-regions", nargs="+", default=[], help="where this machine counts as a client; none means all"
    )
    command.add_argument("--rate", type=float, default=20, help="probes per second")

    command = add_command("summarize", print_summary)
    command.add_argument("report", type=Path, help="the merged report of the benchmark")
    command.add_argument("samples", type=Path, nargs="+", help="the nodes' NAME.jsonl, and the output of probe-floor")
    return parser.parse_args()


def initialize_cluster(arguments: argparse.Namespace) -> None:
    matrix = tomllib.loads(arguments.rtt_matrix.read_text(encoding="utf-8-sig"))
    region_count, host_count = len(matrix["regions"]), len(arguments.hosts)
    region_sizes = arguments.region_sizes or [host_count // region_count] * region_count
    if (len(region_sizes), sum(region_sizes)) != (region_count, host_count):
        sys.exit(
            f"--region-sizes is {region_sizes}, expected {region_count} sizes whose sum is the {host_count} --hosts"
        )
    plan = ClusterPlan(
        hosts=arguments.hosts,
        region_sizes=dict(zip(matrix["regions"], region_sizes)),
        rtt_ms=matrix["rtt_ms"],
        core_counts=arguments.core_counts,
        memory_mib_per_core=arguments.memory_mib_per_core,
        fsync_delay_ms=arguments.fsync_delay_ms,
        emulated_loss_percent=arguments.emulated_loss_percent,
        first_port=arguments.first_port,
        settings=arguments.set,
    )
    found_cluster(arguments.program, arguments.cluster_directory, plan)


def run_sampled_node(arguments: argparse.Namespace) -> int:
    cluster = Cluster(arguments.cluster_directory)
    if not 0 <= arguments.index < len(cluster.nodes):
        sys.exit(f"--index is {arguments.index}, expected 0 to {len(cluster.nodes) - 1}")
    directories = arguments.data_directory, arguments.output_directory
    return run_node(arguments.program, cluster, arguments.index, *directories, arguments.interval_s)


def probe_floor(arguments: argparse.Namespace) -> None:
    cluster = Cluster(arguments.cluster_directory)
    if not set(arguments.client_regions) <= set(cluster.regions):
        sys.exit(f"--client-regions is {arguments.client_regions}, expected some of {cluster.regions}")
    with arguments.output.open("a") as output:
        run_probes(cluster, arguments.client_regions or cluster.regions, arguments.rate, output)


def print_summary(arguments: argparse.Namespace) -> None:
    nodes, probes = load_samples(arguments.samples)
    if not nodes:
        sys.exit("samples has no sample of a node, expected the NAME.jsonl files of run-node")
    Summary(json.loads(arguments.report.read_text()), nodes, probes).print_tables()


if __name__ == "__main__":
    # An exception, unlike the default action, unmounts the file systems and stops the nodes.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped by SIGTERM"))
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.run(parsed_arguments))
