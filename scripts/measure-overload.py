#!/usr/bin/env python3
"""Overloads one database, and prints what that database and nine others experience.

Each scenario starts three nodes with an 8 ms disk. The nine databases get 3,000 purchases per second, first alone and then
beside the overload. Three of them share the overloaded database's shard, and all use the same token.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

WARMUP_S = 2
RECOVERY_S = 3
# The fields of the tenant and of its transaction.
SCENARIOS = {
    "commits": ("key_count = 100000\nvalue_bytes = [200, 200]", 'commit = ["add c0 -1", "set v0"]'),
    "scans": ("key_count = 100000\nvalue_bytes = [16, 16]", 'read = ["scan v0 100"]'),
    "cold-reads": ("key_count = 300000\nvalue_bytes = [1000, 1000]", 'read = ["get v0", "get v1", "get v2"]'),
}
NEIGHBORS = ("key_count = 1000\nvalue_bytes = [200, 200]", 'commit = ["add c0 -1", "set v0"]')

Report = dict[str, Any]


def format_workload(fields: tuple[str, str], database_count: int, rate: int, duration_s: int) -> str:
    return f"""
        name = "overload"\nseed = 1\nwarmup_s = {WARMUP_S}\nduration_s = {duration_s}\nrate = {rate}
        [[tenant]]
        name = "tenant"\nweight = 1\ndatabase_count = {database_count}\ndatabase_zipf = 0.0
        remote_fraction = 0.0\nkey_zipf = 0.0\npreload_fraction = 1.0\n{fields[0]}
        [[tenant.transaction]]
        name = "transaction"\nweight = 1\n{fields[1]}
    """


def read_steal_s() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def evict_tables(directory: Path) -> None:
    """Removes the nodes' tables from the page cache."""
    for path in directory.rglob("*.sst"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def wait_until(process: subprocess.Popen[bytes], log: Path, is_done: Callable[[], bool]) -> None:
    while not is_done():
        if process.poll() is not None and not is_done():
            sys.exit(f"{log.stem} ended with exit code {process.returncode}:\n{log.read_text()[-1000:]}")
        time.sleep(0.1)


class Measurement:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.cpus = sorted(os.sched_getaffinity(0))
        self.load_cpus = self.cpus[3 * arguments.cores_per_node :]
        self.cluster_file = directory / "data/cluster.json"

    @contextlib.contextmanager
    def start_program(self, name: str, cpus: list[int], *flags: object) -> Iterator[subprocess.Popen[bytes]]:
        command = ["taskset", "-c", ",".join(map(str, cpus)), self.arguments.program, *map(str, flags)]
        with (
            (self.directory / f"{name}.log").open("w") as log,
            subprocess.Popen(command, stdout=log, stderr=log) as process,
        ):
            try:
                yield process
            finally:
                process.terminate()

    def start_load(self, name: str, workload: str, thread_count: int) -> Any:
        path = self.directory / f"{name}.toml"
        path.write_text(workload)
        flags = ["--cluster", self.cluster_file, "--workload", path, "--report", path.with_suffix(".json")]
        flags += ["--threads", thread_count, "--request-timeout-s", 5]
        return self.start_program(name, self.load_cpus, "bench", *flags)

    def wait_for_report(self, name: str, process: subprocess.Popen[bytes]) -> Report:
        wait_until(process, self.directory / f"{name}.log", lambda: process.poll() == 0)
        return json.loads((self.directory / f"{name}.json").read_text())

    def pin_nodes(self) -> None:
        core_count = self.arguments.cores_per_node
        for index, node in enumerate(json.loads(self.cluster_file.read_text())["nodes"]):
            cpus = ",".join(map(str, self.cpus[index * core_count :][:core_count]))
            subprocess.run(["taskset", "-apc", cpus, str(node["pid"])], check=True, capture_output=True)

    def run_scenario(self, name: str, rate: int) -> str:
        duration_s, core_count = self.arguments.duration_s, self.arguments.cores_per_node
        neighbors = format_workload(NEIGHBORS, 9, 3000, duration_s - WARMUP_S - 1)
        overload = format_workload(SCENARIOS[name], 1, rate, duration_s + RECOVERY_S)
        overload += f"[[phase]]\nstart_s = {duration_s}\nrate_multiplier = 0.1\n"
        flags = ["--data-dir", self.directory / "data", "--base-port", self.arguments.base_port]
        flags += ["--regions", 1, "--fsync-delay-ms", 8, "--set", f"worker_thread_count = {core_count}"]
        flags += ["--set", f"memory_mib = {512 if name == 'cold-reads' else 4096}"]
        with self.start_program("dev", self.cpus[: 3 * core_count], "dev", *flags) as cluster:
            wait_until(cluster, self.directory / "dev.log", self.cluster_file.exists)
            self.pin_nodes()
            steal_s = read_steal_s()
            with self.start_load("alone", neighbors, 1) as process:
                alone = self.wait_for_report("alone", process)
            with self.start_load("overload", overload, max(1, len(self.load_cpus) * 2 // 3)) as load:
                log = self.directory / "overload.log"
                wait_until(load, log, lambda: "measuring" in log.read_text())
                end_s = time.monotonic() + duration_s
                with self.start_load("beside", neighbors, 1) as process:
                    while name == "cold-reads" and time.monotonic() < end_s:
                        evict_tables(self.directory)
                        time.sleep(0.1)
                    beside = self.wait_for_report("beside", process)
                steal_s = read_steal_s() - steal_s
                overloaded = self.wait_for_report("overload", load)
        alone_ms, beside_ms = (report["local_commit_ms"]["p99"] for report in (alone, beside))
        counts = [point["completed_count"] for point in overloaded["timeline"]]
        latencies = overloaded["local_commit_ms" if name == "commits" else "local_read_ms"]
        return (
            f"{name} {rate}/s: others' p99 {alone_ms:.1f} -> {beside_ms:.1f} ms,"
            f" {beside['unknown_count']} refused; thousands per s"
            f" {' '.join(f'{count / 1000:.0f}' for count in counts)};"
            f" answered p99 {latencies.get('answered_p99', latencies['p99']):.0f} ms;"
            f" unknown after {overloaded.get('unknown_delay_ms', {}).get('max', '-')} ms;"
            f" shed {overloaded['shed_count']}; steal {steal_s:.0f} s"
        )


def parse_scenario(text: str) -> tuple[str, int]:
    name, _, rate = text.partition("=")
    if name not in SCENARIOS or not rate.isdecimal():
        raise argparse.ArgumentTypeError(f"got {text!r}, expected NAME=RATE with a name in {list(SCENARIOS)}")
    return name, int(rate)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a release build of kuroshio")
    parser.add_argument("scenarios", nargs="+", type=parse_scenario, help=f"NAME=RATE: {', '.join(SCENARIOS)}")
    parser.add_argument("--cores-per-node", type=int, default=2)
    parser.add_argument("--duration-s", type=int, default=8, help=f"of the overload, after {WARMUP_S} s of it")
    parser.add_argument("--base-port", type=int, default=29000)
    arguments = parser.parse_args()
    if not 0 < 3 * arguments.cores_per_node < len(os.sched_getaffinity(0)):
        parser.error(f"--cores-per-node is {arguments.cores_per_node}, expected under a third of the CPUs")
    if arguments.duration_s <= WARMUP_S + 1:
        parser.error(f"--duration-s is {arguments.duration_s}, expected more than {WARMUP_S + 1}")
    for name, rate in arguments.scenarios:
        with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as directory:
            print(Measurement(arguments, Path(directory)).run_scenario(name, rate), flush=True)


if __name__ == "__main__":
    main()
