#!/usr/bin/env python3
"""Injects one fault after another under load, and prints the p99 of one hot database's remote commits in each second.

The defaults are Pinned-18: 3 regions of 6 one-core nodes, 150 ms apart, with 1% loss and an 8 ms fsync. Latencies are in
ms above the direct RTT, so a detour alone adds 150. The last columns are the slowest of continuous commits
through a healthy node of the home region, and the elections and transfers of all shards until the next fault.
`--plot` needs matplotlib.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import threading
import time
import tomllib
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from dev_cluster import DevCluster, Json, read_steal_s, run_dev_cluster, send_request

WORKLOAD_PATH = Path(__file__).resolve().parent.parent / "workloads/arcade.toml"
HOT_TENANT = "season_counter"
# Only the hot database exceeds this share of the rate. With a dedicated shard, its requests use every ingress.
HOT_RATE_FRACTION = 0.08
PAUSE_INTERVAL_S = 0.1
SEND_DELAY_MS = 60
# The table lists this many seconds of each fault separately.
LISTED_SECOND_COUNT = 3


@dataclass(frozen=True)
class Targets:
    """The leader of the hot database, another node of its region, and a node of another region."""

    cluster: DevCluster
    leader: Json
    ingress: Json
    gateway: Json
    leader_zone: list[Json]
    healthy_node: Json
    duration_s: int
    stop_event: threading.Event = field(default_factory=threading.Event)

    def pause_nodes(self, nodes: list[Json], pause_s: float) -> None:
        """Lets `nodes` run only in every second interval of `pause_s`."""
        for index in range(round(self.duration_s / pause_s)):
            with contextlib.ExitStack() as stack:
                for node in [] if index % 2 else nodes:
                    stack.callback(os.kill, node["pid"], signal.SIGCONT)
                    os.kill(node["pid"], signal.SIGSTOP)
                time.sleep(pause_s)

    def hold_faults(self, node_faults: list[tuple[Json, Json]]) -> None:
        for node, faults in node_faults:
            send_request(f"{node['url']}/v1/node/faults", self.cluster.token, faults, "PUT")
        time.sleep(self.duration_s)
        for node, _ in node_faults:
            send_request(f"{node['url']}/v1/node/faults", self.cluster.token, {}, "PUT")

    def delay_messages(self, node: Json) -> None:
        self.hold_faults([(node, {"send_delay_ms": SEND_DELAY_MS})])

    def cut_regions(self, *directions: tuple[Json, Json]) -> None:
        """Drops the messages from the region of the first node of each pair to that of the second."""
        node_faults = []
        for sender, receiver in directions:
            faults = {"blocked_peers": [node["name"] for node in list_region_nodes(self.cluster, receiver)]}
            node_faults += [(node, faults) for node in list_region_nodes(self.cluster, sender)]
        self.hold_faults(node_faults)

    def upgrade_nodes(self) -> None:
        """Restarts one node after another with the next protocol version, and finalizes if `duration_s` suffices."""
        cluster, start_s = self.cluster, time.monotonic()
        nodes = sorted(cluster.nodes, key=lambda node: (node is not self.leader, node is self.healthy_node))
        for index, node in enumerate(nodes):
            if time.monotonic() - start_s > self.duration_s:
                print(f"--fault-s has ended the rolling upgrade after {index} of {len(nodes)} nodes")
                return
            if node is self.healthy_node:
                self.stop_event.set()
            config_path = cluster.cluster_path.parent / "nodes" / node["name"] / "node.toml"
            config_path.write_text(
                config_path.read_text().replace("[testing]", "[testing]\nemulate_next_version = true")
            )
            cluster.restart_node(node)
        subprocess.check_call([cluster.program, "cluster", "finalize", "--directory", cluster.cluster_path.parent])
        print(f"The rolling upgrade took {time.monotonic() - start_s:.0f} s")


FAULTS: dict[str, Callable[[Targets], None]] = {
    "none": lambda _: None,
    "ingress-pauses": lambda targets: targets.pause_nodes([targets.ingress], PAUSE_INTERVAL_S),
    "ingress-sends-late": lambda targets: targets.delay_messages(targets.ingress),
    "ingress-stopped": lambda targets: targets.pause_nodes([targets.ingress], targets.duration_s),
    "cut-to-home": lambda targets: targets.cut_regions((targets.gateway, targets.leader)),
    "cut-from-home": lambda targets: targets.cut_regions((targets.leader, targets.gateway)),
    "cut-both-ways": lambda targets: targets.cut_regions(
        (targets.gateway, targets.leader), (targets.leader, targets.gateway)
    ),
    "gateway-pauses": lambda targets: targets.pause_nodes([targets.gateway], PAUSE_INTERVAL_S),
    "gateway-sends-late": lambda targets: targets.delay_messages(targets.gateway),
    "gateway-stopped": lambda targets: targets.pause_nodes([targets.gateway], targets.duration_s),
    "leader-pauses": lambda targets: targets.pause_nodes([targets.leader], PAUSE_INTERVAL_S),
    "leader-sends-late": lambda targets: targets.delay_messages(targets.leader),
    "leader-stopped": lambda targets: targets.pause_nodes([targets.leader], targets.duration_s),
    "zone-stopped": lambda targets: targets.pause_nodes(targets.leader_zone, targets.duration_s),
    "rolling-upgrade": Targets.upgrade_nodes,
    # The node does not return, so this is the last fault.
    "leader-killed": lambda targets: os.kill(targets.leader["pid"], signal.SIGKILL),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("program", help="a release build of kuroshio, which runs the nodes and the load")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), help="the faults to inject")
    parser.add_argument("--rate", type=int, default=22500, help="transactions per second")
    parser.add_argument("--nodes-per-region", type=int, default=6, help="the number of nodes in each region")
    parser.add_argument("--warmup-s", type=int, default=20, help="covers the hot database's move to a dedicated shard")
    parser.add_argument("--fault-s", type=int, default=10, help="the duration of each fault")
    parser.add_argument("--recovery-s", type=int, default=20, help="the time after each fault")
    parser.add_argument("--base-port", type=int, default=7400, help="the first port of the cluster")
    parser.add_argument("--no-pinning", action="store_true", help="let the nodes and the load share all cores")
    parser.add_argument("--plot", type=Path, help="receives an image of the p99 over time")
    arguments = parser.parse_args()
    for name, minimum in [("fault_s", LISTED_SECOND_COUNT + 1), ("recovery_s", 3), ("nodes_per_region", 3)]:
        if (value := getattr(arguments, name)) < minimum:
            parser.error(f"--{name.replace('_', '-')} is {value}, expected at least {minimum}")
    return arguments


def list_region_nodes(cluster: DevCluster, member: Json) -> list[Json]:
    return [node for node in cluster.nodes if node["region"] == member["region"]]


def find_hot_database(cluster: DevCluster) -> str:
    first_name = cluster.send_request("GET", "/v1/databases?limit=1")["databases"][0]["name"]
    tenant_names = [tenant["name"] for tenant in tomllib.loads(WORKLOAD_PATH.read_text())["tenant"]]
    return f"{first_name.rsplit('-', 2)[0]}-{tenant_names.index(HOT_TENANT)}-0"


def choose_targets(cluster: DevCluster, database: str, duration_s: int) -> Targets:
    leader_name = cluster.send_request("GET", f"/v1/databases/{database}")["leader"]
    leader = next(node for node in cluster.nodes if node["name"] == leader_name)
    ingress = next(node for node in reversed(list_region_nodes(cluster, leader)) if node is not leader)
    gateway = next(node for node in reversed(cluster.nodes) if node["region"] != leader["region"])
    statuses = {
        node["name"]: json.loads(send_request(f"{node['url']}/v1/node/status", cluster.token))
        for node in list_region_nodes(cluster, leader)
    }
    zone_names = [name for name, status in statuses.items() if status["zone"] == statuses[leader_name]["zone"]]
    leader_zone = [node for node in cluster.nodes if node["name"] in zone_names]
    healthy_node = next(node for node in list_region_nodes(cluster, leader) if node not in [ingress, *leader_zone])
    return Targets(cluster, leader, ingress, gateway, leader_zone, healthy_node, duration_s)


def measure_slowest_commit_ms(targets: Targets, database: str, stop_event: threading.Event) -> float:
    url, max_latency_s = f"{targets.healthy_node['url']}/v1/databases/{database}/commit", 0.0
    while not stop_event.is_set():
        start_s = time.monotonic()
        send_request(url, targets.cluster.token, {"request_id": uuid.uuid4().hex})
        max_latency_s = max(max_latency_s, time.monotonic() - start_s)
    return 1000 * max_latency_s


def count_elections(cluster: DevCluster) -> int:
    return sum(path.read_text().count("became the leader") for path in cluster.directory.glob("data/nodes/*/node*.log"))


def sleep_until(unix_time_s: float) -> None:
    time.sleep(max(0.0, unix_time_s - time.time()))


def inject_faults(arguments: argparse.Namespace, start_seconds: dict[str, int], duration_s: int) -> Json:
    """Begins each fault in its second, and returns the benchmark's report with the table's last columns in `faults`."""
    flags = [f"--base-port={arguments.base_port}", "--regions=3", f"--nodes-per-region={arguments.nodes_per_region}"]
    flags += ["--loss-percent=1", "--fsync-delay-ms=8", "--set=memory_mib = 2400"]
    flags += [f"--set=placement.hot_requests_per_s = {round(arguments.rate * HOT_RATE_FRACTION)}"]
    load_flags = [f"--workload={WORKLOAD_PATH}", f"--rate={arguments.rate}", f"--warmup-s={arguments.warmup_s}"]
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(run_dev_cluster(arguments.program, *flags))
        if not arguments.no_pinning:
            cluster.pin_nodes(cores_per_node=1)
            os.sched_setaffinity(0, cluster.load_cpus)
        bench = stack.enter_context(cluster.run_bench("bench", *load_flags, f"--duration-s={duration_s}"))
        bench.wait_for_warmup()
        start_time_s = time.time()
        database = find_hot_database(cluster)
        executor, faults = stack.enter_context(ThreadPoolExecutor()), {}
        for name, second in start_seconds.items():
            sleep_until(start_time_s + second - 1)
            targets = choose_targets(cluster, database, arguments.fault_s)
            election_count, stop_event = count_elections(cluster), targets.stop_event
            stack.callback(stop_event.set)
            commits = executor.submit(measure_slowest_commit_ms, targets, database, stop_event)
            sleep_until(start_time_s + second)
            FAULTS[name](targets)
            sleep_until(start_time_s + second + arguments.fault_s)
            stop_event.set()
            sleep_until(start_time_s + second + arguments.fault_s + arguments.recovery_s - 1)
            slowest_commit = "failed" if commits.exception() else f"{commits.result():.0f}"
            faults[name] = f"{slowest_commit} | {count_elections(cluster) - election_count}"
        return {**bench.wait_for_report(allows_violations=True), "faults": faults}


def print_table(
    p99s_ms: list[float], p999s_ms: list[float], start_seconds: dict[str, int], fault_s: int, faults: dict[str, str]
) -> None:
    print(f"| Fault | p99.9 at the start | First {LISTED_SECOND_COUNT} seconds | Later: median | Worst |", end=" ")
    print("Slowest local commit | Elections |")
    print("|---|---|---|---|---|---|---|")
    for name, second in start_seconds.items():
        first_ms = ", ".join(f"{p99_ms:.0f}" for p99_ms in p99s_ms[second : second + LISTED_SECOND_COUNT])
        later_ms = p99s_ms[second + LISTED_SECOND_COUNT : second + fault_s]
        # The requests that are in flight at the start belong to the previous second.
        print(f"| {name} | {max(p999s_ms[second - 1 : second + 1]):.0f} |", end=" ")
        print(f"{first_ms} | {statistics.median(later_ms):.0f} | {max(later_ms):.0f} | {faults[name]} |")


def plot_timeline(path: Path, p99s_ms: list[float], start_seconds: dict[str, int], fault_s: int) -> None:
    from matplotlib import pyplot

    figure, axes = pyplot.subplots(figsize=(12, 4.6), layout="constrained")
    axes.stairs(p99s_ms, baseline=None)
    for second in start_seconds.values():
        axes.axvspan(second, second + fault_s, color="gray", alpha=0.2)
    axes.secondary_xaxis("top").set_xticks(list(start_seconds.values()), list(start_seconds), rotation=30, ha="left")
    axes.set(yscale="log", ylim=(7, 10000), xlabel="Time, s", ylabel="p99 of remote commits minus RTT, ms")
    figure.savefig(path, dpi=110)


def main() -> int:
    arguments = parse_arguments()
    period_s = arguments.fault_s + arguments.recovery_s
    names = [name for name in FAULTS if name in arguments.faults]
    start_seconds = {name: 3 + index * period_s for index, name in enumerate(names)}
    duration_s, initial_steal_s = len(names) * period_s, read_steal_s()
    report = inject_faults(arguments, start_seconds, duration_s)
    rows = {row["second"]: row for row in report["timeline"] if row["tenant"] == HOT_TENANT}
    p99s_ms = [rows[second]["remote_commit_excess_p99_ms"] for second in range(duration_s)]
    p999s_ms = [rows[second]["remote_commit_excess_p999_ms"] for second in range(duration_s)]
    print_table(p99s_ms, p999s_ms, start_seconds, arguments.fault_s, report["faults"])
    print(
        f"\n{report['completed_per_s']:.0f}/s, {report['violation_count']} violations,",
        f"{report['unknown_count']} unknown ({report['shed_count']} shed, {report['error_counts']}),",
        f"steal {read_steal_s() - initial_steal_s:.1f} s",
    )
    if arguments.plot:
        plot_timeline(arguments.plot, p99s_ms, start_seconds, arguments.fault_s)
    return int(report["violation_count"] > 0)


if __name__ == "__main__":
    raise SystemExit(main())
