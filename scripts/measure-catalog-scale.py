#!/usr/bin/env python3
"""Measures the control plane of a large cluster whose catalog and control replicas each get 15% of a core.

It needs root, for the cgroups. On one machine, name all steps:

    measure-catalog-scale.py PROGRAM DIRECTORY --nodes-per-region 32 init start create start lose-copies stop

On several, run `init` with --hosts and copy DIRECTORY to each. Then run each further step on all of them at the same
time, with their --host-index.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from dev_cluster import read_machine_cpu_s, read_metrics, send_request

REGIONS_PATH = Path(__file__).resolve().parent.parent / "regions.toml"
CGROUP_ROOT = Path("/sys/fs/cgroup")
CPU_PERIOD_US = 100_000
CPU_QUOTA_US = 15_000
PEER_PORT_OFFSET = 1000
POLL_INTERVAL_S = 0.5


@dataclass(frozen=True)
class Node:
    name: str
    region: str
    url: str
    directory: Path
    is_local: bool
    is_limited: bool

    def get_cgroup(self) -> Path:
        is_version_2 = (CGROUP_ROOT / "cgroup.controllers").exists()
        return (CGROUP_ROOT if is_version_2 else CGROUP_ROOT / "cpu") / f"kuroshio-{self.url.rsplit(':', 1)[1]}"

    def create_cgroup(self) -> Path:
        cgroup = self.get_cgroup()
        cgroup.mkdir(exist_ok=True)
        if (cgroup / "cpu.max").exists():
            (cgroup / "cpu.max").write_text(f"{CPU_QUOTA_US} {CPU_PERIOD_US}")
        else:
            (cgroup / "cpu.cfs_period_us").write_text(str(CPU_PERIOD_US))
            (cgroup / "cpu.cfs_quota_us").write_text(str(CPU_QUOTA_US))
        return cgroup

    def start_process(self, program: Path) -> None:
        command = [str(program), "node", "--config", str(self.directory / "node.toml")]
        if self.is_limited:
            command = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', str(self.create_cgroup() / "cgroup.procs"), *command]
        with open(self.directory / "node.log", "a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (self.directory / "pid").write_text(str(process.pid))

    def find_pid(self) -> int | None:
        """Returns the id of the node's process, if that still runs."""
        with contextlib.suppress(OSError):
            pid = int((self.directory / "pid").read_text())
            if str(self.directory / "node.toml") in Path(f"/proc/{pid}/cmdline").read_text():
                return pid
        return None


