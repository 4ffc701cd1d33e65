"""One pop over a long run of deleted keys deposes the shard's leader.

`--control` pops under another prefix.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pipeline_cluster import Cluster, create_request_id, require_setup

BUNDLE_COUNT, KEYS_PER_BUNDLE = 8000, 1000
PREFIX = ["other"] if "--control" in sys.argv else ["queue"]


def write_keys(template, bundle_index):
    mutations = ",".join(template % (bundle_index * KEYS_PER_BUNDLE + index) for index in range(KEYS_PER_BUNDLE))
    content = f'{{"request_id":"{create_request_id()}","mutations":[{mutations}]}}'.encode()
    outcome = cluster.send_until_final(cluster.nodes[bundle_index % 3], "POST", f"{path}/commit", content)[1]
    return outcome.get("status") == "committed"


def get_term():
    return int(cluster.commit_mutations(path, [{"op": "add", "key": ["count"], "amount": 1}])["versionstamp"][16:], 16)


with Cluster("--regions", "1", "--set", "memory_mib = 512") as cluster:
    path = cluster.create_database("game", feed_retention_ms=1000)
    for template in ('{"op":"set","key":["queue",%d],"value":{"int":1}}', '{"op":"delete","key":["queue",%d]}'):
        with ThreadPoolExecutor(4) as executor:
            require_setup(
                all(executor.map(lambda index: write_keys(template, index), range(BUNDLE_COUNT))), "a write failed"
            )
    time.sleep(1)
    first_term, first_stalls, start_s = get_term(), cluster.find_log_lines("the leader has stalled"), time.monotonic()
    outcome = cluster.commit_mutations(path, [{"op": "pop", "prefix": PREFIX, "count": 1}])
    print(f"the pop returned {outcome['reason']} after {time.monotonic() - start_s:.1f} s")
    election_count = get_term() - first_term
    stalls = [line for line in cluster.find_log_lines("the leader has stalled") if line not in first_stalls]
print(*stalls, sep="\n")
print("expected: 0 elections during the pop")
print(f"actual: {election_count}")
sys.exit(int(election_count > 0 and bool(stalls)))
