"""Shared by the measurement scripts: a temporary `kuroshio dev` cluster, CPU pinning, and CPU time readings."""

import collections
import contextlib
import functools
import json
import os
import select
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

CLOCK_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]

Json = dict[str, Any]


def get_available_cpus() -> list[int]:
    return sorted(os.sched_getaffinity(0))


def read_machine_cpu_s() -> dict[str, float]:
    """Returns the seconds that all CPUs together have spent in each of `CPU_STATES`."""
    fields = Path("/proc/stat").read_text().split()[1:]
    return {state: int(ticks) / CLOCK_TICKS_PER_S for state, ticks in zip(CPU_STATES, fields)}


def read_steal_s() -> float:
    return read_machine_cpu_s()["steal"]


def read_process_cpu_s(pid: int) -> float:
    """Returns the user and system time of process `pid`."""
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13])) / CLOCK_TICKS_PER_S


def pin_process(pid: int, cpus: Sequence[int]) -> None:
    """Pins every thread. Later threads inherit `cpus`."""
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cpus)


def evict_tables(directory: Path) -> None:
    """Removes the nodes' tables from the page cache."""
    for path in [*directory.rglob("*.sst"), *directory.rglob("*.blob")]:
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@functools.cache
def get_opener(authority_pem: str | None) -> urllib.request.OpenerDirector:
    """Returns an opener that uses no proxy, and trusts `authority_pem` or else the system's authorities."""
    https_handler = urllib.request.HTTPSHandler(context=ssl.create_default_context(cadata=authority_pem))
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), https_handler)


def send_request(
    url: str,
    token: str,
    body: object = None,
    method: str | None = None,
    timeout_s: float = 15,
    authority_pem: str | None = None,
) -> str:
    """Sends `body` as JSON and returns the text of the response. Raises `OSError` unless the status is 2xx."""
    data = None if body is None else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = urllib.request.Request(url, data, headers, method=method)
    try:
        with get_opener(authority_pem).open(request, timeout=timeout_s) as response:
            return response.read().decode()
    except urllib.error.HTTPError as error:
        raise OSError(f"{url} returned status {error.code}: {error.read().decode()}") from None


def parse_metrics(text: str) -> dict[str, dict[str, float]]:
    """Returns the samples of each metric, without the `kuroshio_` prefix, by their labels. A missing metric has none."""
    metrics: dict[str, dict[str, float]] = collections.defaultdict(dict)
    for line in text.splitlines():
        if not line.startswith("#"):
            series, value = line.removeprefix("kuroshio_").rsplit(maxsplit=1)
            name, _, labels = series.partition("{")
            metrics[name][labels] = float(value)
    return metrics


def read_metrics(node_url: str, token: str) -> dict[str, float]:
    """Returns the sum of the samples of each metric. A missing metric is 0."""
    metrics = parse_metrics(send_request(f"{node_url}/metrics", token))
    return collections.defaultdict(float, {name: sum(samples.values()) for name, samples in metrics.items()})


@dataclass(frozen=True)
class LoggedProcess:
    process: subprocess.Popen[bytes]
    log_path: Path

    def wait_until(self, is_done: Callable[[], bool]) -> None:
        """Exits the script with the end of the log if the process ends first."""
        while not is_done():
            if (exit_code := self.process.poll()) is not None and not is_done():
                sys.exit(f"{self.log_path.stem} ended with exit code {exit_code}:\n{self.log_path.read_text()[-1000:]}")
            time.sleep(0.05)

    def wait_for_success(self) -> None:
        self.wait_until(lambda: self.process.poll() == 0)

    def wait_for_time(self, monotonic_time_s: float) -> None:
        self.wait_until(lambda: time.monotonic() >= monotonic_time_s)


class Bench(LoggedProcess):
    """A running `kuroshio bench`."""

    def wait_for_warmup(self) -> None:
        self.wait_until(lambda: "measuring" in self.log_path.read_text())

    def wait_for_report(self, allows_violations: bool = False) -> Json:
        report_path = self.log_path.with_suffix(".json")
        exit_code = self.process.wait()
        self.wait_until(lambda: (exit_code == 0 or allows_violations) and report_path.exists())
        return json.loads(report_path.read_text())


