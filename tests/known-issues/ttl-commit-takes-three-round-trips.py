"""Counts the round trips of remote commits to a region-survivable database. `--control` sends no `ttl_ms`."""

import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from known_cluster import Cluster, SetupError, create_request_id, run_test

RTT_MS = 150


def test_round_trips(is_control):
    with Cluster(regions=3, nodes_per_region=1, rtt_ms=RTT_MS) as cluster:
        home, remote, _ = cluster.nodes
        path = cluster.create_database("game", cluster.regions[0], survive="region")
        expiry = {} if is_control else {"ttl_ms": 3_600_000}
        time.sleep(5)

        def measure_commit_ms(name, key, fields):
            bundle = {
                "request_id": create_request_id(),
                "mutations": [{"op": "add", "key": [key], "amount": 1, **fields}],
            }
            start_s = time.monotonic()
            status, reply = cluster.send_request(name, "POST", f"{path}/commit", bundle)
            if status != 200:
                raise SetupError(f"the commit returned {status} {reply}")
            return (time.monotonic() - start_s) * 1000

        def count_round_trips(label, fields):
            median_ms = statistics.median(
                measure_commit_ms(remote, "gold" if not fields else "permit", fields) for _ in range(11)
            )
            print(f"{label}: median {median_ms:.0f} ms = {median_ms / RTT_MS:.2f} round trips, expected at most 2")
            return median_ms / RTT_MS

        counts = [count_round_trips("no ttl_ms", {}), count_round_trips(f"with {expiry}", expiry)]
        stopped = threading.Event()

        def run_rate_limiter():
            with ThreadPoolExecutor(32) as pool:
                while not stopped.wait(0.02):
                    pool.submit(measure_commit_ms, home, "permit", expiry)

        threading.Thread(target=run_rate_limiter, daemon=True).start()
        try:
            counts.append(count_round_trips(f"no ttl_ms, beside 50 commits/s with {expiry}", {}))
        finally:
            stopped.set()
    return int(max(counts) > 2.5)


run_test(test_round_trips)
