"""Runs one node, with a relay of the floor, and records its counters and those of its cores."""

import collections
import contextlib
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from dev_cluster import CLOCK_TICKS_PER_S, CPU_STATES, Json, parse_metrics

from .cluster import Cluster
from .floor import Relay

# The fields of a sample that are not counters.
GAUGES = ["stored_bytes", "disk_free_bytes", "disk_total_bytes", "degraded_shards", "store_is_write_stalled"]
COUNTER_METRICS = [
    "log_sync_seconds_total",
    "log_syncs_total",
    "log_written_bytes_total",
    "pipeline_committed_entries_total",
    "pipeline_durable_bundles_total",
    "pipeline_fetched_keys_total",
    "pipeline_replication_seconds_total",
    "replica_leaderships_total",
    "replica_received_snapshot_bytes_total",
    "router_relayed_requests_total",
    "router_submitted_requests_total",
]
# By the start of their names. The node's other threads run jobs: evaluation, apply and reads.
THREAD_GROUPS = {"log-writer": "log_s", "rocksdb": "store_s", "history": "store_s"}
# A single event loop is the main thread. Several have this name, as job threads do, and start before those.
RUNTIME_THREAD_NAME = "tokio-rt-worker"
REPLICA_COUNT = 3
SECTOR_BYTES = 512


def read_stat(path: Path) -> tuple[str, float, float]:
    """Returns the name, the user time and the kernel time of a process or thread."""
    name, _, text = path.read_text().partition("(")[2].rpartition(")")
    user_ticks, kernel_ticks = map(int, text.split()[11:13])
    return name, user_ticks / CLOCK_TICKS_PER_S, kernel_ticks / CLOCK_TICKS_PER_S


def read_process_counters(pid: int, loop_count: int) -> dict[str, float]:
    directory = Path(f"/proc/{pid}")
    counters: dict[str, float] = collections.defaultdict(float)
    _, counters["node_user_s"], counters["node_kernel_s"] = read_stat(directory / "stat")
    has_single_loop = loop_count == 1
    # The kernel lists threads in the order of their creation.
    for thread_directory in (directory / "task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name, user_s, kernel_s = read_stat(thread_directory / "stat")
            if loop_count > 0 and (has_single_loop or name == RUNTIME_THREAD_NAME):
                loop_count -= 1
                counters["loop_s"] += user_s + kernel_s
                counters["loop_kernel_s"] += kernel_s
                counters["loop_wait_s"] += int((thread_directory / "schedstat").read_text().split()[1]) / 1e9
            for prefix, group in THREAD_GROUPS.items():
                counters[group] += (user_s + kernel_s) * name.startswith(prefix)
    return counters


def read_device_counters(device: str) -> dict[str, float]:
    """Returns nothing for a file system without a block device. A process's own counters would count whole folios."""
    with contextlib.suppress(FileNotFoundError):
        fields = list(map(int, Path(f"/sys/dev/block/{device}/stat").read_text().split()))
        return {
            "read_bytes": fields[2] * SECTOR_BYTES,
            "write_bytes": fields[6] * SECTOR_BYTES,
            "disk_busy_s": fields[9] / 1000,
        }
    return {}


def read_machine_counters(cpus: set[int]) -> dict[str, float]:
    """Returns the time of `cpus` in each state, and the packets that the machine has sent."""
    counters: dict[str, float] = collections.defaultdict(float)
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name.startswith("cpu") and name != "cpu" and int(name.removeprefix("cpu")) in cpus:
            for state, tick_count in zip(CPU_STATES, ticks):
                counters[f"cpu_{state}_s"] += int(tick_count) / CLOCK_TICKS_PER_S
    interfaces = Path("/proc/net/dev").read_text().splitlines()[2:]
    counters["sent_packets"] = sum(int(line.partition(":")[2].split()[9]) for line in interfaces)
    return counters


def read_node_metrics(cluster: Cluster, node_index: int) -> dict[str, float]:
    metrics = parse_metrics(cluster.send_request(node_index, "/metrics"))
    led_shards = [labels for labels, is_leader in metrics["replica_is_leader"].items() if is_leader]
    sums = {name: sum(metrics[name].values()) for name in COUNTER_METRICS + GAUGES}
    sums["stored_bytes"] = sum(metrics["store_file_bytes"].values())
    sums["degraded_shards"] = sum(
        metrics["replica_voters"].get(shard, 0) < REPLICA_COUNT
        or metrics["replica_unhealthy_members"].get(shard, 0) > 0
        for shard in led_shards
    )
    return sums


def read_sample(cluster: Cluster, node_index: int, pid: int, loop_count: int, device: str) -> Json:
    metrics: dict[str, float] = {}
    # A node that is starting, paused or overloaded does not answer, which is when its CPU time matters most.
    with contextlib.suppress(OSError):
        metrics = read_node_metrics(cluster, node_index)
    cpus = os.sched_getaffinity(pid)
    numbers = (
        read_process_counters(pid, loop_count) | read_machine_counters(cpus) | read_device_counters(device) | metrics
    )
    host, _ = cluster.get_address(node_index)
    identity = {
        "pid": pid,
        "host": host,
        "cpus": ",".join(map(str, sorted(cpus))),
        "device": device,
        "loop_count": loop_count,
    }
    return {"time_s": round(time.time(), 2), **identity, **{name: round(value, 2) for name, value in numbers.items()}}


def run_node(
    program: str, cluster: Cluster, node_index: int, data_directory: Path, output_directory: Path, interval_s: float
) -> int:
    """Returns the exit code of the node. SIGTERM stops it gracefully."""
    name = cluster.nodes[node_index]["name"]
    node_directory = data_directory / name
    if not node_directory.exists():
        shutil.copytree(cluster.directory / "nodes" / name, node_directory)
    loop_count = cluster.read_config(node_index)["worker_thread_count"]
    device_number = node_directory.stat().st_dev
    device = f"{os.major(device_number)}:{os.minor(device_number)}"
    # In a thread, the relay would wait for the interpreter's lock during each sample.
    relay = Relay(cluster, node_index, data_directory / f"{name}.floor")
    multiprocessing.get_context("fork").Process(target=relay.serve_forever, daemon=True).start()
    output_directory.mkdir(parents=True, exist_ok=True)
    with (
        (output_directory / f"{name}.log").open("a") as log,
        (output_directory / f"{name}.jsonl").open("a") as samples,
        subprocess.Popen(
            [program, "node", "--config", node_directory / "node.toml"], stdout=log, stderr=log
        ) as process,
    ):
        signal.signal(signal.SIGTERM, lambda *_: process.terminate())
        (output_directory / f"{name}.pid").write_text(f"{process.pid}\n")
        while process.poll() is None:
            with contextlib.suppress(OSError):
                sample = read_sample(cluster, node_index, process.pid, loop_count, device)
                print(json.dumps(sample, separators=(",", ":")), file=samples, flush=True)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(interval_s)
    return process.returncode
