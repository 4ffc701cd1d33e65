"""Prints where the time of a run went, as Markdown, from the benchmark's report and the samples of the nodes and the floor."""

import itertools
import statistics
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from dev_cluster import CPU_STATES, Json

from .samples import Interval, NodeSamples

# The benchmark's latency of a request without an answer.
UNANSWERED_MS = 1e9
# A node has finished a stage when it has logged this share of the bytes that it logs in it.
FINISHED_SHARE = 0.99
# An estimate of the least CPU time to store sorted rows: one copy each to the socket, the log and a table, with TLS.
MIN_CORE_S_PER_STORED_GB = 5
REPLICA_COUNT = 3
LISTED_NODE_COUNT = 5
# A gauge keeps its value for at most this long without a new sample.
MAX_SAMPLE_AGE_S = 30
WORK_SECTION = "Per transaction, or per kB of a stage"

# The cells of one column, by section and row.
Column = dict[tuple[str, str], str]


def format_number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 10 or value == int(value) else f"{round(value, 2):.2g}"


def format_latency(latency_ms: float) -> str:
    return "unanswered" if latency_ms >= UNANSWERED_MS else format_number(latency_ms)


def format_latencies(percentiles: Json) -> str:
    return "; ".join(format_latency(percentiles[name]) for name in ["p50", "p99"]) if percentiles["count"] else ""


def format_ratio(dividend: float, divisor: float) -> str:
    return format_number(dividend / divisor) if divisor else ""


def format_trace(parts_ms: dict[str, float]) -> str:
    """Lists the parts that have at least 5% of the total."""
    names = (name for name in parts_ms if name != "total" and parts_ms[name] >= 0.05 * parts_ms["total"])
    parts = (f"{name} {format_number(parts_ms[name])}" for name in sorted(names, key=lambda name: -parts_ms[name]))
    return f"{format_number(parts_ms['total'])}: {', '.join(parts)}"


def get_quantile(values: Sequence[float], quantile: float) -> float:
    return sorted(values)[round(quantile * (len(values) - 1))]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(str(cell).replace("|", "\\|") for cell in row), "|")
    print()


