"""After a move has ended, feed consumers must not depend on the former home region.

Event streams and long polls start through the new home and a third region before the move. The former home is paused as soon as
the move has ended, and the new home commits. With --control, it keeps running. --delay=S pauses it S seconds later.
"""

import contextlib
import http.client
import json
import signal
import sys
import threading
import time
from urllib.parse import urlparse

from known_cluster import Cluster, report_result, run_test, wait_until

MAX_DELAY_S = 5


def test_feed_delay(is_control):
    with Cluster(regions=3, nodes_per_region=1, rtt_ms=150) as cluster:
        target, third, source = cluster.nodes
        path = cluster.create_database("game", cluster.regions[2])
        cluster.increment_counter([source], path, 1)
        arrival_times_s, errors = {}, []

        def follow_stream(label, name):
            connection = http.client.HTTPConnection(urlparse(cluster.nodes[name]["url"]).netloc, timeout=60)
            connection.request(
                "GET",
                f"{path}/changes?after=1",
                headers={"Authorization": f"Bearer {cluster.token}", "Accept": "text/event-stream"},
            )
            with contextlib.suppress(OSError, http.client.HTTPException):
                for line in connection.getresponse():
                    if line.startswith(b"data: {"):
                        arrival_times_s[label].setdefault(json.loads(line[6:]).get("sequence"), time.monotonic())

        def follow_polls(label, name, wait_ms):
            after = 1
            for _ in range(500):
                status, page = cluster.send_request(
                    name, "GET", f"{path}/changes?after={after}&wait_ms={wait_ms}", timeout_s=60
                )
                for event in page.get("events", []):
                    arrival_times_s[label].setdefault(event["sequence"], time.monotonic())
                after = page.get("position", after)
                if status != 200:
                    errors.append(f"{label}: {status} {page.get('reason')}")
                    time.sleep(0.2)

        for name in (target, third):
            for label, function, arguments in [
                ("stream", follow_stream, ()),
                ("poll 20000", follow_polls, (20000,)),
                ("poll 900", follow_polls, (900,)),
            ]:
                arrival_times_s[f"{name} {label}"] = {}
                threading.Thread(target=function, args=(f"{name} {label}", name, *arguments), daemon=True).start()
        cluster.increment_counter([source], path, 2)
        time.sleep(2)
        cluster.send_until_final([source], "POST", f"{path}/move", {"home_region": cluster.regions[0]})
        wait_until(
            lambda: cluster.send_request(target, "GET", path)[1].get("home_region") == cluster.regions[0],
            60,
            "the end of the move",
            0.01,
        )
        time.sleep(float(next((flag[8:] for flag in sys.argv if flag.startswith("--delay=")), 0)))
        if not is_control:
            cluster.signal_node(source, signal.SIGSTOP)
        sequence, start_s = cluster.increment_counter([target], path, 1)["sequence"], time.monotonic()
        while time.monotonic() < start_s + 40 and not all(sequence in times_s for times_s in arrival_times_s.values()):
            time.sleep(0.1)
        delays_s = {
            label: max(0, round(times_s.get(sequence, start_s + 40) - start_s, 1))
            for label, times_s in arrival_times_s.items()
        }
        print("errors:", errors)
        return report_result(
            f"each event arrives within {MAX_DELAY_S} s", delays_s, max(delays_s.values()) > MAX_DELAY_S
        )


run_test(test_feed_delay)
