"""A key must expire although all clocks were a day ahead during an earlier commit."""

import time

from known_cluster import Cluster, SetupError, run_test


def test_expiry(is_control):
    with Cluster(regions=1) as cluster:
        names, path = list(cluster.nodes), cluster.create_database("game", "us-east")
        for offset_ms in (0 if is_control else 86_400_000, 1):
            for name in names:
                cluster.inject_faults(name, clock_offset_ms=offset_ms)
            time.sleep(5)
            mutations = [{"op": "set", "key": ["lock"], "value": {"int": 1}, "ttl_ms": 1000}]
            status, reply = cluster.send_until_final(
                names, "POST", f"{path}/commit", {"request_id": f"lock/{offset_ms}", "mutations": mutations}
            )
            if status != 200:
                raise SetupError(f"the commit returned {status} {reply}, expected 200")
        time.sleep(10)
        entries = cluster.send_until_final(names, "POST", f"{path}/read", {"keys": [["lock"]]})[1]["entries"]
        print(f"expected: [None]\nactual: {entries}")
        return int(entries != [None])


run_test(test_expiry)