@dataclass(frozen=True)
class Summary:
    report: Json
    nodes: list[NodeSamples]
    probes: list[Json]

    def sum_increases(self, counter: str, interval: Interval) -> float:
        return sum(node.get_increase(counter, interval) for node in self.nodes)

    def list_distinct_nodes(self, resource: str) -> list[NodeSamples]:
        """Returns the longest-lived one of each group of nodes that share the field `resource` on one host."""
        nodes = sorted(self.nodes, key=lambda node: node.samples[-1]["time_s"])
        return list({(node.samples[-1]["host"], node.samples[-1][resource]): node for node in nodes}.values())

    def sum_shared_increases(self, counter: str, resource: str, interval: Interval) -> float:
        return sum(node.get_increase(counter, interval) for node in self.list_distinct_nodes(resource))

    def sum_cpu_states(self, interval: Interval) -> dict[str, float]:
        """Returns the time of the nodes' cores in each state."""
        return {state: self.sum_shared_increases(f"cpu_{state}_s", "cpus", interval) for state in CPU_STATES}

    def get_phase_interval(self, phase: Json) -> Interval:
        start_s = self.report["start_time_ms"] / 1000 + phase["start_s"]
        return Interval(start_s, start_s + phase["duration_s"])

    def describe_machines(self, interval: Interval) -> Column:
        states = self.sum_cpu_states(interval)
        total_s = sum(states.values())
        user_s, kernel_s, loop_s, loop_kernel_s, log_s, store_s, sync_s, sync_count, entry_count = (
            self.sum_increases(counter, interval)
            for counter in [
                *["node_user_s", "node_kernel_s", "loop_s", "loop_kernel_s", "log_s", "store_s"],
                *["log_sync_seconds_total", "log_syncs_total", "pipeline_committed_entries_total"],
            ]
        )

        def format_shares(*times_s: float) -> str:
            return "; ".join(f"{100 * max(0, time_s) / total_s:.0f}" for time_s in times_s) if total_s else ""

        other_s = total_s - states["idle"] - states["iowait"] - states["steal"] - user_s - kernel_s
        cores = {
            "The nodes, computing": format_shares(user_s),
            "Their event loops in the kernel: sending and wake-ups": format_shares(loop_kernel_s),
            "Their other threads in the kernel: files": format_shares(kernel_s - loop_kernel_s),
            "Interrupts and other processes": format_shares(other_s),
            "Withheld by the host": format_shares(states["steal"]),
            "Idle with disk I/O; otherwise": format_shares(states["iowait"], states["idle"]),
            "Of the nodes: event loops; jobs; log; compaction and history": format_shares(
                loop_s, user_s + kernel_s - loop_s - log_s - store_s, log_s, store_s
            ),
        }
        loop_waits = [100 * node.get_rate("loop_wait_s", interval) / node.loop_count for node in self.nodes]
        stalls = [value for node in self.nodes for value in node.list_values("store_is_write_stalled", interval)]
        replication_s = self.sum_increases("pipeline_replication_seconds_total", interval)
        waits = {
            "A loop is runnable without a core, % of the time: median; worst node": (
                f"{statistics.median(loop_waits):.0f}; {max(loop_waits):.0f}"
            ),
            "The busiest disk has a request, % of the time": f"{100 * max(node.get_rate('disk_busy_s', interval) for node in self.nodes):.0f}",
            "One log sync, ms": format_ratio(1000 * sync_s, sync_count),
            "From an entry to its quorum, ms": format_ratio(1000 * replication_s, entry_count),
            "Writes wait for compaction, % of the time": format_ratio(100 * sum(stalls), len(stalls)),
            "Leader changes": format_number(round(self.sum_increases("replica_leaderships_total", interval))),
        }
        sections = {"The nodes' cores, % (a stage: up to its 90%)": cores, "Waits": waits}
        return {(section, row): cell for section, rows in sections.items() for row, cell in rows.items()}

    def describe_work(self, interval: Interval, count: float) -> dict[str, str]:
        """Returns the costs of `count` transactions, or kB of a preload."""
        cpu_s = self.sum_increases("node_user_s", interval) + self.sum_increases("node_kernel_s", interval)
        read_bytes, write_bytes = (
            self.sum_shared_increases(counter, "device", interval) for counter in ["read_bytes", "write_bytes"]
        )
        packet_count = self.sum_shared_increases("sent_packets", "host", interval)
        return {
            "CPU of the nodes, µs": format_ratio(1e6 * cpu_s, count),
            "kB read from disk; written": "; ".join(
                format_ratio(size_bytes / 1000, count) for size_bytes in [read_bytes, write_bytes]
            ),
            "Packets": format_ratio(packet_count, count),
        }

    def describe_disks(self, interval: Interval) -> Column:
        def list_last_values(gauge: str) -> list[float]:
            last_interval = Interval(interval.end_s - MAX_SAMPLE_AGE_S, interval.end_s)
            return [values[-1] for node in self.nodes if (values := node.list_values(gauge, last_interval))]

        sizes = zip(list_last_values("disk_free_bytes"), list_last_values("disk_total_bytes"))
        percents = [100 * (1 - free_bytes / total_bytes) for free_bytes, total_bytes in sizes if total_bytes]
        if not percents:
            return {}
        stored_gb = statistics.mean(list_last_values("stored_bytes")) / 1e9
        cell = f"{stored_gb:.1f}; {statistics.mean(percents):.0f}; {max(percents):.0f}"
        return {("At the end", "GB of tables per node; % of the mean disk; of the fullest"): cell}

    def describe_node(self, node: NodeSamples, counter: str, interval: Interval) -> str:
        """Returns what distinguishes `node`: more work, as `counter` measures it, or less CPU time."""
        median = statistics.median(other.get_increase(counter, interval) for other in self.nodes)
        cores = node.get_rate("node_user_s", interval) + node.get_rate("node_kernel_s", interval)
        wait_percent = 100 * node.get_rate("loop_wait_s", interval) / node.loop_count
        work = format_ratio(node.get_increase(counter, interval), median) or "∞"
        return f"{node.name}: {work} times the median's work, {cores:.2f} cores, {wait_percent:.0f}% waiting for one"

    def describe_stage(self, stage: Json) -> Column:
        interval = Interval(stage["start_time_ms"] / 1000, stage["end_time_ms"] / 1000)
        counter = "log_written_bytes_total"
        ends_s = {node: node.find_completion_time_s(counter, interval, FINISHED_SHARE) for node in self.nodes}
        times_s = [get_quantile(list(ends_s.values()), quantile) - interval.start_s for quantile in [0.5, 0.9, 1]]
        result = {
            "Duration, s": format_number(interval.duration_s),
            "Half, 90% and all of the nodes finished after, s": ", ".join(f"{time_s:.0f}" for time_s in times_s),
            "The last node": self.describe_node(max(ends_s, key=ends_s.__getitem__), counter, interval),
        }
        work = {}
        if size_bytes := stage["written_bytes"]:
            core_count = sum(self.sum_cpu_states(interval).values()) / interval.duration_s
            min_core_s = size_bytes / 1e9 * REPLICA_COUNT * MIN_CORE_S_PER_STORED_GB
            result["Duration, s"] += f" (limit {format_ratio(min_core_s, core_count)})"
            result["Completed per s, of offered"] = f"{format_number(size_bytes / 1e6 / interval.duration_s)} MB"
            work = self.describe_work(interval, size_bytes / 1000)
        return {
            **{("Result", row): cell for row, cell in result.items()},
            **self.describe_machines(Interval(interval.start_s, interval.start_s + max(times_s[1], 0.1))),
            **{(WORK_SECTION, row): cell for row, cell in work.items()},
            **self.describe_disks(interval),
        }

    def describe_floor(self, interval: Interval) -> str:
        probes = [probe["excess_ms"] for probe in self.probes if interval.start_s <= probe["time_s"] < interval.end_s]
        latencies_ms = [latency_ms for latency_ms in probes if latency_ms is not None]
        if not latencies_ms:
            return ""
        p50, p99 = (format_number(get_quantile(latencies_ms, quantile)) for quantile in [0.5, 0.99])
        return f"{p50}; {p99} ({len(latencies_ms):,} of {len(probes):,} probes)"

    def describe_phase(self, phase: Json) -> Column:
        interval = self.get_phase_interval(phase)
        result = {"Duration, s": format_number(interval.duration_s)}
        cells = [row for row in phase["rows"] if row["tenant"] is not None and row["home_region"] is not None]
        completed_count = 0.0
        for total in (row for row in phase["rows"] if row["tenant"] is None and row["home_region"] is None):
            completed_count = total["completed_per_s"] * interval.duration_s
            slowest = max(cells, key=lambda row: (row["commit_excess_ms"]["p99"], sum(row["unknown_counts"].values())))
            causes = ", ".join(f"{count:,} `{cause}`" for cause, count in total["unknown_counts"].items())
            busiest_node = max(self.nodes, key=lambda node: node.get_increase("loop_s", interval))
            result |= {
                "Completed per s, of offered": f"{total['completed_per_s']:,.0f} of {total['offered_per_s']:,.0f}",
                "Unanswered": causes or "0",
                "Commit: median; p99": format_latencies(total["commit_excess_ms"]),
                "The floor: median; p99": self.describe_floor(interval),
                "Read: median; p99": format_latencies(total["read_excess_ms"]),
                "The slowest tenant and home, and its commit p99": (
                    f"{slowest['tenant']}, {slowest['home_region']}: {format_latency(slowest['commit_excess_ms']['p99'])}"
                ),
                "The busiest event loop": self.describe_node(busiest_node, "loop_s", interval),
            }
        if traces := phase.get("traces"):
            result["The typical traced commit"] = format_trace(traces["typical_ms"])
            result["The slowest 1% of them"] = f"{format_trace(traces['slowest_ms'])} (of {traces['count']:,})"
        work = self.describe_work(interval, completed_count)
        fetched_count = self.sum_increases("pipeline_fetched_keys_total", interval)
        work["Keys fetched from the store"] = format_ratio(fetched_count, completed_count)
        return {
            **{("Result", row): cell for row, cell in result.items()},
            **self.describe_machines(interval),
            **{(WORK_SECTION, row): cell for row, cell in work.items()},
            **self.describe_disks(interval),
        }

    def print_time_use(self) -> None:
        stages = sorted(self.report["stages"].items(), key=lambda stage: stage[1]["start_time_ms"])
        columns = {
            name.capitalize(): self.describe_stage(stage)
            for name, stage in stages
            if stage["end_time_ms"] > stage["start_time_ms"]
        }
        phase_columns = {f"From {phase['start_s']:g} s": self.describe_phase(phase) for phase in self.report["phases"]}
        columns |= phase_columns
        keys = list(dict.fromkeys(itertools.chain(*phase_columns.values(), *columns.values())))
        rows = []
        for section in dict.fromkeys(section for section, _ in keys):
            rows.append([f"**{section}**", *[""] * len(columns)])
            rows += [[key[1], *(cells.get(key, "") for cells in columns.values())] for key in keys if key[0] == section]
        print_table(["", *columns], rows)

    def print_tenants(self) -> None:
        """Prints the commit p99 of each tenant and phase, with the share of the offered transactions if it is not all."""

        def describe_tenant(name: str, phase: Json) -> str:
            for row in phase["rows"]:
                if (row["tenant"], row["home_region"]) == (name, None) and row["offered_per_s"]:
                    percent = 100 * row["completed_per_s"] / row["offered_per_s"]
                    unknown_count = sum(row["unknown_counts"].values())
                    suffix = f" ({unknown_count:,} unanswered, {percent:.0f}% completed)" if unknown_count else ""
                    return format_latency(row["commit_excess_ms"]["p99"]) + suffix
            return ""

        phases = self.report["phases"]
        rows = [[name, *(describe_tenant(name, phase) for phase in phases)] for name in self.report["tenants"]]
        print_table(["Commit p99", *(f"From {phase['start_s']:g} s" for phase in phases)], rows)

    def print_repairs(self) -> None:
        """Prints each interval in which a shard's leader had fewer than three healthy replicas."""
        start_s = self.report["start_time_ms"] / 1000

        def count_degraded_shards(second: int) -> float:
            interval = Interval(start_s + second - MAX_SAMPLE_AGE_S, start_s + second)
            return sum(sum(node.list_values("degraded_shards", interval)[-1:]) for node in self.nodes)

        counts = [count_degraded_shards(second) for second in range(int(self.report["duration_s"]))]
        rows = []
        for is_degraded, group in itertools.groupby(range(len(counts)), lambda second: counts[second] > 0):
            seconds = list(group)
            interval = Interval(start_s + seconds[0], start_s + seconds[-1] + 1)
            received_mb = self.sum_increases("replica_received_snapshot_bytes_total", interval) / 1e6
            duration = f"{len(seconds)}{', and not repaired' if seconds[-1] == len(counts) - 1 else ''}"
            if is_degraded:
                rows.append(
                    [seconds[0], duration, round(max(counts[second] for second in seconds)), f"{received_mb:,.0f}"]
                )
        if rows:
            print_table(["Fewer than three healthy replicas from second", "Seconds", "Shards", "MB of snapshots"], rows)

    def print_busiest_nodes(self) -> None:
        start_s = self.report["start_time_ms"] / 1000
        interval = Interval(start_s, start_s + self.report["duration_s"])
        counters = {
            "Cores in user space": "node_user_s",
            "In the kernel": "node_kernel_s",
            "Withheld": "cpu_steal_s",
            "Requests as a gateway": "router_submitted_requests_total",
            "As an ingress": "router_relayed_requests_total",
            "Bundles as a leader": "pipeline_durable_bundles_total",
        }
        rates = {node.name: [node.get_rate(counter, interval) for counter in counters.values()] for node in self.nodes}
        busiest = sorted(rates.items(), key=lambda node: -sum(node[1][:2]))[:LISTED_NODE_COUNT]
        median = ("The median", [statistics.median(column) for column in zip(*rates.values())])
        print_table(["Node, per s", *counters], [[name, *map(format_number, row)] for name, row in [*busiest, median]])

    def print_tables(self) -> None:
        report = self.report
        print(f"Workload `{report['workload']}` on {len(self.nodes)} nodes. Latencies are in ms above the RTT.\n")
        self.print_time_use()
        self.print_tenants()
        self.print_repairs()
        self.print_busiest_nodes()
        print(
            f"The limit of a commit is the floor, and that of a read is 0. The limit of a stage is an estimate: {MIN_CORE_S_PER_STORED_GB} "
            f"core-seconds per GB and replica. The generator's send delay had a p99 of {report['send_delay_ms']['p99']:.1f} ms."
        )
        if not report["is_verified"]:
            print("**The verification did not finish.**")
        print(
            f"Verified {report['verified_count']:,} answers, with {report['violation_count']} violations. The final scan of "
            f"{report['sampled_database_count']:,} databases was a sample, and {report['incomplete_database_count']:,} were not verified to the end."
        )
