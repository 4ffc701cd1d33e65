"""While the cluster version is 7, a TTL must last about its length, or be refused, on voters that run the new program.

The cluster is founded with KUROSHIO_3FEA47D4_BINARY, and one region of three is upgraded. The wall clocks of its nodes then step
ahead by a day. With --control, the cluster is founded with the new program.
"""

import os
import signal
import time

from known_cluster import BINARY, Cluster, SetupError, create_request_id, report_result, run_test


def test_lock(is_control):
    with Cluster(
        regions=3, rtt_ms=50, binary=BINARY if is_control else os.environ["KUROSHIO_3FEA47D4_BINARY"]
    ) as cluster:
        names, path = cluster.list_nodes("us-west"), cluster.create_database("game", "us-west")
        for name in names:
            cluster.stop_nodes(name, signal_number=signal.SIGTERM)
            cluster.nodes[name]["command"][0] = BINARY
            cluster.start_nodes(name)
            cluster.wait_until_ready(name)
        if not all(cluster.inject_faults(name, clock_offset_ms=86_400_000) for name in names):
            raise SetupError("PUT /v1/node/faults failed")
        time.sleep(5)
        bundle = {
            "request_id": create_request_id(),
            "mutations": [{"op": "set", "key": ["lock"], "value": {"int": 1}, "ttl_ms": 1000}],
        }
        status = cluster.send_until_final(names, "POST", f"{path}/commit", bundle, 3)[0]
        time.sleep(3)
        entry = cluster.send_until_final(names, "POST", f"{path}/read", {"keys": [["lock"]]})[1]["entries"][0]
        state = f"expires in {entry['expires_at_ms'] / 1000 - time.time():.0f} s" if entry else "is absent"
        return report_result(
            "the lock of 1 s is refused or absent after 3 s", f"HTTP {status}; the lock {state}", bool(entry)
        )


run_test(test_lock)
