"""One batch of counting reads within the limits must not delay the commits of other databases for seconds.

Each of 250 reads counts 10,000 keys 100 times. The keys were committed just before, so they are unapplied.
With --control, each read counts them once. APPLY_DELAY_S (default 0) delays the reads.
"""

import collections
import json
import os
import threading
import time
import urllib.request
from pathlib import Path

from known_cluster import Cluster, report_result, run_test

MAX_LATENCY_S = 2


def test_counting_reads(is_control):
    with Cluster(regions=1) as cluster:
        names = list(cluster.nodes)
        path, *other_paths = [cluster.create_database(f"db{index}", "us-east") for index in range(6)]
        shards = {each_path: cluster.find_shard(names, each_path) for each_path in [path, *other_paths]}
        for start in range(0, 10_000, 1000):
            cluster.commit_mutations(
                names, path, [{"op": "set", "key": ["k", start + index], "value": {"int": 1}} for index in range(1000)]
            )
        time.sleep(float(os.environ.get("APPLY_DELAY_S", "0")))
        read = {"ranges": [{"prefix": ["k"], "count": True}] * (1 if is_control else 100)}
        body = "\n".join([json.dumps({"database": "db0", "read": read})] * 250).encode()
        is_finished, latencies_s = threading.Event(), collections.defaultdict(list)
        results = collections.Counter()

        def measure_commits(other_path):
            while not is_finished.wait(0.02):
                start_s = time.monotonic()
                reply = cluster.add_to_counter(names[1:], other_path, 0, 12)[1]
                latencies_s[other_path].append(round(time.monotonic() - start_s, 2))
                results[reply.get("message", reply.get("status"))] += 1

        threads = [threading.Thread(target=measure_commits, args=(other_path,)) for other_path in other_paths]
        for thread in threads:
            thread.start()
        request = urllib.request.Request(
            cluster.nodes[names[0]]["url"] + "/v1/batch", body, {"Authorization": f"Bearer {cluster.token}"}
        )
        replies = [json.loads(line) for line in urllib.request.urlopen(request, timeout=60) if line.strip()]
        time.sleep(1)
        is_finished.set()
        for thread in threads:
            thread.join()
        cluster.print_event(
            "reads on shard", shards[path], collections.Counter(reply["body"].get("reason") for reply in replies)
        )
        memory_mib = [
            int(Path(f"/proc/{node['pid']}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
            for node in cluster.nodes.values()
        ]
        cluster.print_event(
            "other commits",
            dict(results),
            "peak MiB",
            memory_mib,
            "terms",
            [replica["term"] for replica in cluster.list_replicas(names[0])],
        )
        maxima_s = [(shards[other_path], max(latencies_s[other_path])) for other_path in other_paths]
        is_broken = max(latency_s for _, latency_s in maxima_s) > MAX_LATENCY_S or set(results) != {"committed"}
        return report_result(
            f"other commits within {MAX_LATENCY_S} s",
            f"the slowest commit of each other database, with its shard: {maxima_s}",
            is_broken,
        )


run_test(test_counting_reads)
