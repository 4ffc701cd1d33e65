"""A shard must commit while two of its three nodes run.

Pauses C for 13 s, kills B and resumes C. With --control, the pause lasts 5 s. With --released, the previous release runs.
With --regions, the database has `survive = "region"`, and the pause lasts 4.5 s (1.5 s with --control).
"""

import os
import signal
import sys
import time

from known_cluster import BINARY, Cluster, run_test


def test_pause_then_kill(is_control):
    spans_regions = "--regions" in sys.argv
    binary = os.environ["KUROSHIO_RELEASED_BINARY"] if "--released" in sys.argv else BINARY
    flags = {"regions": 3, "nodes_per_region": 1} if spans_regions else {"regions": 1}
    pause_s = ((4.5, 1.5) if spans_regions else (13, 5))[is_control]
    with Cluster(binary=binary, **flags) as cluster:
        a, b, c = names = list(cluster.nodes)
        path = cluster.create_database("game", "us-east", survive="region" if spans_regions else "zone")
        cluster.increment_counter(names, path, 5)
        cluster.signal_node(c, signal.SIGSTOP)
        end_s = time.monotonic() + pause_s
        while time.monotonic() < end_s:
            cluster.increment_counter([a], path, 1)
            time.sleep(0.1)
        cluster.stop_nodes(b)
        cluster.signal_node(c, signal.SIGCONT)
        delay_s = cluster.measure_next_commit([a, c], path, 40)
        if delay_s is None:
            print(f"/readyz of {a}:", cluster.send_request(a, "GET", "/readyz"))
            cluster.force_recovery(b)
            print("seconds from the override to a commit:", cluster.measure_next_commit([a, c], path))
        print(f"expected: a commit within 40 s, because {a} and {c} run with their disks and never restarted")
        print("actual:", "none" if delay_s is None else f"after {delay_s} s")
        return int(delay_s is None)


run_test(test_pause_then_kill)
