"""Records where the nodes' time goes during a benchmark, for `measure-pinned.py --time-use`. It needs `perf` and root."""

import collections
import contextlib
import re
import statistics
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from dev_cluster import Bench, DevCluster, Json, read_machine_cpu_s, read_process_cpu_s

# The benchmark logs each name when that phase begins.
PHASES = ["creating databases", "preloading", "warming up", "verifying"]
# A stack has the first category that one of its kernel frames matches.
KERNEL_CATEGORIES = {
    "network": re.compile(r"(tcp|udp|inet|sock)_\w*(send|recv|read|write)|net_rx_action"),
    "files": re.compile(r"ext4_|xfs_|filemap_|vfs_fsync|blk_"),
    "wake-ups": re.compile(r"epoll|futex|schedule|eventfd|timerfd|nanosleep"),
    "other kernel": re.compile(r"^\s*ffff", re.MULTILINE),
}
# A node has finished a phase when it has applied this share of the entries that it applies in it.
FINISHED_SHARE = 0.99


@dataclass(frozen=True)
class Sample:
    time_s: float
    phase: str
    # By node.
    metrics: list[dict[str, float]]


@dataclass(frozen=True)
class SchedulerReading:
    time_s: float
    machine_cpu_s: dict[str, float]
    node_cpu_s: list[float]
    # The time for which threads of the nodes were runnable without a core.
    run_queue_s: float


def read_scheduler(pids: list[int]) -> SchedulerReading:
    run_queue_ns = 0
    for path in (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            run_queue_ns += int(path.read_text().split()[1])
    node_cpu_s = [read_process_cpu_s(pid) for pid in pids]
    return SchedulerReading(time.monotonic(), read_machine_cpu_s(), node_cpu_s, run_queue_ns / 1e9)


def format_shares(values: dict[str, float]) -> str:
    total = sum(values.values())
    return ", ".join(f"{name} {100 * value / total:.1f}%" for name, value in values.items() if value)


def get_quantile(values: list[float], quantile: float) -> float:
    return sorted(values)[round(quantile * (len(values) - 1))]


class TimeUseRecorder:
    """Samples the metrics of all nodes every second, until the benchmark ends."""

    def __init__(self, cluster: DevCluster, bench: Bench) -> None:
        self.cluster, self.bench, self.profile_path = cluster, bench, cluster.directory / "perf.data"
        self.samples: list[Sample] = []
        self.readings: list[SchedulerReading] = []
        self.thread = threading.Thread(target=self.record_samples, daemon=True)
        self.thread.start()

    def record_samples(self) -> None:
        while self.bench.process.poll() is None:
            log_text, time_s = self.bench.log_path.read_text(), time.monotonic()
            phase = next((phase for phase in reversed(PHASES) if phase in log_text), PHASES[0])
            with contextlib.suppress(OSError):
                self.samples.append(Sample(time_s, phase, list(map(self.cluster.read_metrics, self.cluster.nodes))))
            time.sleep(max(0, time_s + 1 - time.monotonic()))

    def record_profile(self, duration_s: int) -> None:
        """Blocks for `duration_s`."""
        self.readings.append(read_scheduler(self.cluster.pids))
        command = ["perf", "record", "-q", "-a", "-g", "-F", "19", "-o", self.profile_path, "sleep", str(duration_s)]
        subprocess.run(command, check=True)
        self.readings.append(read_scheduler(self.cluster.pids))

    def count_stacks(self) -> dict[str, float]:
        command = ["perf", "script", "-i", self.profile_path, "-F", "ip,sym", "--pid"]
        text = subprocess.check_output([*command, ",".join(map(str, self.cluster.pids))], text=True, errors="replace")
        counts: dict[str, float] = collections.defaultdict(float, user=0)
        for stack in filter(str.strip, text.split("\n\n")):
            frames = "\n".join(line for line in stack.splitlines() if line.lstrip().startswith("ffff"))
            counts[next((name for name, pattern in KERNEL_CATEGORIES.items() if pattern.search(frames)), "user")] += 1
        return counts

    def print_phase(self, phase: str) -> None:
        indexes = [index for index, sample in enumerate(self.samples) if sample.phase == phase]
        samples = self.samples[max(0, indexes[0] - 1) : indexes[-1] + 2] if indexes else []
        if len(samples) < 2:
            return
        ends: list[tuple[float, float, str]] = []
        for index, node in enumerate(self.cluster.nodes):
            counts = [sample.metrics[index]["replica_applied_index"] for sample in samples]
            threshold = counts[0] + FINISHED_SHARE * (counts[-1] - counts[0])
            end = next(sample for sample, count in zip(samples, counts) if count >= min(threshold, counts[-1]))
            ends.append((end.time_s - samples[0].time_s, counts[-1] - counts[0], node["name"]))
        times_s, (_, entry_count, name) = [end[0] for end in ends], max(ends)
        print(
            f"{phase}: {samples[-1].time_s - samples[0].time_s:.0f} s; 50%/90%/100% of the nodes after "
            + "/".join(f"{get_quantile(times_s, quantile):.0f}" for quantile in [0.5, 0.9, 1])
            + f" s; the last is {name} with {entry_count:.0f} entries "
            f"(median {statistics.median(end[1] for end in ends):.0f})"
        )

    def print_summary(self, report: Json) -> None:
        self.thread.join()
        for phase in PHASES[:-1]:
            self.print_phase(phase)
        before, after = self.readings
        duration_s = after.time_s - before.time_s
        states = {state: value - before.machine_cpu_s[state] for state, value in after.machine_cpu_s.items()}
        cores = [(end - start) / duration_s for start, end in zip(before.node_cpu_s, after.node_cpu_s)]
        print(f"machine: {format_shares(states)}; client CPU {report['client_cpu_us_per_transaction']:.0f} µs")
        print(
            f"nodes: {sum(cores):.1f} cores; median {statistics.median(cores):.2f}, maximum {max(cores):.2f}; "
            f"{(after.run_queue_s - before.run_queue_s) / duration_s:.1f} threads wait for a core"
        )
        print(f"node CPU: {format_shares(self.count_stacks())}")
        first, last = (min(self.samples, key=lambda sample: abs(sample.time_s - end.time_s)) for end in self.readings)

        def sum_increases(name: str) -> float:
            return sum(end[name] - start[name] for start, end in zip(first.metrics, last.metrics))

        sync_s, entry_count = sum_increases("log_sync_seconds_total"), sum_increases("pipeline_committed_entries_total")
        print(
            f"log: {sync_s / len(cores) / (last.time_s - first.time_s):.1f} syncs in flight per node, "
            f"{1000 * sync_s / sum_increases('log_syncs_total'):.1f} ms per sync; "
            f"{1000 * sum_increases('pipeline_replication_seconds_total') / entry_count:.1f} ms to a quorum; "
            f"{sum_increases('pipeline_durable_bundles_total') / entry_count:.1f} bundles per entry"
        )
        print(
            f"refusals: pipeline {sum_increases('pipeline_refusals_total'):.0f}, "
            f"shed {sum_increases('replica_shed_requests_total'):.0f}; "
            f"{sum_increases('replica_leaderships_total'):.0f} new leaders"
        )
        tenants = report["tenants"].items()
        p99s = (f"{name} {tenant['remote_commit_excess_ms']['p99']:.0f}" for name, tenant in tenants)
        print(f"commit p99 by tenant: {', '.join(p99s)}")
