"""64 valid eventual reads of one database, each sent once, make the requests of other databases time out.

`--control` sends the same reads with one range each.
"""

import collections
import os
import sys
import threading
import time

from pipeline_cluster import Cluster, require_setup

READ_COUNT, OBSERVATION_S = 64, 60
RANGE_COUNT = 1 if "--control" in sys.argv else 100
CONSISTENCY = "strong" if "--strong" in sys.argv else "eventual"


def send_counts(statuses):
    ranges = [{"prefix": ["item"], "start": ["item", index], "count": True} for index in range(RANGE_COUNT)]
    body = {"consistency": CONSISTENCY, "ranges": ranges}
    statuses.append(cluster.send_request(cluster.nodes[0], "POST", f"{path}/read", body, token=read_token)[0])


def list_neighbor(neighbor_path, results):
    """Lists the one key of another database, twice per second."""
    while (request_start_s := time.monotonic() - start_s) < OBSERVATION_S:
        status, _ = cluster.send_request(
            cluster.nodes[1], "POST", f"{neighbor_path}/read", {"ranges": [{"prefix": []}]}
        )
        results.append((status, request_start_s))
        time.sleep(0.5)


# The cluster shares 4 cores, so that the result does not depend on the size of the machine.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
with Cluster("--regions", "1", "--set", "memory_mib = 512") as cluster:
    path = cluster.create_database("reports")
    neighbor_paths = [cluster.create_database(f"neighbor-{index}") for index in range(6)]
    scope = {"databases": ["reports"], "access": "read"}
    read_token = cluster.send_until_final(cluster.nodes[0], "POST", "/v1/tokens", scope)[1]["token"]
    for neighbor_path in neighbor_paths:
        cluster.commit_mutations(neighbor_path, [{"op": "add", "key": ["gold"], "amount": 1}])
    for first_index in range(0, 10_000, 100):
        mutations = [
            {"op": "set", "key": ["item", first_index + offset], "value": {"string": os.urandom(4000).hex()}}
            for offset in range(100)
        ]
        require_setup(cluster.commit_mutations(path, mutations)["status"] == "committed", "a write failed")
    time.sleep(2)
    start_s, statuses, results = time.monotonic(), [], []
    threads = [
        threading.Thread(target=list_neighbor, args=(neighbor_path, results)) for neighbor_path in neighbor_paths
    ]
    threads += [threading.Thread(target=send_counts, args=(statuses,)) for _ in range(READ_COUNT)]
    for thread in threads:
        thread.start()
        time.sleep(0.07)
    for thread in threads:
        thread.join()
    print(f"statuses of the counting reads: {dict(collections.Counter(statuses))}")
    print(f"leaders that stalled: {len(cluster.find_log_lines('the leader has stalled'))}")
failure_times_s = [request_start_s for status, request_start_s in results if status != 200]
print("expected: every read of the 6 other databases returns 200")
print(
    f"actual: {dict(collections.Counter(status for status, _ in results))}"
    + (f"; the last failed read started after {max(failure_times_s):.0f} s" if failure_times_s else "")
)
sys.exit(int(bool(failure_times_s)))
