#!/usr/bin/env python3
"""Measures a queue whose entries expire together, and another database of its shard, on a new cluster of 3 nodes."""

import argparse
import json
import subprocess
import tempfile
import time
import urllib.request
import uuid
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

BUNDLE_PUSH_COUNT = 1000
NEIGHBOR_COMMITS_PER_S = 100
POPS_PER_S = 20
TIMEOUT_S = 15
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cluster:
    """The HTTP API of a running `kuroshio dev`."""

    def __init__(self, cluster_path: Path) -> None:
        description = json.loads(cluster_path.read_text())
        self.nodes: list[dict[str, Any]] = description["nodes"]
        self.headers = {"authorization": f"Bearer {description['admin_token']}", "content-type": "application/json"}

    def send_request(self, method: str, path: str, body: object = None) -> dict[str, Any]:
        data = None if body is None else json.dumps(body).encode()
        url = f"{self.nodes[0]['url']}/v1/databases/{path}"
        with OPENER.open(urllib.request.Request(url, data, self.headers, method=method), timeout=TIMEOUT_S) as reply:
            return dict(json.load(reply))

    def time_commit(self, database: str, mutations: list[dict[str, Any]], start_s: float) -> float:
        """Returns the milliseconds from `start_s` to the commit, or infinity after the timeout."""
        bundle = {"request_id": str(uuid.uuid4()), "mutations": mutations}
        while time.monotonic() < start_s + TIMEOUT_S:
            try:
                outcome = self.send_request("POST", f"{database}/commit", bundle)
            except OSError:
                time.sleep(0.05)
                continue
            if outcome["status"] != "committed":
                raise RuntimeError(f"the outcome is {outcome}, expected a commit")
            return 1000 * (time.monotonic() - start_s)
        return float("inf")

    def create_database(self, name: str) -> str:
        """Returns the name of the database's leader."""
        self.send_request("PUT", name, {"home_region": self.nodes[0]["region"]})
        return str(self.send_request("GET", name)["leader"])

    def count_campaigns(self) -> float:
        lines = [line for node in self.nodes for line in OPENER.open(f"{node['url']}/metrics")]
        return sum(float(line.split()[-1]) for line in lines if line.startswith(b"kuroshio_replica_campaigns"))

    def read_peak_memory_mib(self) -> int:
        lines = [line for node in self.nodes for line in Path(f"/proc/{node['pid']}/status").read_text().splitlines()]
        return max(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def measure_expiry(cluster: Cluster, entry_count: int, duration_s: int) -> None:
    leader = cluster.create_database("queue")
    neighbor = next(name for name in ("a", "b", "c") if cluster.create_database(name) == leader)
    expiry_s = time.monotonic() + 2 + entry_count / 80_000
    push = {"op": "push", "prefix": ["queue"], "value": {"string": "x" * 100}}

    def push_expiring_entries(_: int) -> float:
        ttl_ms = int(1000 * (expiry_s - time.monotonic()))
        return cluster.time_commit("queue", [push | {"ttl_ms": ttl_ms}] * BUNDLE_PUSH_COUNT, time.monotonic())

    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(
                push_expiring_entries, range(entry_count // BUNDLE_PUSH_COUNT), timeout=expiry_s - time.monotonic()
            )
        )
    for _ in range(duration_s):
        cluster.time_commit("queue", [push] * POPS_PER_S, time.monotonic())
    earlier_campaign_count = cluster.count_campaigns()
    pop = {"op": "pop", "prefix": ["queue"], "count": 1}
    add = {"op": "add", "key": ["gold"], "amount": 1}
    pops: list[Future[float]] = []
    commits: list[Future[float]] = []
    with ThreadPoolExecutor(2000) as pool:
        for index in range(duration_s * NEIGHBOR_COMMITS_PER_S):
            start_s = expiry_s + index / NEIGHBOR_COMMITS_PER_S
            time.sleep(max(0, start_s - time.monotonic()))
            commits.append(pool.submit(cluster.time_commit, neighbor, [add], start_s))
            if index % (NEIGHBOR_COMMITS_PER_S // POPS_PER_S) == 0:
                pops.append(pool.submit(cluster.time_commit, "queue", [pop], start_s))
    latencies_ms = sorted(commit.result() for commit in commits)
    print(
        f"neighbor p99 {latencies_ms[len(latencies_ms) * 99 // 100]:.1f} ms,",
        f"slowest pop {max(pop.result() for pop in pops):.0f} ms,",
        f"campaigns {cluster.count_campaigns() - earlier_campaign_count:.0f},",
        f"peak memory {cluster.read_peak_memory_mib()} MiB",
    )


def run_measurement() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a release build of kuroshio")
    parser.add_argument("--entry-count", type=int, default=1_000_000)
    parser.add_argument("--duration-s", type=int, default=15)
    parser.add_argument("--base-port", type=int, default=29000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        flags = ["--regions=1", "--shards-per-node=1", "--set=memory_mib = 512", f"--base-port={arguments.base_port}"]
        command = [arguments.program, "dev", f"--data-dir={directory}", *flags]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                cluster_path = Path(directory, "cluster.json")
                while process.poll() is None and not cluster_path.exists():
                    time.sleep(0.1)
                measure_expiry(Cluster(cluster_path), arguments.entry_count, arguments.duration_s)
            finally:
                process.terminate()


if __name__ == "__main__":
    run_measurement()
