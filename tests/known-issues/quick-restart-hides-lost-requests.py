"""A leader dies with 10,000 speculated bundles of a remote gateway, and restarts at once. Most of them time out, although the
shard has a new leader within a second.

The control restarts the node after 1.5 s. A trial that shows nothing is repeated, because the restart must take under about 0.4 s.
"""

import collections
import http.client
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlparse

from known_cluster import Cluster, SetupError, run_test, wait_until
from open_loop import Flow, build_commit

ADDITION = {"op": "add", "key": ["gold"], "amount": 1}
BATCH_COUNT, BATCH_CALL_COUNT, TRIAL_COUNT = 10, 1000, 16


def run_trial(restart_delay_s):
    """Returns the count of each outcome."""
    bodies = [
        "\n".join(json.dumps(build_commit("game", ADDITION)) for _ in range(BATCH_CALL_COUNT))
        for _ in range(BATCH_COUNT)
    ]
    with Cluster(["memory_mib = 2400"], regions=2) as cluster:
        path = cluster.create_database("game", cluster.regions[0])
        home_nodes, remote_nodes = map(cluster.list_nodes, cluster.regions)
        leader = cluster.describe_database(home_nodes, path)["leader"]
        # The first ingress of this gateway is the leader's node.
        gateway = remote_nodes[home_nodes.index(leader)]
        cluster.increment_counter([gateway], path, 3)

        def send_batch(body):
            connection = http.client.HTTPConnection(urlparse(cluster.nodes[gateway]["url"]).netloc, timeout=60)
            connection.request("POST", "/v1/batch", body, {"Authorization": f"Bearer {cluster.token}"})
            return connection.getresponse().read()

        def count_speculated_bundles():
            text = cluster.send_request(leader, "GET", "/metrics")[1].get("text", "")
            return sum(map(float, re.findall(r"^kuroshio_pipeline_speculated_bundles\S* (\S+)$", text, re.MULTILINE)))

        steady = Flow(cluster, [gateway], lambda _: build_commit("game", ADDITION), 100, 0, 4)
        if not cluster.inject_faults(leader, is_writer_paused=True):
            raise SetupError(f"PUT /v1/node/faults failed on {leader}")
        with ThreadPoolExecutor(BATCH_COUNT) as executor:
            texts = executor.map(send_batch, bodies)
            wait_until(
                lambda: count_speculated_bundles() >= BATCH_COUNT * BATCH_CALL_COUNT,
                5,
                "the speculation of all bundles",
            )
            time.sleep(0.3)
            cluster.stop_nodes(leader)
            time.sleep(restart_delay_s)
            cluster.start_nodes(leader)
            failover_s = cluster.measure_next_commit([name for name in home_nodes if name != leader], path)
            replies = [json.loads(line)["body"] for text in texts for line in text.splitlines() if line]
        steady.wait_for_replies()
        counts = collections.Counter(reply.get("reason", reply["status"]) for reply in replies)
        cluster.print_event(dict(counts), f"a new local commit took {failover_s} s")
        return counts


def test(is_control):
    for _ in range(TRIAL_COUNT):
        counts = run_trial(1.5 if is_control else 0)
        if counts["committed"] != BATCH_COUNT * BATCH_CALL_COUNT:
            break
    print(f"expected: the failover only delays the {BATCH_COUNT * BATCH_CALL_COUNT} commits")
    print("actual:", dict(counts))
    return int(counts["committed"] != BATCH_COUNT * BATCH_CALL_COUNT)


run_test(test)