def count_live_threads(pid: int) -> int:
    try:
        states = [path.read_text().rsplit(")", 1)[1].split()[0] for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    except OSError:
        return int(Path(f"/proc/{pid}").exists())
    return sum(state != "Z" for state in states)


def initialize_cluster(arguments: argparse.Namespace) -> None:
    matrix = tomllib.loads(REGIONS_PATH.read_text())
    regions = matrix["regions"][: arguments.regions]
    rtts_ms = [row[: len(regions)] for row in matrix["rtt_ms"][: len(regions)]]
    hosts = arguments.hosts.split(",")
    nodes = [(region, index) for region in regions for index in range(arguments.nodes_per_region)]
    plan = f"regions = {json.dumps(regions)}\nrtt_ms = {rtts_ms}\n[config]\nallow_plaintext_clients = true\n"
    host_indexes = {}
    for node_index, (region, index) in enumerate(nodes):
        name, port = f"{region}-{index + 1}", arguments.base_port + node_index
        host_indexes[name] = node_index * len(hosts) // len(nodes)
        plan += (
            f'[[node]]\nname = "{name}"\nregion = "{region}"\nzone = "{"abc"[index % 3]}"\n'
            f'host = "{hosts[host_indexes[name]]}"\nclient_port = {port}\npeer_port = {port + PEER_PORT_OFFSET}\n'
            "core_count = 1\nmemory_mib = 512\n"
        )
    directory = arguments.directory
    directory.mkdir(parents=True)
    (directory / "plan.toml").write_text(plan)
    (directory / "host-indexes.json").write_text(json.dumps(host_indexes))
    command = [arguments.program, "init", "--plan", directory / "plan.toml", "--output-directory", directory]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    for region, index in nodes:
        node_directory = directory / "nodes" / f"{region}-{index + 1}"
        # All nodes share one specification, which keeps the directory small enough to copy.
        shutil.move(node_directory / "spec.json", directory / "spec.json")
        config = (node_directory / "node.toml").read_text().replace('"spec.json"', '"../../spec.json"')
        network = f"rtt_ms = {rtts_ms[regions.index(region)]}\nloss_percent = 1\n"
        (node_directory / "node.toml").write_text(
            f"{config}\n[testing]\nfsync_delay_ms = 8\n[testing.network]\n{network}"
        )


class Cluster:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        cluster, spec, host_indexes = (
            json.loads((arguments.directory / f"{name}.json").read_text())
            for name in ["cluster", "spec", "host-indexes"]
        )
        # The low 16 bits of a shard id are 0 for the catalog and 1 for a control shard.
        limited_ids = {node for shard in spec["shards"] if shard["id"] & 0xFFFF <= 1 for node in shard["founders"]}
        limited_names = {node["name"] for node in spec["nodes"] if node["id"] in limited_ids}
        self.token: str = cluster["admin_token"]
        self.regions: list[str] = cluster["regions"]
        self.nodes = [
            Node(
                node["name"],
                node["region"],
                node["url"],
                arguments.directory / "nodes" / node["name"],
                host_indexes[node["name"]] == arguments.host_index,
                node["name"] in limited_names,
            )
            for node in cluster["nodes"]
        ]
        self.local_nodes = [node for node in self.nodes if node.is_local]

    def send_request(self, node: Node, path: str, body: object = None, timeout_s: float = 5) -> str:
        return send_request(node.url + path, self.token, body, timeout_s=timeout_s)

    def wait_for_nodes(self, nodes: list[Node], description: str, condition: Callable[[Node], bool]) -> None:
        def is_waiting(node: Node) -> bool:
            with contextlib.suppress(OSError):
                return not condition(node)
            return True

        deadline = time.monotonic() + self.arguments.timeout_s
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            while nodes := [node for node, flag in zip(nodes, pool.map(is_waiting, nodes)) if flag]:
                if time.monotonic() > deadline:
                    sys.exit(f"{len(nodes)} nodes, such as {nodes[0].name}, are not {description} within --timeout-s")
                time.sleep(POLL_INTERVAL_S)

    def kill_nodes(self, nodes: list[Node]) -> None:
        pids = [pid for node in nodes if (pid := node.find_pid())]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        while any(map(count_live_threads, pids)):
            time.sleep(POLL_INTERVAL_S)

    def start_nodes(self, nodes: list[Node]) -> str:
        time.sleep(-time.time() % self.arguments.alignment_s)
        start_time = time.time()
        for node in nodes:
            node.start_process(self.arguments.program)
        self.wait_for_nodes(nodes, "ready", lambda node: self.send_request(node, "/readyz") is not None)
        return f"{len(nodes)} nodes are ready {time.time() - start_time:.1f} s after Unix time {start_time:.0f}"

    def restart_all_nodes(self) -> str:
        self.kill_nodes(self.local_nodes)
        return self.start_nodes(self.local_nodes)

    def restart_without_copies(self) -> str:
        nodes = [node for node in self.local_nodes if node.region == self.regions[-1]]
        self.kill_nodes(nodes)
        for node in nodes:
            (node.directory / "data" / "catalog").unlink()
        return self.start_nodes(nodes)

    def stop_nodes(self) -> str:
        self.kill_nodes(self.local_nodes)
        for node in self.local_nodes:
            with contextlib.suppress(FileNotFoundError):
                node.get_cgroup().rmdir()
        return f"{len(self.local_nodes)} nodes are stopped"

    def read_catalog_sequence(self, node: Node) -> float:
        return read_metrics(node.url, self.token)["catalog_sequence"]

    def create_databases(self, gateway: Node, prefix: str, count: int) -> None:
        databases = [
            {"name": f"{prefix}-{index}", "home_region": self.regions[index % len(self.regions)]}
            for index in range(count)
        ]
        self.send_request(gateway, "/v1/databases", {"databases": databases}, self.arguments.timeout_s)

    def commit_until(self, gateway: Node, database: str, stop_event: threading.Event) -> list[float]:
        """Returns the latencies in seconds. A commit that fails raises an exception."""
        latencies_s = []
        while not stop_event.wait(0.1):
            start_time = time.monotonic()
            body = {"request_id": os.urandom(8).hex()}
            reply = json.loads(self.send_request(gateway, f"/v1/databases/{database}/commit", body, 30))
            if reply["status"] != "committed":
                raise RuntimeError(f"the reply of {database} is {reply}, expected a commit")
            latencies_s.append(time.monotonic() - start_time)
        return latencies_s

    def measure_creation(self) -> str:
        gateway = next(node for node in reversed(self.nodes) if not node.is_limited)
        if not gateway.is_local:
            return f"the machine of {gateway.name} measures it"
        # They go round-robin over each region's shards, of which the first is the control shard.
        existing_count = 3 * len(self.regions)
        self.create_databases(gateway, "existing", existing_count)
        stop_event = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(existing_count) as pool:
            gateways = [node for node in self.local_nodes if not node.is_limited]
            writers = [
                pool.submit(self.commit_until, gateways[index % len(gateways)], f"existing-{index}", stop_event)
                for index in range(existing_count)
            ]
            try:
                start_time = time.monotonic()
                self.create_databases(gateway, os.urandom(3).hex(), self.arguments.database_count)
                creation_s = time.monotonic() - start_time
                # This request returns once the gateway's copy is current.
                self.wait_for_nodes([gateway], "current", lambda node: bool(self.send_request(node, "/v1/cluster")))
                sequence = self.read_catalog_sequence(gateway)
                self.wait_for_nodes(self.nodes, "current", lambda node: self.read_catalog_sequence(node) >= sequence)
                replication_s = time.monotonic() - start_time
            finally:
                stop_event.set()
        latencies_s = sorted(latency_s for writer in writers for latency_s in writer.result())
        return (
            f"{self.arguments.database_count} databases exist after {creation_s:.1f} s and are in every copy after "
            f"{replication_s:.1f} s; {len(latencies_s)} commits meanwhile took a median of "
            f"{latencies_s[len(latencies_s) // 2]:.2f} s and at most {latencies_s[-1]:.2f} s"
        )


STEPS: dict[str, Callable[[Cluster], str]] = {
    "start": Cluster.restart_all_nodes,
    "create": Cluster.measure_creation,
    "lose-copies": Cluster.restart_without_copies,
    "stop": Cluster.stop_nodes,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("directory", type=lambda path: Path(path).resolve())
    parser.add_argument("steps", nargs="+", choices=["init", *STEPS], help="`start` first kills the running nodes")
    parser.add_argument("--regions", type=int, default=9)
    parser.add_argument("--nodes-per-region", type=int, default=108)
    parser.add_argument("--hosts", default="127.0.0.1", help="the machines, separated by commas")
    parser.add_argument("--host-index", type=int, default=0, help="the index of this machine in --hosts")
    parser.add_argument("--base-port", type=int, default=4500, help="the first of 2,000 ports")
    parser.add_argument("--database-count", type=int, default=60_000)
    parser.add_argument("--alignment-s", type=int, default=1, help="nodes start when the time is a multiple of this")
    parser.add_argument("--timeout-s", type=int, default=120, help="the time after which a step fails")
    arguments = parser.parse_intermixed_args()
    try:
        for step in arguments.steps:
            if step == "init":
                initialize_cluster(arguments)
                continue
            before_s = read_machine_cpu_s()
            result = STEPS[step](Cluster(arguments))
            spent_s = {state: time_s - before_s[state] for state, time_s in read_machine_cpu_s().items()}
            idle_ratio, steal_ratio = (spent_s[state] / (sum(spent_s.values()) or 1) for state in ["idle", "steal"])
            print(f"{step}: {result} (CPU idle {idle_ratio:.0%}, steal {steal_ratio:.1%})", flush=True)
    finally:
        if arguments.steps[-1] == "stop":
            Cluster(arguments).stop_nodes()


if __name__ == "__main__":
    main()
