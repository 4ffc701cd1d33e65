"""After `rotate certificates`, the next restart of a node blocks the gateways of other regions for 8 s.

With --control the certificates are not rotated.
"""

import functools
import operator
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from storage_cluster import BINARY, Cluster, create_request_id, run_script, wait_until

MAX_LATENCY_S = 4


def main():
    with Cluster(21100, (6, 3)) as cluster:
        gateways, home_nodes = cluster.nodes[:6], cluster.nodes[6:]
        path, is_stopped = cluster.create_database("game", home_region="r1"), False
        if "--control" not in sys.argv:
            subprocess.run(
                [BINARY, "cluster", "--directory", cluster.directory / "cluster", "rotate", "certificates"],
                check=True,
                capture_output=True,
            )
            for node in cluster.nodes:
                node.process.send_signal(signal.SIGHUP)

        def send_commits(gateway):
            max_latency_s, errors, deadline = 0.0, [], time.monotonic() + 60
            while not is_stopped and time.monotonic() < deadline:
                bundle, start_time = (
                    {"request_id": create_request_id(), "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]},
                    time.monotonic(),
                )
                status, reply = cluster.send_request(gateway, "POST", f"{path}/commit", bundle)
                max_latency_s = max(max_latency_s, time.monotonic() - start_time)
                errors += [] if status == 200 else [(status, reply.get("message"))]
                time.sleep(0.05)
            return round(max_latency_s, 1), errors

        with ThreadPoolExecutor(len(gateways)) as executor:
            results = executor.map(send_commits, gateways)
            time.sleep(3)
            for node in home_nodes:
                node.stop_process(signal.SIGTERM)
                node.start_process()
                wait_until(lambda: cluster.is_ready(node), 30, f"/readyz of {node.name}")
            time.sleep(3)
            is_stopped = True
            latencies_s, errors = zip(*results)
        print(f"expected: no error, and no commit above {MAX_LATENCY_S} s during the rolling restart")
        print(
            f"actual: slowest commit of each gateway {latencies_s} s, errors {functools.reduce(operator.iadd, errors, [])[:3]}"
        )
        return int(max(latencies_s) > MAX_LATENCY_S or any(errors))


run_script(main)
