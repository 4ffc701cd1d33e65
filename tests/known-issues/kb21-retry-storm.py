"""an overloaded gateway must keep working near its capacity.

Each caller has one HTTP/1.1 connection and one commit at a time. It retries a refusal after 0 to 400 ms, and a request without a reply
after --timeout-s on a new connection, under the same id. The gateway leads no shard of the database, and runs for --cpu-percent of
each 100 ms, as under a container's CPU quota. The goodput of --callers is compared with that of 200 callers, before and afterwards.
Each commit counts 9,000 keys, so the database is overloaded and the gateway refuses. With --control, the backoff is 0 to 30 s.
The other values of --client send plain additions.
"""

import argparse
import collections
import heapq
import json
import os
import random
import resource
import select
import socket
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlparse

from known_cluster import Cluster, create_request_id, run_test

LIMITER_SOURCE = """
import os, signal, sys, time
pid, running_s = int(sys.argv[1]), float(sys.argv[2]) / 1000
for _ in range(3000):
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.1 - running_s)
    os.kill(pid, signal.SIGCONT)
    time.sleep(running_s)
"""


class Caller:
    def __init__(self):
        self.socket, self.request, self.attempt, self.is_waiting, self.buffer = None, None, 0, False, b""


def run_callers(cluster, name, path, caller_count, timeout_s, duration_s, checks, max_backoff_s):
    """Returns the counts of each result by second."""
    port, poller, timers = urlparse(cluster.nodes[name]["url"]).port, select.epoll(), []
    callers, indexes_by_descriptor = [Caller() for _ in range(caller_count)], {}
    counts, start_s = [collections.Counter() for _ in range(duration_s)], time.monotonic()

    def close_connection(caller):
        del indexes_by_descriptor[caller.socket.fileno()]
        caller.socket.close()
        caller.socket = None

    def finish_attempt(index, result):
        caller, now_s = callers[index], time.monotonic()
        counts[min(int(now_s - start_s), duration_s - 1)][result] += 1
        caller.attempt, caller.is_waiting, caller.buffer = caller.attempt + 1, False, b""
        if result in ("timeout", "closed"):
            close_connection(caller)
        if result == "200":
            caller.request = None
        heapq.heappush(
            timers, (now_s + (0 if result == "200" else random.uniform(0, max_backoff_s)), index, caller.attempt)
        )

    def send_request(index):
        try:
            callers[index].socket.send(callers[index].request)
        except OSError:
            finish_attempt(index, "closed")

    def start_attempt(index):
        caller = callers[index]
        if not caller.request:
            body = json.dumps(
                {
                    "request_id": create_request_id(),
                    "checks": checks,
                    "mutations": [{"op": "add", "key": ["counter"], "amount": 1}],
                }
            )
            caller.request = (
                f"POST {path}/commit HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {cluster.token}\r\n"
                f"Content-Length: {len(body)}\r\n\r\n{body}"
            ).encode()
        caller.is_waiting = True
        heapq.heappush(timers, (time.monotonic() + timeout_s, index, caller.attempt))
        if caller.socket:
            return send_request(index)
        caller.socket = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        caller.socket.connect_ex(("127.0.0.1", port))
        indexes_by_descriptor[caller.socket.fileno()] = index
        poller.register(caller.socket, select.EPOLLOUT)

    def receive_reply(index):
        caller = callers[index]
        try:
            data = caller.socket.recv(4096)
        except OSError:
            data = b""
        caller.buffer += data
        if not data:
            finish_attempt(index, "closed")
        elif caller.buffer.rstrip().endswith(b"}"):
            finish_attempt(index, caller.buffer[9:12].decode())

    timers.extend((start_s + index / 5000 * max(1, max_backoff_s / 5), index, 0) for index in range(caller_count))
    while (now_s := time.monotonic()) < start_s + duration_s:
        # Replies precede timers, so that a slow client causes no timeout.
        for descriptor, events in poller.poll(0.002, caller_count):
            index = indexes_by_descriptor[descriptor]
            if events & select.EPOLLOUT:
                poller.modify(descriptor, select.EPOLLIN)
                send_request(index)
            elif callers[index].is_waiting:
                receive_reply(index)
            else:
                close_connection(callers[index])
        while timers and timers[0][0] <= now_s:
            _, index, attempt = heapq.heappop(timers)
            if attempt == callers[index].attempt:
                finish_attempt(index, "timeout") if callers[index].is_waiting else start_attempt(index)
    for caller in callers:
        if caller.socket:
            close_connection(caller)
    return counts


