"""A stream in a distant region starts 20 s behind a feed of 3.6 MB/s. It must reduce its lag.

It reads one page per round trip until it reaches its node's window. With --control, the stream is in the home region.
"""

import http.client
import threading
import time
from urllib.parse import urlparse

from known_cluster import Cluster, SetupError, report_result, run_test

EVENTS_PER_S, BACKLOG_S, DURATION_S = 5, 20, 30
MUTATIONS = [{"op": "set", "key": [index], "value": {"string": "x" * 60_000}} for index in range(12)]


def test_catch_up(is_control):
    with Cluster(regions=2, nodes_per_region=1, rtt_ms=600) as cluster:
        home, distant = cluster.nodes
        path = cluster.create_database("game", cluster.nodes[home]["region"])
        address = urlparse(cluster.nodes[home if is_control else distant]["url"]).netloc
        received_count = 0

        def read_events():
            nonlocal received_count
            connection = http.client.HTTPConnection(address)
            headers = {"Authorization": f"Bearer {cluster.token}", "Accept": "text/event-stream"}
            connection.request("GET", f"{path}/changes?after=0", headers=headers)
            for line in connection.getresponse():
                received_count += line.startswith(b"id: ")

        initial_lag, event_count = EVENTS_PER_S * BACKLOG_S, EVENTS_PER_S * (BACKLOG_S + DURATION_S)
        start_s = time.monotonic()
        for index in range(event_count):
            if index == initial_lag:
                threading.Thread(target=read_events, daemon=True).start()
            time.sleep(max(start_s + index / EVENTS_PER_S - time.monotonic(), 0))
            cluster.commit_mutations([home], path, MUTATIONS)
        if received_count == 0 or time.monotonic() - start_s > 1.1 * (BACKLOG_S + DURATION_S):
            raise SetupError(
                f"{received_count} events arrived, and the commits took {time.monotonic() - start_s:.0f} s"
            )
        lag = event_count - received_count
        return report_result(
            f"a lag below {initial_lag} events after {DURATION_S} s", f"{lag} events", lag >= initial_lag
        )


run_test(test_catch_up)
