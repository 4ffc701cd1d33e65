"""Many overloaded region-survivable databases must not get the other databases of their shard refused.

Offers 60 commits/s of 200 kB to 40 databases over links of 40 Mbit/s, beside 30 small commits/s through another gateway.
About every second episode shows the bug. With --control, it offers 3 large commits/s.
"""

import base64
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from known_cluster import Cluster, SetupError, create_request_id, run_test

EPISODE_COUNT = 8
EPISODE_DURATION_S = 15
RECOVERY_DURATION_S = 8


def send_commits(
    cluster: Cluster, gateway: str, paths: list[str], mutations: list[dict], commits_per_s: int
) -> Counter[int]:
    """Sends commits to `paths` in turn at a fixed rate, and returns the counts of their HTTP statuses."""
    start_s, replies = time.monotonic(), []
    with ThreadPoolExecutor(commits_per_s * EPISODE_DURATION_S) as pool:
        for index in range(commits_per_s * EPISODE_DURATION_S):
            time.sleep(max(0, start_s + index / commits_per_s - time.monotonic()))
            commit = {"request_id": create_request_id(), "mutations": mutations}
            call = {"database": paths[index % len(paths)].rsplit("/", 1)[1], "commit": commit}
            replies.append(pool.submit(cluster.send_request, gateway, "POST", "/v1/batch", call, 40))
    return Counter(line.get("status_code", status) for status, line in (reply.result() for reply in replies))


def test_isolation(is_control: bool) -> int:
    save = [{"op": "set", "key": ["save"], "value": {"bytes": base64.b64encode(os.urandom(200_000)).decode()}}]
    addition = [{"op": "add", "key": ["gold"], "amount": 1}]
    settings = ["testing.network.bandwidth_mbit_per_s = 40.0"]
    with Cluster(settings, regions=3) as cluster, ThreadPoolExecutor(1) as pool:
        names = cluster.list_nodes("us-east")
        paths = [cluster.create_database(f"game-{index}", "us-east", survive="region") for index in range(43)]
        for path in paths:
            cluster.increment_counter(names, path, 1)
        for _ in range(1 if is_control else EPISODE_COUNT):
            heavy_counts = pool.submit(send_commits, cluster, names[0], paths[3:], save, 3 if is_control else 60)
            light_counts = send_commits(cluster, names[1], paths[:3], addition, 30)
            if not heavy_counts.result()[200] or not (is_control or heavy_counts.result()[429]):
                raise SetupError(f"the large commits caused no overload: {heavy_counts.result()}")
            if light_counts[429]:
                break
            time.sleep(RECOVERY_DURATION_S)
        print(f"expected: no 429 for the small commits\nactual: {dict(light_counts)}")
        return int(light_counts[429] > 0)


run_test(test_isolation)
