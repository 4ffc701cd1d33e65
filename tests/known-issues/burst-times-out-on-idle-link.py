"""A burst that needs 1 s of a link loses thousands of commits there, and they time out while the link is idle.

The control spreads the same commits over 4 s. With --outage, the link is unlimited, the load is steady, and the trigger is
an outage of 0.3 s (nftables, so the script needs its own network namespace).
"""

import collections
import http.client
import json
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlparse

from known_cluster import Cluster, run_test
from open_loop import build_commit, build_value

IS_OUTAGE = "--outage" in sys.argv
OUTAGE_RULES = (
    "table inet outage {\n chain input {\n type filter hook input priority 0;\n meta l4proto udp drop\n}\n}\n"
)


def interrupt_link():
    subprocess.run(["nft", "-f", "-"], input=OUTAGE_RULES, text=True, check=True)
    time.sleep(0.3)
    subprocess.run(["nft", "delete", "table", "inet", "outage"], check=True)


def test(is_control):
    settings = ["memory_mib = 2400"] + ["testing.network.bandwidth_mbit_per_s = 100.0"] * (not IS_OUTAGE)
    batch_count, batch_call_count, duration_s = (400, 200, 4) if IS_OUTAGE else (200, 100, 4 if is_control else 0)
    with Cluster(settings, regions=2) as cluster:
        path = cluster.create_database("game", cluster.regions[0])
        gateway = cluster.list_nodes(cluster.regions[1])[0]
        cluster.increment_counter([gateway], path, 10)
        size_bytes = 8 if IS_OUTAGE else 500
        build_line = lambda index: json.dumps(
            build_commit("game", {"op": "set", "key": ["reward", index], "value": build_value(size_bytes)})
        )
        bodies = ["\n".join(map(build_line, range(batch_call_count))).encode() for _ in range(batch_count)]
        start_s = time.monotonic() + 0.5

        def send_batch(index):
            connection = http.client.HTTPConnection(urlparse(cluster.nodes[gateway]["url"]).netloc, timeout=60)
            connection.connect()
            time.sleep(max(0, start_s + duration_s * index / batch_count - time.monotonic()))
            connection.request("POST", "/v1/batch", bodies[index], {"Authorization": f"Bearer {cluster.token}"})
            return connection.getresponse().read()

        if IS_OUTAGE and not is_control:
            threading.Timer(3, interrupt_link).start()
        with ThreadPoolExecutor(batch_count) as executor:
            texts = list(executor.map(send_batch, range(batch_count)))
        elapsed_s = time.monotonic() - start_s
        replies = [json.loads(line) for text in texts for line in text.splitlines() if line]
        counts = collections.Counter(
            body.get("reason", body["status"]) for body in (reply.get("body", reply) for reply in replies)
        )
        metrics = cluster.send_request(gateway, "GET", "/metrics")[1]["text"].splitlines()
        print(
            [
                line
                for line in metrics
                if line.startswith(("kuroshio_router_retransmissions", "kuroshio_link_lost"))
                and not line.endswith(" 0.0")
            ]
        )
        print(f"expected: all {batch_count * batch_call_count} commits are only delayed, and committed")
        print(f"actual: {dict(counts)} after {elapsed_s:.1f} s")
        return int(counts["committed"] != batch_count * batch_call_count)


run_test(test)
