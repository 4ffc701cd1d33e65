"""Cuts off one region of three, and reads its local replica. `--control` leaves the partition out."""

import time

from known_cluster import Cluster, SetupError, run_test, wait_until


def test_local_reads(is_control):
    with Cluster(regions=3, nodes_per_region=1, rtt_ms=50) as cluster:
        home, second, isolated = cluster.nodes
        path = cluster.create_database("game", cluster.regions[0], survive="region")
        cluster.add_to_counter([home], path)
        read = {"keys": [["counter"]], "consistency": "eventual"}
        wait_until(
            lambda: cluster.send_request(isolated, "POST", f"{path}/read", read)[1].get("entries", [None])[0],
            20,
            "the replicated counter",
        )
        time.sleep(3)
        if not is_control:
            for name, peers in {isolated: [home, second], home: [isolated], second: [isolated]}.items():
                if not cluster.inject_faults(name, blocked_peers=peers):
                    raise SetupError(f"{name} refused blocked_peers")
        time.sleep(7)
        results = {"eventual read": cluster.send_request(isolated, "POST", f"{path}/read", read)}
        for operation, (status, reply) in results.items():
            print(f"{operation}: expected 200, actual {status} {str(reply)[:160]}")
        return int(any(status != 200 for status, _ in results.values()))


run_test(test_local_reads)
