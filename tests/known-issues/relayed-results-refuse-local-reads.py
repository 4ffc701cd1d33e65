"""Remote readers overload one database, and the ingresses of its region refuse local reads of the other databases.

The control has 6 remote readers.
"""

import collections
import threading
import time

from known_cluster import Cluster, SetupError, create_request_id, run_test
from open_loop import Flow, build_value

KEYS = [["level", index] for index in range(3)]
READER_COUNT = 240


def store_values(cluster, name, keys, size_bytes):
    path = cluster.create_database(name, cluster.regions[0])
    mutations = [{"op": "set", "key": key, "value": build_value(size_bytes)} for key in keys]
    bundle = {"request_id": create_request_id(), "mutations": mutations}
    status, reply = cluster.send_until_final(cluster.list_nodes(cluster.regions[0]), "POST", f"{path}/commit", bundle)
    if reply.get("status") != "committed":
        raise SetupError(f"the commit to {name} returned {status} {reply}")


def test(is_control):
    with Cluster(["testing.network.bandwidth_mbit_per_s = 40.0", "memory_mib = 1024"], regions=2) as cluster:
        home_nodes, remote_nodes = map(cluster.list_nodes, cluster.regions)
        store_values(cluster, "levels", KEYS, 250_000)
        for index in range(3):
            store_values(cluster, f"shop-{index}", [["catalog"]], 10_000)
        heavy_counts, is_finished = collections.Counter(), threading.Event()

        def download_levels(name):
            while not is_finished.is_set():
                status, reply = cluster.send_request(name, "POST", "/v1/databases/levels/read", {"keys": KEYS}, 60)
                heavy_counts[reply.get("reason", status)] += 1
                time.sleep(0.2)

        light = Flow(
            cluster,
            home_nodes[:1],
            lambda index: {"database": f"shop-{index % 3}", "read": {"keys": [["catalog"]]}},
            30,
            0,
            25,
        )
        for index in range(6 if is_control else READER_COUNT):
            threading.Thread(target=download_levels, args=(remote_nodes[index % 3],), daemon=True).start()
        light.wait_for_replies()
        is_finished.set()
        print("remote reads of 750 kB from `levels`:", dict(heavy_counts))
        print("expected: no 429 for 30 local reads/s of 10 kB from three other databases")
        print("actual:", light.describe_results())
        return int(light.counts["overloaded"] > 0)


run_test(test)
