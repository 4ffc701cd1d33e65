"""Restarts all nodes, and expects no notice of a detour to a node's own region. `--control` leaves the restart out."""

import re
import time

from known_cluster import Cluster, run_test


def test_notices(is_control):
    with Cluster(regions=3, nodes_per_region=3, rtt_ms=40) as cluster:
        cluster.wait_until_ready(*cluster.nodes)
        cluster.wait_until_healthy()
        time.sleep(8)
        if not is_control:
            cluster.upgrade_nodes()
        notices, deadline_s = set(), time.monotonic() + 6
        while time.monotonic() < deadline_s:
            reply = cluster.send_request(next(iter(cluster.nodes)), "GET", "/v1/cluster/status")[1]
            for notice in reply.get("notices", []) if reply.get("problems") == [] else []:
                match = re.match(r"(\S+): its requests to region (\S+) take a detour", notice)
                if match and cluster.nodes[match[1]]["region"] == match[2]:
                    notices.add(notice)
            time.sleep(0.3)
        print(f"expected 0 notices, actual {len(notices)}: {sorted(notices)[:2]}")
        return int(bool(notices))


run_test(test_notices)
