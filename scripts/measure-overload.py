#!/usr/bin/env python3
"""Runs the scenarios of workloads/overload, and compares each program's medians with their limits (docs/performance.md).

Each run starts two regions of three nodes, with one core each, an RTT of 150 ms, 1% loss and an 8 ms fsync. The load gets the
remaining cores, of which it needs two, or five for `cluster-overload`. The rates suit a core on which one database sustains
29,000 bundles/s; `--rate-factor` scales them. The programs alternate. Set TMPDIR to a directory in memory.
"""

import argparse
import contextlib
import json
import os
import random
import resource
import shutil
import signal
import statistics
import sys
import threading
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from dev_cluster import Bench, DevCluster, Json, get_available_cpus, pin_process, read_process_cpu_s, run_dev_cluster
from overload_clients import COMMANDS, ScriptLoad, run_script_load

WORKLOAD_DIRECTORY = Path(__file__).parent.parent / "workloads/overload"
DEV_FLAGS = [
    "--regions=2",
    "--loss-percent=1",
    "--fsync-delay-ms=8",
    "--set=memory_mib = 2400",
    "--set=worker_thread_count = 1",
]
LATENCY_FIELDS = ["local_commit_ms", "local_read_ms", "remote_commit_excess_ms", "remote_read_excess_ms"]
FAULT_START_S = 2.5


class NodeSampler:
    """Reads the metrics and the CPU time of each node once per second, from the end of the warm-up."""

    def __init__(self, cluster: DevCluster) -> None:
        self.cluster, self.start_s, self.end_event = cluster, time.monotonic(), threading.Event()
        self.samples: dict[int, list[dict[str, float]]] = {pid: [] for pid in cluster.pids}

    def wait_until(self, time_s: float) -> bool:
        """Returns False if the run ends before `time_s`."""
        return not self.end_event.wait(max(0.0, self.start_s + time_s - time.monotonic()))

    def sample_node(self, node: Json) -> None:
        second = 0
        while self.wait_until(second):
            with contextlib.suppress(OSError):
                sample = self.cluster.read_metrics(node)
                sample.update(time_s=time.monotonic() - self.start_s, cpu_s=read_process_cpu_s(node["pid"]))
                self.samples[node["pid"]].append(sample)
            second += 1

    def sum_increases(self, metric: str) -> float:
        return sum(series[-1][metric] - series[0][metric] for series in self.samples.values() if series)

    def find_busiest_leader(self) -> int:
        """Waits for the time of the fault, and returns the process that has committed the most bundles."""
        self.wait_until(FAULT_START_S)
        metric = "pipeline_durable_bundles_total"
        return max(self.samples, key=lambda pid: self.samples[pid][-1][metric] - self.samples[pid][0][metric])


def pause_process(pid: int, duration_s: float) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(duration_s)
    os.kill(pid, signal.SIGCONT)


def starve_leader(sampler: NodeSampler) -> None:
    """Takes 60% of the leader's core for 3 s."""
    pid = sampler.find_busiest_leader()
    while time.monotonic() < sampler.start_s + FAULT_START_S + 3:
        pause_process(pid, 0.006)
        time.sleep(0.004)


def pause_nodes_randomly(sampler: NodeSampler) -> None:
    """Pauses each node for 20 to 100 ms at a time, and for 25% of 10 s."""

    def pause_node(index: int) -> None:
        generator = random.Random(index)
        while not sampler.end_event.wait(generator.expovariate(1 / 0.18)) and time.monotonic() < sampler.start_s + 10:
            pause_process(sampler.cluster.pids[index], generator.uniform(0.02, 0.1))

    with ThreadPoolExecutor(len(sampler.cluster.pids)) as pool:
        list(pool.map(pause_node, range(len(sampler.cluster.pids))))


def pause_remote_gateway(sampler: NodeSampler) -> None:
    """Pauses a node outside the hot database's region for 250 ms, and then for 2 s."""
    leader_index = sampler.cluster.pids.index(sampler.find_busiest_leader())
    pid = sampler.cluster.pids[(leader_index + 3) % 6]
    pause_process(pid, 0.25)
    sampler.wait_until(6)
    pause_process(pid, 2)


@dataclass(frozen=True)
class Scenario:
    """The limits are p99 latencies in ms above the RTT."""

    hot_limit_ms: float
    neighbor_limit_ms: float
    inject_fault: Callable[[NodeSampler], object] = lambda _: None
    duplicate_limit_percent: float = 100
    # The whole cluster is overloaded: its nodes share three cores, and the hot tenant's requests may stay unanswered.
    is_lasting: bool = False


SCENARIOS = {
    "hot-step": Scenario(3000, 120),
    "read-step": Scenario(3000, 150),
    "pause-at-peak": Scenario(400, 80, lambda sampler: pause_process(sampler.find_busiest_leader(), 0.25)),
    "kill-at-peak": Scenario(500, 130, lambda sampler: os.kill(sampler.find_busiest_leader(), signal.SIGKILL)),
    "frozen-leader": Scenario(1200, 300, lambda sampler: pause_process(sampler.find_busiest_leader(), 5)),
    "starved-leader": Scenario(1600, 180, starve_leader),
    "moving-hot-spot": Scenario(600, 100),
    "noisy-nodes": Scenario(400, 300, pause_nodes_randomly, duplicate_limit_percent=5),
    "stopped-gateway": Scenario(100, 1000, pause_remote_gateway),
    "subscribers-step": Scenario(2000, 200),
    "cluster-overload": Scenario(5000, 1000, duplicate_limit_percent=3, is_lasting=True),
}


