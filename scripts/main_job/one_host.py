"""The two set-ups that run on one host. They use the subcommands of a run on separate machines."""

import argparse
import contextlib
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator, Sequence
from pathlib import Path

from dev_cluster import Bench, get_available_cpus, run_process

from . import cgroups
from .cluster import ZONES, Cluster, ClusterPlan, found_cluster
from .samples import load_samples
from .summary import Summary

SCRIPT = Path(__file__).resolve().parent.parent / "measure-main-job.py"
WORKLOADS = SCRIPT.parent.parent / "workloads"
# A small machine, and the share of its memory that a node manages.
MACHINE_MEMORY_MIB = 4096
NODE_MEMORY_MIB = 2400
MIN_NODE_MEMORY_MIB = 512
# The page cache and the node's sampler need some memory beyond that.
MIN_SCALE = 0.15
SAMPLE_INTERVAL_S = 2
# A verification that has not ended after this time is stopped.
VERIFICATION_TIMEOUT_S = 180


class LocalRun:
    """A cluster on this host, with the floor's probes. `stack` ends its processes."""

    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack, plan: ClusterPlan) -> None:
        self.arguments, self.stack = arguments, stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.data_directory)))
        self.output_directory: Path = arguments.output_directory or self.directory / "output"
        self.output_directory.mkdir(parents=True, exist_ok=True)
        if any(self.output_directory.iterdir()):
            sys.exit(f"--output-directory {self.output_directory} has files, expected an empty or new directory")
        found_cluster(arguments.program, self.directory / "cluster", plan)
        self.cluster = Cluster(self.directory / "cluster")

    def get_data_directory(self, node_index: int) -> Path:
        return self.directory / f"node-{node_index}"

    def read_pid(self, node_index: int) -> int:
        return int((self.output_directory / f"{self.cluster.nodes[node_index]['name']}.pid").read_text())

    @contextlib.contextmanager
    def run_node(self, node_index: int, cpus: Sequence[int], cgroup: Path | None = None) -> Iterator[None]:
        command = [sys.executable, SCRIPT, "run-node", self.arguments.program, self.cluster.directory]
        command += [f"--index={node_index}", f"--data-directory={self.get_data_directory(node_index)}"]
        command += [f"--output-directory={self.output_directory}", f"--interval-s={SAMPLE_INTERVAL_S}"]
        if cgroup:
            command = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', cgroup / "cgroup.procs", *command]
        with run_process(command, self.output_directory / f"sampler-{node_index}.log", cpus) as sampler:
            try:
                yield
            finally:
                # A graceful stop would first transfer the node's leaderships.
                if sampler.process.poll() is None:
                    with contextlib.suppress(OSError, ValueError):
                        os.kill(self.read_pid(node_index), signal.SIGKILL)

    def wait_until_healthy(self) -> None:
        command = [self.arguments.program, "status", f"--cluster={self.cluster.directory}/cluster.json", "--wait-s=120"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode:
            sys.exit(f"the cluster did not become healthy:\n{result.stdout[-2000:]}{result.stderr}")

    def start_bench(self, cluster_path: Path, workload_path: Path, cpus: Sequence[int], *flags: str) -> Bench:
        """Returns once the warm-up has begun."""
        probe_command = [
            sys.executable,
            SCRIPT,
            "probe-floor",
            self.cluster.directory,
            self.output_directory / "floor.jsonl",
        ]
        self.stack.enter_context(run_process(probe_command, self.output_directory / "floor.log", cpus))
        log_path = self.output_directory / "bench.log"
        command = [self.arguments.bench_program or self.arguments.program, "bench", f"--cluster={cluster_path}"]
        command += [f"--workload={workload_path}", f"--report={log_path.with_suffix('.json')}"]
        command += [f"--threads={len(cpus)}", "--trace-percent=5", *flags]
        bench = Bench(self.stack.enter_context(run_process(command, log_path, cpus)).process, log_path)
        # The progress of a long preload should be visible.
        tail = self.stack.enter_context(subprocess.Popen(["tail", "-n+1", "-f", log_path], stdout=sys.stderr))
        self.stack.callback(tail.terminate)
        bench.wait_until(lambda: re.search("warming up|measuring", log_path.read_text()) is not None)
        return bench

    def print_summary(self, bench: Bench) -> int:
        """Returns the exit code of the benchmark."""
        report_path = bench.log_path.with_suffix(".json")
        bench.wait_until(lambda: report_path.read_text().endswith("\n"))
        measurements = report_path.read_text()
        try:
            exit_code = bench.process.wait(VERIFICATION_TIMEOUT_S)
            measurements = report_path.read_text()
        except subprocess.TimeoutExpired:
            exit_code = 3
        Summary(json.loads(measurements), *load_samples(sorted(self.output_directory.glob("*.jsonl")))).print_tables()
        return exit_code


def create_plan(
    arguments: argparse.Namespace, regions: list[str], node_count: int, memory_mib: int, settings: list[str]
) -> ClusterPlan:
    return ClusterPlan(
        hosts=["127.0.0.1"] * node_count * len(regions),
        region_sizes=dict.fromkeys(regions, node_count),
        rtt_ms=[[0 if first == second else 150 for second in regions] for first in regions],
        core_counts=[1],
        memory_mib_per_core=memory_mib,
        fsync_delay_ms=8,
        emulated_loss_percent=1 if len(regions) > 1 else None,
        first_port=arguments.first_port,
        settings=settings + arguments.set,
    )


def scale_workload(workload_path: Path, size_bytes: float, rate: float) -> str:
    """Returns the text of a workload, with `rate`, and the `key_count` of its first tenant set so that it preloads `size_bytes`."""
    text = workload_path.read_text(encoding="utf-8-sig")
    tenant = tomllib.loads(text)["tenant"][0]
    min_bytes, max_bytes = tenant["value_bytes"]
    mean_bytes = (max_bytes + 1 - min_bytes) / math.log((max_bytes + 1) / min_bytes)
    size_sum = sum(rank ** -tenant.get("size_zipf", 0) for rank in range(1, tenant["database_count"] + 1))
    key_count = round(size_bytes / mean_bytes / size_sum / tenant["preload_fraction"])
    text = re.sub(r"(?m)^key_count = .*", f"key_count = {key_count}", text, count=1)
    return re.sub(r"(?m)^rate = .*", f"rate = {rate}", text, count=1)


def run_slice(arguments: argparse.Namespace) -> int:
    cpus, node_count = get_available_cpus(), arguments.node_count
    if node_count <= len(ZONES):
        sys.exit(
            f"--node-count is {node_count}, expected at least {len(ZONES) + 1}, so that a lost node can be replaced"
        )
    if len(cpus) <= node_count:
        sys.exit(f"{len(cpus)} cores are available, expected more than --node-count {node_count}")
    if arguments.scale < MIN_SCALE:
        sys.exit(f"--scale is {arguments.scale}, expected at least {MIN_SCALE}")
    memory_mib = round(MACHINE_MEMORY_MIB * arguments.scale)
    node_bytes = arguments.data_ratio * (memory_mib << 20)
    # Each zone has one replica of everything, so the nodes of the smallest zone have the most.
    total_bytes = node_bytes * (node_count // len(ZONES))
    if (free_bytes := shutil.disk_usage(arguments.data_directory).free) < len(ZONES) * total_bytes:
        sys.exit(
            f"--data-directory has {free_bytes / 1e9:.0f} GB free, expected {len(ZONES) * total_bytes / 1e9:.0f} GB at --scale {arguments.scale}"
        )
    node_memory_mib = max(MIN_NODE_MEMORY_MIB, round(NODE_MEMORY_MIB * arguments.scale))
    with contextlib.ExitStack() as stack:
        run = LocalRun(arguments, stack, create_plan(arguments, ["us-east"], node_count, node_memory_mib, []))
        node_stacks = [stack.enter_context(contextlib.ExitStack()) for _ in range(node_count)]
        for index, node_stack in enumerate(node_stacks):
            disk_bytes = round(node_bytes * arguments.disk_ratio)
            node_stack.enter_context(cgroups.mount_file_system(run.get_data_directory(index), disk_bytes))
            cgroup = node_stack.enter_context(cgroups.create_cgroup("memory", str(index)))
            cgroups.limit_memory(cgroup, memory_mib)
            node_stack.enter_context(run.run_node(index, [cpus[index - node_count]], cgroup))
        run.wait_until_healthy()
        workload_path = run.output_directory / "workload.toml"
        workload_path.write_text(scale_workload(arguments.workload, total_bytes, arguments.node_rate * node_count))
        last_phase_s = max(
            (phase["start_s"] for phase in tomllib.loads(workload_path.read_text()).get("phase", [])), default=0
        )
        bench = run.start_bench(run.cluster.directory / "cluster.json", workload_path, cpus[:-node_count])
        bench.wait_for_warmup()
        bench.wait_for_time(time.monotonic() + last_phase_s)
        # The last node of the first zone, which is the largest one.
        lost_index = (node_count - 1) // len(ZONES) * len(ZONES)
        node_stacks[lost_index].close()
        print(
            f"The Slice: each node has one core, {memory_mib:,} MiB with `memory_mib = {node_memory_mib}`, a disk of {disk_bytes / 1e9:.1f} GB, and "
            f"up to {node_bytes / 1e9:.1f} GB of rows. {run.cluster.nodes[lost_index]['name']} is lost for good at {last_phase_s:g} s."
        )
        return run.print_summary(bench)


def find_hot_shard(cluster: Cluster) -> tuple[str, list[int]]:
    """Returns a dataset name whose first database is on no voter of the catalog, and the indexes of that database's nodes."""
    names = [node["name"] for node in cluster.nodes]
    for dataset in (f"wide-{number}" for number in range(10 * len(names))):
        path = f"/v1/databases/bench-{dataset}-0-0"
        cluster.send_request(0, path, {"home_region": cluster.regions[0]}, "PUT")
        members = [names.index(name) for name in json.loads(cluster.send_request(0, path)).get("replicas") or []]
        if len(members) == len(ZONES) and min(members) >= len(ZONES):
            return dataset, sorted(members)
    sys.exit("every shard has a voter of the catalog, expected a larger --node-count")


def run_wide_region(arguments: argparse.Namespace) -> int:
    cpus = get_available_cpus()
    if len(cpus) < 3:
        sys.exit(f"{len(cpus)} cores are available, expected at least 3")
    load_cpus, node_cpus = cpus[: math.ceil(len(cpus) / 4)], cpus[math.ceil(len(cpus) / 4) :]
    # The delay keeps the hot database on the nodes with the limit. A region of small machines has no faster ones.
    settings = ["disk_reserve_mib = 64", "placement.balance_delay_ms = 3600000"]
    plan = create_plan(arguments, ["us-east", "japan"], arguments.node_count, NODE_MEMORY_MIB, settings)
    phase_starts_s = sorted(
        phase["start_s"] for phase in tomllib.loads(arguments.workload.read_text(encoding="utf-8-sig")).get("phase", [])
    )
    with contextlib.ExitStack() as stack:
        run = LocalRun(arguments, stack, plan)
        for index in range(len(plan.hosts)):
            stack.enter_context(run.run_node(index, node_cpus))
        run.wait_until_healthy()
        dataset, members = find_hot_shard(run.cluster)
        # The members are no gateways, so that their CPU time serves only their shards.
        gateways = [node for index, node in enumerate(run.cluster.nodes) if index not in members]
        clients_path = run.directory / "clients.json"
        clients_path.write_text(json.dumps(run.cluster.description | {"nodes": gateways}))
        member_cgroups = [stack.enter_context(cgroups.create_cgroup("cpu", str(index))) for index in members]
        bench = run.start_bench(
            clients_path, arguments.workload, load_cpus, f"--dataset={dataset}", "--request-timeout-s=10"
        )
        with contextlib.ExitStack() as limits:
            for index, cgroup in zip(members, member_cgroups):
                cgroups.add_process(cgroup, run.read_pid(index))
                cgroups.limit_cpu(cgroup, arguments.hot_cpu_percent)
                limits.callback(cgroups.limit_cpu, cgroup, None)
            bench.wait_for_warmup()
            pause_start_s = (phase_starts_s[-2:] or [0])[0]
            bench.wait_for_time(time.monotonic() + pause_start_s)
            for signal_number, delay_s in [(signal.SIGSTOP, arguments.pause_s), (signal.SIGCONT, 0)]:
                for index in members:
                    os.kill(run.read_pid(index), signal_number)
                time.sleep(delay_s)
            bench.wait_until(lambda: bench.log_path.with_suffix(".json").stat().st_size > 0)
        names = ", ".join(run.cluster.nodes[index]["name"] for index in members)
        print(
            f"The Wide region: the nodes share {len(node_cpus)} cores. The hot database is on {names}, which have "
            f"{arguments.hot_cpu_percent:g}% of a core each, and pause for {arguments.pause_s:g} s at {pause_start_s:g} s."
        )
        return run.print_summary(bench)
