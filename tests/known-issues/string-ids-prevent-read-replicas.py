"""A busy database whose rows fit into memory must get a read replica.

A database has one row, and 240,000 earlier commits under string ids. With --control, those commits have UUIDv7s.
"""

import http.client
import json
import threading
import time
from urllib.parse import urlparse

from known_cluster import Cluster, SetupError, create_request_id, report_result, run_test

SETTINGS = ["read_offload.busy_us_per_s = 100", "read_offload.server_us_per_s = 100"]
BATCH_COUNT, CALL_COUNT = 240, 1000


def test_read_replica(is_control):
    with Cluster(SETTINGS, regions=1, nodes_per_region=4) as cluster:
        names = list(cluster.nodes)
        path = cluster.create_database("game", cluster.regions[0])
        connection = http.client.HTTPConnection(urlparse(cluster.nodes[names[0]]["url"]).netloc, timeout=30)
        mutations = [{"op": "add", "key": ["counter"], "amount": 1}]
        for batch_index in range(BATCH_COUNT):
            ids = [
                create_request_id() if is_control else f"order/{batch_index}/{index}/".ljust(128, "x")
                for index in range(CALL_COUNT)
            ]
            lines = [
                json.dumps({"database": "game", "commit": {"request_id": id, "mutations": mutations}}) for id in ids
            ]
            connection.request("POST", "/v1/batch", "\n".join(lines), {"Authorization": f"Bearer {cluster.token}"})
            connection.getresponse().read()
        if (counter := cluster.read_counter(names, path)) < BATCH_COUNT * CALL_COUNT * 0.95:
            raise SetupError(f"counter is {counter}, expected {BATCH_COUNT * CALL_COUNT}")

        def run_reader():
            for _ in range(5000):
                cluster.send_request(names[0], "POST", f"{path}/read", {"keys": [["counter"]]})
                time.sleep(0.005)

        threading.Thread(target=run_reader, daemon=True).start()
        time.sleep(15)
        description = cluster.describe_database(names, path)
        log_lines = [
            line
            for name in names
            for line in cluster.get_log_path(name).read_text().splitlines()
            if "read replica" in line
        ]
        actual = (
            f"read_replicas {description['read_replicas']}, size_bytes {description['size_bytes']}; log {log_lines[:1]}"
        )
        return report_result("a read replica of a database with 1 row", actual, not description["read_replicas"])


run_test(test_read_replica)
