#!/usr/bin/env python3
"""Moves entries through a queue on three nodes, and times the first pop after a failover and after a restart."""

import argparse
import contextlib
import os
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from dev_cluster import DevCluster, Json, run_dev_cluster, run_process

BUNDLE_ENTRY_COUNT = 500
TIMEOUT_S = 60
VALUE = {"string": "x" * 200}
PUSH = {"op": "push", "prefix": ["ready"], "value": VALUE}


def time_commit(cluster: DevCluster, mutations: list[Json]) -> float:
    """Commits `mutations` through the first node, with retries, and returns the milliseconds that it took."""
    bundle, start_s = {"request_id": str(uuid.uuid4()), "mutations": mutations}, time.monotonic()
    while time.monotonic() < start_s + TIMEOUT_S:
        with contextlib.suppress(OSError):
            outcome = cluster.send_request("POST", "/v1/databases/queue/commit", bundle)
            if outcome["status"] != "committed":
                raise RuntimeError(f"the outcome is {outcome}, expected a commit")
            return 1000 * (time.monotonic() - start_s)
        time.sleep(0.02)
    raise TimeoutError(f"no commit within {TIMEOUT_S} s")


def move_entries(cluster: DevCluster, entry_count: int, row_count: int) -> None:
    """Writes `row_count` permanent rows on both sides of the queue, and then pushes, leases and removes each entry."""
    rows = [PUSH | {"prefix": [prefix]} for prefix in ("a", "z")] * (BUNDLE_ENTRY_COUNT // 2)
    pop: Json = {"op": "pop", "prefix": ["ready"], "count": BUNDLE_ENTRY_COUNT}
    steps: list[list[Json]] = [
        [PUSH] * BUNDLE_ENTRY_COUNT,
        [pop | {"into": ["leased"]}],
        [pop | {"prefix": ["leased"]}],
    ]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: time_commit(cluster, rows), range(row_count // BUNDLE_ENTRY_COUNT)))
        start_s = time.monotonic()
        cycles = range(entry_count // BUNDLE_ENTRY_COUNT)
        latencies_ms = sorted(pool.map(lambda _: [time_commit(cluster, step) for step in steps][1], cycles))
    print(
        f"{entry_count / (time.monotonic() - start_s):.0f} entries/s,",
        f"pop with into: p99 {latencies_ms[len(latencies_ms) * 99 // 100]:.0f} ms, slowest {latencies_ms[-1]:.0f} ms",
    )


def time_first_pop(cluster: DevCluster) -> float:
    """Excludes the election, for which the push waits."""
    time_commit(cluster, [PUSH])
    return time_commit(cluster, [{"op": "pop", "prefix": ["ready"], "count": 1}])


def run_measurement() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a release build of kuroshio")
    parser.add_argument("--entry-count", type=int, default=3_000_000)
    parser.add_argument("--row-count", type=int, default=4_000_000)
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    flags = ["--regions=1", f"--base-port={arguments.base_port}"]
    with run_dev_cluster(arguments.program, *flags) as cluster, contextlib.ExitStack() as restarted_nodes:
        cluster.send_request("PUT", "/v1/databases/queue", {"home_region": cluster.nodes[0]["region"]})
        move_entries(cluster, arguments.entry_count, arguments.row_count)
        leader = cluster.send_request("GET", "/v1/databases/queue")["leader"]
        cluster.nodes.sort(key=lambda node: node["name"] == leader)
        os.kill(cluster.nodes[-1]["pid"], signal.SIGKILL)
        print(f"first pop after a failover: {time_first_pop(cluster):.0f} ms", flush=True)
        for node in cluster.nodes[:-1]:
            os.kill(node["pid"], signal.SIGKILL)
        # The killed processes must release their directories.
        time.sleep(2)
        for node in cluster.nodes:
            restarted_nodes.enter_context(run_process(node["command"], cluster.directory / f"{node['name']}.log"))
        print(f"first pop after a restart: {time_first_pop(cluster):.0f} ms")


if __name__ == "__main__":
    run_measurement()
