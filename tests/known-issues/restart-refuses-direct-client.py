"""A rolling restart must give no client an error.

Restarts one node gracefully while a client without retries commits through its address. With --control, the client uses another node.
"""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from known_cluster import Cluster, create_request_id, run_test


def test_direct_client(is_control):
    with Cluster(regions=1) as cluster, ThreadPoolExecutor() as executor:
        restarted_name, other_name, _ = cluster.nodes
        path = cluster.create_database("game", "us-east")

        def restart_node():
            cluster.stop_nodes(restarted_name, signal_number=signal.SIGTERM)
            cluster.start_nodes(restarted_name)
            cluster.wait_until_ready(restarted_name)

        restart, status_counts = executor.submit(restart_node), Counter()
        while not restart.done():
            body = {"request_id": create_request_id(), "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]}
            status, _ = cluster.send_request(
                other_name if is_control else restarted_name, "POST", f"{path}/commit", body
            )
            status_counts[status] += 1
            time.sleep(0.01)
        restart.result()
        print(f"expected: only 200\nactual:   {dict(status_counts)}")
        return int(set(status_counts) != {200})


run_test(test_direct_client)
