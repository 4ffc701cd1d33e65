#!/usr/bin/env python3
"""Runs a sequence of steps on three nodes, and prints each node's peak resident memory (VmHWM) during each step.

A step is KIND:VALUE_BYTES:DATABASE_COUNT, such as `load:1000:300`. Its kinds:
  load     A bulk load through the SDK, and then more cold point reads, scans and writes than the nodes can serve
  http     Bundles of up to 1 MB on many HTTP connections, which ignore credits and refusals
  pause    The same while one node is paused for 8 s, and while it catches up
  restart  The same while one node is killed, replays its log and catches up
  replay   Like restart, but all bundles write the same keys, so the log grows far beyond the memtables
  replace  The same while one node returns with an empty disk
  feed     Those connections read the feeds of all earlier steps from their start. It takes no parameters
  restore  A backup of the first database of the last HTTP step, and three concurrent restores. It takes no parameters
The exit code is 1 if a peak exceeds `memory_mib`.
"""

import argparse
import collections
import contextlib
import functools
import http.client
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from dev_cluster import DevCluster, Json, evict_tables, run_dev_cluster, run_process

MAX_REFUSALS_PER_S = 2000
PAUSE_S = 8
CATCH_UP_TIMEOUT_S = 300
# The size of a row without its value, in the store and in the feed.
ROW_OVERHEAD_BYTES = 100
GAUGE_NAMES = [
    "process_resident_memory",
    "store_memory",
    "history_memory",
    "pipeline_cache",
    "pipeline_in_flight",
    "replica_unapplied",
    "gateway_reserved",
    "node_result",
    "link_queued",
    "log_pending",
]

# Sends a method, a path and a body, and returns the body of the response if its status is 200.
Sender = Callable[[str, str, bytes | None], bytes | None]


@contextlib.contextmanager
def repeat_in_threads(actions: list[Callable[[], object]]) -> Iterator[None]:
    """Repeats each action on its own thread until the context ends. A node may be unreachable."""
    is_started, is_finished = threading.Event(), threading.Event()

    def repeat_action(action: Callable[[], object]) -> None:
        is_started.wait()
        while not is_finished.is_set():
            try:
                action()
            except (OSError, http.client.HTTPException):
                time.sleep(0.1)

    with ThreadPoolExecutor(len(actions)) as executor:
        results = executor.map(repeat_action, actions)
        is_started.set()
        try:
            yield
        finally:
            is_finished.set()
        list(results)


