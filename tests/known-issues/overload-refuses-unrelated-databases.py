"""While one database is overloaded, a gateway refuses a few idle databases of another region, always the same ones.

The cluster has 20,000 databases. The control has 1,000, and the same overload and request rate.
"""

import base64
import collections
import http.client
import json
import os
import threading
import time
from urllib.parse import urlparse

from known_cluster import Cluster, SetupError, create_request_id, run_test

VALUE_BYTES = 250_000
BATCH_CALL_COUNT = 100
SMALL_CALL_COUNT = 100_000


def send_batch(cluster, name, lines):
    """Returns the reply lines of one request to /v1/batch."""
    connection = http.client.HTTPConnection(urlparse(cluster.nodes[name]["url"]).netloc, timeout=30)
    connection.request("POST", "/v1/batch", "\n".join(lines), {"Authorization": f"Bearer {cluster.token}"})
    response = connection.getresponse()
    text = response.read().decode()
    connection.close()
    if response.status != 200:
        raise SetupError(f"POST /v1/batch returned {response.status} {text}")
    return [json.loads(line) for line in text.splitlines() if line]


def encode_commit(database, mutation):
    return json.dumps({"database": database, "commit": {"request_id": create_request_id(), "mutations": [mutation]}})


def test(is_control):
    names = [f"tenant-{index}" for index in range(1_000 if is_control else 20_000)]
    with Cluster(["testing.network.bandwidth_mbit_per_s = 40.0"], regions=2) as cluster:
        far_region, near_region = cluster.regions
        gateway = cluster.list_nodes(near_region)[0]
        cluster.create_database("saves", far_region)
        body = {"databases": [{"name": name, "home_region": near_region} for name in names]}
        status, reply = cluster.send_until_final([gateway], "POST", "/v1/databases", body, 120, 100)
        if status not in (200, 201):
            raise SetupError(f"POST /v1/databases returned {status} {reply}")
        time.sleep(3)
        is_finished, upload_counts = threading.Event(), collections.Counter()
        value = {"bytes": base64.b64encode(os.urandom(VALUE_BYTES)).decode()}

        def upload_value():
            for line in send_batch(
                cluster, gateway, [encode_commit("saves", {"op": "set", "key": ["save"], "value": value})]
            ):
                upload_counts[line["body"].get("reason") or line["body"]["status"]] += 1

        def generate_overload():
            """Offers about five times the capacity of the link."""
            while not is_finished.wait(0.01):
                threading.Thread(target=upload_value, daemon=True).start()

        threading.excepthook = lambda _: upload_counts.update(["failed batch"])
        threading.Thread(target=generate_overload, daemon=True).start()
        time.sleep(4)
        refusals, message = collections.Counter(), None
        for start in range(0, SMALL_CALL_COUNT, BATCH_CALL_COUNT):
            databases = [names[index % len(names)] for index in range(start, start + BATCH_CALL_COUNT)]
            lines = [encode_commit(database, {"op": "add", "key": ["gold"], "amount": 1}) for database in databases]
            for line in send_batch(cluster, gateway, lines):
                if line["status_code"] == 429:
                    refusals[databases[line["index"]]] += 1
                    message = line["body"]["message"]
        is_finished.set()
        print("replies of the overloaded database:", dict(upload_counts))
        if not upload_counts["overloaded"]:
            raise SetupError("the database `saves` was not overloaded")
        print("last refusal of another database:", message)
        print(
            f"expected: no 429 for {len(names)} idle databases of {near_region} while `saves` in {far_region} is overloaded"
        )
        print(f"actual: of {SMALL_CALL_COUNT // len(names)} commits to each, these got 429: {dict(refusals)}")
        return int(bool(refusals))


run_test(test)
