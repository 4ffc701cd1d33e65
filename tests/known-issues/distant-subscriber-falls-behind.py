"""An event stream in another region must follow a database that commits 3.6 MB/s, at a round trip of 600 ms.

With --control, the stream is in the home region.
"""

import threading
import time
import urllib.request

from known_cluster import Cluster, SetupError, create_request_id, run_test

COMMIT_COUNT = 40
COMMIT_INTERVAL_S = 0.2
MAX_LAG_S = 5


def test_subscriber_lag(is_control):
    with Cluster(regions=2, nodes_per_region=1, rtt_ms=600) as cluster:
        path = cluster.create_database("game", cluster.regions[0])
        home_names, remote_names = map(cluster.list_nodes, cluster.regions)
        cluster.increment_counter(remote_names, path, 1)
        url = cluster.nodes[(home_names if is_control else remote_names)[0]]["url"]
        headers = {"Authorization": f"Bearer {cluster.token}", "Accept": "text/event-stream"}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        stream = opener.open(urllib.request.Request(f"{url}{path}/changes?after=0", headers=headers), timeout=60)
        has_last_event = threading.Event()

        def read_events():
            if f"id: {COMMIT_COUNT + 1}-".encode() in stream:
                has_last_event.set()

        threading.Thread(target=read_events, daemon=True).start()
        mutations = [{"op": "set", "key": ["k", index], "value": {"string": "x" * 60_000}} for index in range(12)]
        start_s = time.monotonic()
        for index in range(COMMIT_COUNT):
            time.sleep(max(0, start_s + index * COMMIT_INTERVAL_S - time.monotonic()))
            bundle = {"request_id": create_request_id(), "mutations": mutations}
            reply = cluster.send_until_final(home_names, "POST", f"{path}/commit", bundle)[1]
            if reply.get("status") != "committed":
                raise SetupError(reply)
        end_s = time.monotonic()
        if not has_last_event.wait(120):
            raise SetupError("timeout after 120 s: the last event")
        lag_s = time.monotonic() - end_s
        print(f"after {end_s - start_s:.1f} s of commits: expected a lag below {MAX_LAG_S} s, actual {lag_s:.1f} s")
        return int(lag_s >= MAX_LAG_S)


run_test(test_subscriber_lag)