class Measurement:
    def __init__(self, cluster: DevCluster, arguments: argparse.Namespace, processes: contextlib.ExitStack) -> None:
        self.cluster, self.arguments, self.processes = cluster, arguments, processes
        self.numbers = itertools.count()
        self.database_names: list[str] = []
        self.max_peak_mib = 0
        self.transfer_sizes: list[int] = []

    @contextlib.contextmanager
    def measure_peaks(self, label: str) -> Iterator[None]:
        """Prints the peaks during the context, and the gauges of the sample with the most resident memory."""
        samples: list[dict[str, float]] = []
        stall_counts: dict[int, list[float]] = collections.defaultdict(list)

        def take_sample(node: Json) -> None:
            samples.append(metrics := self.cluster.read_metrics(node))
            stall_counts[node["pid"]].append(metrics["replica_stalls_total"])
            time.sleep(0.2)

        for node in self.cluster.nodes:
            Path(f"/proc/{node['pid']}/clear_refs").write_text("5")
        start_s, self.transfer_sizes = time.monotonic(), []
        with repeat_in_threads([functools.partial(take_sample, node) for node in self.cluster.nodes]):
            yield
        statuses = [Path(f"/proc/{node['pid']}/status").read_text() for node in self.cluster.nodes]
        peaks_mib = [int(status.split("VmHWM:")[1].split()[0]) >> 10 for status in statuses]
        self.max_peak_mib = max(self.max_peak_mib, *peaks_mib)
        sample = max(samples, key=lambda sample: sample["process_resident_memory_bytes"])
        gauges = ", ".join(f"{name} {size}" for name in GAUGE_NAMES if (size := int(sample[f"{name}_bytes"]) >> 20))
        stall_count = sum(counts[-1] - counts[0] for counts in stall_counts.values())
        duration_s = time.monotonic() - start_s
        rate = sum(self.transfer_sizes) / 1e6 / duration_s
        print(f"{label}: {peaks_mib} MiB, {duration_s:.0f} s, {rate:.1f} MB/s, {stall_count:.0f} stalls; {gauges}")

    def run_step(self, step: str) -> None:
        kind, *parameters = step.split(":")
        if kind == "load":
            self.run_sdk_load(step, *map(int, parameters))
            return
        with self.measure_peaks(step):
            if kind == "feed":
                self.read_feeds()
            elif kind == "restore":
                self.restore_database()
            else:
                self.run_http_load(kind, *map(int, parameters))

    def run_sdk_load(self, step: str, value_bytes: int, database_count: int) -> None:
        key_count = self.arguments.load_mb * 10**6 // (value_bytes + ROW_OVERHEAD_BYTES) // database_count
        workload_path = self.cluster.directory / "memory.toml"
        workload_path.write_text(f"""
            name = "memory"\nseed = 1\nwarmup_s = 0\nduration_s = {self.arguments.duration_s}
            rate = {min(60_000, 200_000_000 // value_bytes)}
            [[tenant]]
            name = "rows"\nweight = 1\ndatabase_count = {database_count}\ndatabase_zipf = 0.0\nremote_fraction = 0.0
            key_count = {key_count}\nkey_zipf = 0.0\nvalue_bytes = [{value_bytes}, {value_bytes}]
            preload_fraction = 1.0
            transaction = [
              {{ name = "get", weight = 6, read = ["get v0"] }},
              {{ name = "scan", weight = 2, read = ["scan v0 50"] }},
              {{ name = "set", weight = 1, commit = ["set v0"] }},
            ]
        """)
        flags = ["--workload", workload_path, "--request-timeout-s", 5]
        with self.cluster.run_bench(f"bench-{next(self.numbers)}", *flags) as bench:
            with self.measure_peaks(step):
                bench.wait_for_warmup()
                self.transfer_sizes.append(self.arguments.load_mb * 10**6)

            def evict_and_wait() -> None:
                evict_tables(self.cluster.directory)
                time.sleep(1)

            evictions = repeat_in_threads([evict_and_wait])
            with self.measure_peaks(f"{step}, cold reads"), evictions:
                bench.wait_for_report()

    def connect_senders(self) -> list[Sender]:
        def connect_sender(node: Json) -> Sender:
            connection = http.client.HTTPConnection(node["url"].removeprefix("http://"), timeout=15)

            def send_request(method: str, path: str, body: bytes | None) -> bytes | None:
                try:
                    connection.request(method, path, body, {"Authorization": f"Bearer {self.cluster.token}"})
                    response = connection.getresponse()
                    content = response.read()
                except (OSError, http.client.HTTPException):
                    connection.close()
                    raise
                if response.status != 200:
                    assert response.status in (408, 410, 429, 503, 504), f"{path} returned {content!r}"
                    time.sleep(self.arguments.connection_count / MAX_REFUSALS_PER_S)
                    return None
                self.transfer_sizes.append(len(body or content))
                return content

            return send_request

        return [connect_sender(self.cluster.nodes[index % 3]) for index in range(self.arguments.connection_count)]

    def run_http_load(self, kind: str, value_bytes: int, database_count: int) -> None:
        names = self.database_names = [f"http-{next(self.numbers)}" for _ in range(database_count)]
        databases = [{"name": name, "home_region": self.cluster.nodes[0]["region"]} for name in names]
        self.cluster.send_request("POST", "/v1/databases", {"databases": databases})
        suffix = "" if kind == "replay" else "#"
        mutations = [
            {"op": "set", "key": [row, suffix], "value": {"string": os.urandom(value_bytes // 2).hex()}}
            for row in range(min(1000, 1_000_000 // (value_bytes + ROW_OVERHEAD_BYTES)))
        ]
        parts = json.dumps({"request_id": "#", "mutations": mutations}).encode().split(b"#")

        def commit_bundle(sender: Sender) -> None:
            number = next(self.numbers)
            sender("POST", f"/v1/databases/{names[number % database_count]}/commit", str(number).encode().join(parts))

        node = self.cluster.nodes[2]
        with repeat_in_threads([functools.partial(commit_bundle, sender) for sender in self.connect_senders()]):
            time.sleep(self.arguments.duration_s / 3)
            if kind == "pause":
                os.kill(node["pid"], signal.SIGSTOP)
                time.sleep(PAUSE_S)
                os.kill(node["pid"], signal.SIGCONT)
            elif kind != "http":
                self.restart_node(node, erases_disk=kind == "replace")
            time.sleep(self.arguments.duration_s * 2 / 3)
        self.wait_until_ready(node)

    def restart_node(self, node: Json, erases_disk: bool) -> None:
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.5)
        if erases_disk:
            shutil.rmtree(node["data_directory"])
        log_path = self.cluster.directory / f"node-{next(self.numbers)}.log"
        node["pid"] = self.processes.enter_context(run_process(node["command"], log_path)).process.pid

    def wait_until_ready(self, node: Json) -> None:
        """Waits until `node` has as many replicas that have caught up as the first node has."""
        deadline_s = time.monotonic() + CATCH_UP_TIMEOUT_S
        while time.monotonic() < deadline_s:
            with contextlib.suppress(OSError):
                metrics = [self.cluster.read_metrics(node) for node in [node, self.cluster.nodes[0]]]
                if metrics[0]["replica_is_ready"] >= metrics[1]["replica_is_ready"]:
                    return
            time.sleep(0.5)
        sys.exit(f"{node['name']} has not caught up after {CATCH_UP_TIMEOUT_S} s")

    def read_feeds(self) -> None:
        names = [database["name"] for database in self.cluster.send_request("GET", "/v1/databases")["databases"]]
        positions = {sender: (names[index % len(names)], 0) for index, sender in enumerate(self.connect_senders())}

        def read_page(sender: Sender) -> None:
            name, after = positions[sender]
            if page := sender("GET", f"/v1/databases/{name}/changes?after={after}", None):
                next_after = int(re.findall(rb'"next_after": ?(\d+)', page[-100:])[0])
                positions[sender] = (name, next_after if next_after > after else 0)

        with repeat_in_threads([functools.partial(read_page, sender) for sender in positions]):
            time.sleep(self.arguments.duration_s)

    def restore_database(self) -> None:
        def run_command(*arguments: object) -> None:
            command = [self.cluster.program, *arguments, "--cluster", self.cluster.cluster_path]
            subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)

        backup_path = self.cluster.directory / f"backup-{next(self.numbers)}"
        run_command("backup", self.database_names[0], "--to", backup_path)
        names = [f"restored-{next(self.numbers)}" for _ in range(3)]
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda name: run_command("restore", name, "--from", backup_path), names))


def parse_step(text: str) -> str:
    if not re.fullmatch(r"feed|restore|(load|http|pause|restart|replay|replace)(:[1-9]\d*){2}", text):
        raise argparse.ArgumentTypeError(f"the step is {text!r}, expected one like load:1000:300")
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", help="a release build of kuroshio")
    parser.add_argument("steps", nargs="+", type=parse_step)
    parser.add_argument("--memory-mib", type=int, default=512, help="of each node (default: %(default)s)")
    parser.add_argument("--loop-count", type=int, default=1, help="each node's event loops (default: %(default)s)")
    parser.add_argument("--shards-per-node", type=int, default=1, help="(default: %(default)s)")
    parser.add_argument("--connection-count", type=int, default=192, help="to all nodes (default: %(default)s)")
    parser.add_argument("--load-mb", type=int, default=1000, help="the rows of a `load` step (default: %(default)s)")
    parser.add_argument("--duration-s", type=int, default=10, help="of each timed load (default: %(default)s)")
    parser.add_argument("--base-port", type=int, default=28000, help="the first port (default: %(default)s)")
    arguments = parser.parse_args()
    flags = ["--base-port", arguments.base_port, "--regions", 1, "--shards-per-node", arguments.shards_per_node]
    flags += ["--set", f"memory_mib = {arguments.memory_mib}", "--set", f"worker_thread_count = {arguments.loop_count}"]
    with run_dev_cluster(arguments.program, *flags) as cluster, contextlib.ExitStack() as processes:
        measurement = Measurement(cluster, arguments, processes)
        for step in arguments.steps:
            measurement.run_step(step)
    if measurement.max_peak_mib > arguments.memory_mib:
        sys.exit(f"the peak is {measurement.max_peak_mib} MiB, expected at most {arguments.memory_mib}")


if __name__ == "__main__":
    main()