def start_load(
    cluster: DevCluster, name: str, arguments: argparse.Namespace
) -> contextlib.AbstractContextManager[Bench | ScriptLoad]:
    text = (WORKLOAD_DIRECTORY / f"{name}.toml").read_text()
    workload, timeout_s = tomllib.loads(text), 5 if SCENARIOS[name].is_lasting else 30
    rate = round(workload["rate"] * arguments.rate_factor)
    if arguments.client != "rust":
        return run_script_load(cluster, arguments.client, workload, rate, timeout_s)
    if arguments.client_count:
        text += f"\n[client]\ncount = {arguments.client_count}\n"
    workload_path = cluster.directory / "workload.toml"
    workload_path.write_text(text)
    flags = [f"--rate={rate}", f"--request-timeout-s={timeout_s}", f"--threads={len(cluster.load_cpus)}"]
    return cluster.run_bench("bench", "--workload", workload_path, "--max-in-flight-mib=4096", *flags)


def run_scenario(programs: str, name: str, arguments: argparse.Namespace, label: str) -> dict[str, float]:
    scenario, (node_program, _, client_program) = SCENARIOS[name], programs.partition(",")
    cpus = get_available_cpus()
    node_core_count = arguments.node_core_count or (3 if scenario.is_lasting else 6)
    if len(cpus) <= node_core_count:
        sys.exit(f"{len(cpus)} cores are available, expected more than the nodes' {node_core_count}")
    with run_dev_cluster(node_program, *DEV_FLAGS, cpus=cpus[-node_core_count:]) as cluster:
        for index, pid in enumerate(cluster.pids):
            pin_process(pid, [cpus[-1 - index % node_core_count]])
        cluster.program, cluster.load_cpus = client_program or node_program, cpus[:-node_core_count]
        with start_load(cluster, name, arguments) as bench, ThreadPoolExecutor(len(cluster.nodes) + 1) as pool:
            bench.wait_for_warmup()
            sampler = NodeSampler(cluster)
            tasks: list[Future[object]] = [pool.submit(sampler.sample_node, node) for node in cluster.nodes]
            tasks.append(pool.submit(scenario.inject_fault, sampler))
            try:
                report = bench.wait_for_report()
            finally:
                sampler.end_event.set()
            for task in tasks:
                task.result()
        if arguments.output_directory:
            directory = arguments.output_directory / label
            directory.mkdir(parents=True, exist_ok=True)
            (directory / "samples.json").write_text(json.dumps(sampler.samples))
            for path in [*cluster.directory.glob("bench.*"), *cluster.directory.glob("data/nodes/*/*.log")]:
                shutil.copy(
                    path, directory / f"{path.parent.name}-{path.name}".replace(f"{cluster.directory.name}-", "")
                )
    result = {"completed_per_s": report["completed_per_s"]}
    for prefix, tenant in [("hot", report["tenants"]["title"]), ("neighbor", report["tenants"]["neighbor"])]:
        result[f"{prefix}_unanswered"] = tenant["unknown_count"]
        result[f"{prefix}_p99_ms"] = max(
            tenant[field]["answered_p99"] for field in LATENCY_FIELDS if tenant.get(field, {}).get("count")
        )
    bundle_count = sampler.sum_increases("pipeline_durable_bundles_total")
    result["duplicate_percent"] = 100 * sampler.sum_increases("pipeline_duplicates_total") / bundle_count
    result["leader_changes"] = sampler.sum_increases("replica_leaderships_total")
    result["send_delay_p99_ms"] = report["send_delay_ms"]["p99"]
    return result


def list_misses(scenario: Scenario, result: dict[str, float]) -> list[str]:
    limits = {
        "hot_unanswered": float("inf") if scenario.is_lasting else 0,
        "hot_p99_ms": scenario.hot_limit_ms,
        "neighbor_unanswered": 0,
        "neighbor_p99_ms": scenario.neighbor_limit_ms,
        "duplicate_percent": scenario.duplicate_limit_percent,
    }
    return [f"{field} > {limit}" for field, limit in limits.items() if result[field] > limit]


def format_result(result: dict[str, float]) -> str:
    return ", ".join(f"{field} {value:.0f}" for field, value in result.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", help="a kuroshio program, or NODES,CLIENT to mix two versions")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rate-factor", type=float, default=1.0)
    parser.add_argument("--node-core-count", type=int, help="the cores that the six nodes share")
    parser.add_argument("--client", choices=["rust", *COMMANDS], default="rust", help="see overload_clients.py")
    parser.add_argument("--client-count", type=int, help="the independent SDK clients of each region")
    parser.add_argument("--output-directory", type=Path, help="keeps the reports, logs and metrics of each run")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for name in arguments.scenarios:
        results: dict[str, list[dict[str, float]]] = {programs: [] for programs in arguments.programs}
        for repeat in range(arguments.repeats):
            for index, programs in enumerate(arguments.programs):
                results[programs].append(run_scenario(programs, name, arguments, f"{name}-{index}-{repeat}"))
                print(f"  {name} {programs}: {format_result(results[programs][-1])}", flush=True)
        for programs, runs in results.items():
            medians = {field: statistics.median(run[field] for run in runs) for field in runs[0]}
            verdict = ", ".join(list_misses(SCENARIOS[name], medians)) or "within the limits"
            print(f"{name} {programs}, median: {format_result(medians)}: {verdict}", flush=True)


if __name__ == "__main__":
    main()