@contextlib.contextmanager
def run_process(command: Sequence[object], log_path: Path, cpus: Sequence[int] = ()) -> Iterator[LoggedProcess]:
    """Runs `command` until the context ends, on `cpus` if there are any."""
    prefix = ["taskset", "-c", ",".join(map(str, cpus))] if cpus else []
    with log_path.open("wb") as log, subprocess.Popen([*prefix, *map(str, command)], stdout=log, stderr=log) as process:
        try:
            yield LoggedProcess(process, log_path)
        finally:
            process.terminate()


class DevCluster:
    """A running `kuroshio dev`. `directory` holds its data and the logs and reports of all processes."""

    def __init__(self, program: str, directory: Path, cluster_path: Path) -> None:
        description = json.loads(cluster_path.read_text())
        self.program, self.directory, self.cluster_path = program, directory, cluster_path
        self.nodes: list[Json] = description["nodes"]
        self.pids: list[int] = [node["pid"] for node in self.nodes]
        self.token: str = description["admin_token"]
        self.load_cpus: list[int] = []
        self.restarted_processes = contextlib.ExitStack()

    def pin_nodes(self, cores_per_node: int) -> None:
        """Gives each node its own cores, and the remaining ones to later calls of `run_bench`."""
        cpus = get_available_cpus()
        node_core_count = len(self.pids) * cores_per_node
        if len(cpus) <= node_core_count:
            sys.exit(f"{len(cpus)} cores are available, expected more than the nodes' {node_core_count}")
        for index, pid in enumerate(self.pids):
            pin_process(pid, cpus[index * cores_per_node :][:cores_per_node])
        self.load_cpus = cpus[node_core_count:]

    def restart_node(self, node: Json) -> None:
        """Stops `node` gracefully, starts it on the same CPUs, and waits until the cluster is healthy."""
        cpus = sorted(os.sched_getaffinity(node["pid"]))
        with open(os.pidfd_open(node["pid"])) as exit_notification:
            os.kill(node["pid"], signal.SIGTERM)
            select.select([exit_notification], [], [])
        log_path = self.cluster_path.parent / "nodes" / node["name"] / f"node-after-{node['pid']}.log"
        node["pid"] = self.restarted_processes.enter_context(run_process(node["command"], log_path, cpus)).process.pid
        self.pids[self.nodes.index(node)] = node["pid"]
        subprocess.check_output([self.program, "status", "--cluster", self.cluster_path, "--wait-s=60"])

    def send_request(self, method: str, path: str, body: object = None) -> Json:
        """Sends a request to the first node."""
        return json.loads(send_request(self.nodes[0]["url"] + path, self.token, body, method))

    def read_metrics(self, node: Json) -> dict[str, float]:
        return read_metrics(node["url"], self.token)

    @contextlib.contextmanager
    def run_bench(self, name: str, *flags: object) -> Iterator[Bench]:
        log_path = self.directory / f"{name}.log"
        command = [self.program, "bench", "--cluster", self.cluster_path, "--report", log_path.with_suffix(".json")]
        with run_process([*command, *flags], log_path, self.load_cpus) as bench:
            yield Bench(bench.process, log_path)


@contextlib.contextmanager
def run_dev_cluster(program: str, *flags: object, cpus: Sequence[int] = ()) -> Iterator[DevCluster]:
    """Runs `program dev` with `flags` in a temporary directory on disk, until the context ends."""
    with tempfile.TemporaryDirectory(prefix="kuroshio.", dir=os.environ.get("TMPDIR", "/var/tmp")) as name:
        directory = Path(name)
        cluster_path = directory / "data/cluster.json"
        command = [program, "dev", "--data-dir", cluster_path.parent, *flags]
        with run_process(command, directory / "dev.log", cpus) as dev:
            dev.wait_until(cluster_path.exists)
            cluster = DevCluster(program, directory, cluster_path)
            with cluster.restarted_processes:
                yield cluster
