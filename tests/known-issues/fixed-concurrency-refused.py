"""Callers with a fixed concurrency get 429 `overloaded`. Each of 256 callers has one commit in flight at a time.

`--control` leaves out the `count_at_most` check, so that the latency stays below the window's start delay.
"""

import asyncio
import collections
import json
import os
import re
import sys
import time
from urllib.parse import urlparse

from pipeline_cluster import Cluster, create_request_id, require_setup

CALLER_COUNT, DURATION_S, TRIAL_COUNT = 256, 5, 8
CHECKS = [] if "--control" in sys.argv else [{"range": {"prefix": ["member"]}, "count_at_most": 9999}]


async def run_caller(deadline, replies, latencies_s):
    address = urlparse(cluster.nodes[0]["url"])
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    while (start_s := time.monotonic()) < deadline:
        body = json.dumps(
            {
                "request_id": create_request_id(),
                "checks": CHECKS,
                "mutations": [{"op": "add", "key": ["visits"], "amount": 1}],
            }
        )
        writer.write(
            f"POST {path}/commit HTTP/1.1\r\nHost: {address.netloc}\r\nAuthorization: Bearer {cluster.token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        head = (await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 30)).decode().lower()
        reply = json.loads(await reader.readexactly(int(re.search(r"content-length: (\d+)", head)[1])))
        replies.append(f"{head.split()[1]} {reply.get('message', reply['status'])}")
        latencies_s.append(time.monotonic() - start_s)
        if "retry-after" in head:
            await asyncio.sleep(1)
    writer.close()


async def run_callers(replies, latencies_s):
    deadline = time.monotonic() + DURATION_S
    await asyncio.gather(*(run_caller(deadline, replies, latencies_s) for _ in range(CALLER_COUNT)))


# The cluster shares 4 cores, so that the result does not depend on the size of the machine.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
with Cluster("--regions", "1", "--set", "memory_mib = 512") as cluster:
    path = cluster.create_database("game")
    for page in range(9):
        mutations = [{"op": "set", "key": ["member", page, index], "value": {"int": 1}} for index in range(1000)]
        require_setup(cluster.commit_mutations(path, mutations)["status"] == "committed", "a write failed")
    replies, latencies_s = [], []
    for _ in range(TRIAL_COUNT):
        # Light traffic gives the gateway its baseline latency.
        for _ in range(100):
            cluster.commit_mutations(path, [{"op": "add", "key": ["visits"], "amount": 1}])
            time.sleep(0.03)
        asyncio.run(run_callers(replies, latencies_s))
        if any(reply.startswith("429") for reply in replies):
            break
    metrics = cluster.send_request(cluster.nodes[0], "GET", "/metrics")[1].get("text", "")
    print(*(line for line in metrics.splitlines() if line.startswith("kuroshio_router_retransmissions")))
print(f"highest latency: {max(latencies_s):.2f} s")
print(f"expected: no 429 for {CALLER_COUNT} callers with a fixed concurrency")
print(f"actual: {dict(collections.Counter(replies))}")
sys.exit(int(any(reply.startswith("429") for reply in replies)))
