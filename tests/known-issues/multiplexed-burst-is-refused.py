"""A burst of batches during a pause must be delayed, not refused.

Sends 60 commits of 900 kB at once to a node with `memory_mib = 512`, while all fsyncs stall for 2 s. With --control, it sends 5.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from known_cluster import Cluster, SetupError, create_request_id, run_test


def test_burst(is_control: bool) -> int:
    commit_count = 5 if is_control else 60
    mutations = [{"op": "set", "key": [index], "value": {"json": "x" * 60_000}} for index in range(15)]
    with Cluster(["memory_mib = 512"], regions=1) as cluster, ThreadPoolExecutor(commit_count) as pool:
        names = list(cluster.nodes)
        path = cluster.create_database("game", "us-east")
        cluster.increment_counter(names, path, 5)
        for name in names:
            cluster.inject_faults(name, fsync_stall_ms=2000)
        commits = [{"request_id": create_request_id(), "mutations": mutations} for _ in range(commit_count)]
        calls = [{"database": "game", "commit": commit} for commit in commits]
        replies = [pool.submit(cluster.send_request, names[0], "POST", "/v1/batch", call) for call in calls]
        time.sleep(2)
        for name in names:
            cluster.inject_faults(name, fsync_stall_ms=0)
        results = [reply.result() for reply in replies]
        status_counts = Counter(line.get("status_code", status) for status, line in results)
        if not status_counts[200]:
            raise SetupError(f"no commit succeeded: {replies[0].result()}")
        print(f"expected: no 429 for {commit_count} commits\nactual: {dict(status_counts)}")
        return int(status_counts[429] > 0)


run_test(test_burst)