def test_retry_storm(is_control):
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--callers", type=int, default=10000)
    parser.add_argument("--cpu-percent", type=int, default=25)
    parser.add_argument("--timeout-s", type=float, default=2)
    parser.add_argument("--max-commits-per-s", type=int)
    parser.add_argument("--all-nodes", action="store_true", help="limit every node, and send to the leader")
    parser.add_argument(
        "--client",
        choices=["http", "deno", "sdk"],
        default="http",
        help="plain HTTP, stock Deno KV or the TypeScript SDK",
    )
    parser.add_argument("--no-range-check", dest="range_check", action="store_false")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    # This much memory permits 11,600 connections.
    with Cluster(["memory_mib = 4096"], regions=1) as cluster:
        names = list(cluster.nodes)
        path = cluster.create_database("game", "us-east", max_commits_per_s=options.max_commits_per_s)
        checks = [{"range": {"prefix": ["row"]}, "count_at_most": 9999}] * options.range_check
        for page in range(9 * options.range_check):
            mutations = [{"op": "set", "key": ["row", page, index], "value": {"int": 1}} for index in range(1000)]
            cluster.send_until_final(
                names, "POST", f"{path}/commit", {"request_id": create_request_id(), "mutations": mutations}
            )
        leader = cluster.describe_database(names, path)["leader"]
        gateway = leader if options.all_nodes else next(name for name in names if name != leader)
        for name in (names if options.all_nodes else [gateway]) * (options.cpu_percent < 100):
            cluster.start_process(
                [sys.executable, "-c", LIMITER_SOURCE, str(cluster.nodes[name]["pid"]), str(options.cpu_percent)],
                cluster.directory / "limiter.log",
            )

        def measure_goodput(caller_count, timeout_s, duration_s):
            if options.client == "http":
                counts = run_callers(
                    cluster, gateway, path, caller_count, timeout_s, duration_s, checks, 30 if is_control else 0.4
                )
            else:
                runtime = (
                    ["deno", "run", "--unstable-kv", "--allow-net=127.0.0.1", "--allow-env"]
                    if options.client == "deno"
                    else ["node"]
                )
                command = [
                    *runtime,
                    Path(__file__).with_name("storm_client.mjs"),
                    cluster.nodes[gateway]["url"],
                    str(caller_count),
                    str(duration_s),
                ]
                environment = {**os.environ, "DENO_KV_ACCESS_TOKEN": cluster.token, "DENO_NO_UPDATE_CHECK": "1"}
                counts = list(
                    map(collections.Counter, json.loads(subprocess.check_output(command, env=environment, timeout=90)))
                )
            second_half = counts[duration_s // 2 :]
            rates = {
                result: count // len(second_half) for result, count in sum(second_half, collections.Counter()).items()
            }
            print(
                f"{caller_count} callers: results per s in the second half {rates}; commits by second",
                [count["200"] for count in counts],
            )
            return [count["200"] for count in counts]

        before = measure_goodput(200, 15, 6)
        during = measure_goodput(options.callers, options.timeout_s, 40)
        after = measure_goodput(200, 15, 18)
        capacity = min(sum(before[-3:]), sum(after[-3:])) // 3
        lowest = min(sum(during[index : index + 8]) for index in range(len(during) - 7)) // 8
        print(f"expected: at least a fifth of the capacity of {capacity} commits/s in any 8 s")
        print(f"actual: {lowest} commits/s in the worst 8 s, and {sum(during) // len(during)} in all {len(during)} s")
        return int(lowest < capacity / 5)


run_test(test_retry_storm)
