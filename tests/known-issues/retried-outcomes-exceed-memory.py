"""One batch that retries 200 rejected bundles makes the leader load all their outcomes at once, far beyond `memory_mib`.

`--control` retries the same bundles one at a time. It needs about 1.5 GB of disk.
"""

import collections
import json
import sys

from storage_cluster import Cluster, SetupError, create_request_id, run_script

MEMORY_MIB = 512
BUNDLE_COUNT = 200
CHECK_COUNT = 80
VALUE_BYTES = 60000


def main():
    with Cluster(12320, (1,), memory_mib=MEMORY_MIB) as cluster:
        path, node = cluster.create_database("documents"), cluster.nodes[0]
        for index in range(CHECK_COUNT):
            cluster.commit_mutations(path, [{"op": "set", "key": [index], "value": {"string": "x" * VALUE_BYTES}}])
        checks = [{"key": [index], "versionstamp": None} for index in range(CHECK_COUNT)]
        bundles = [{"request_id": create_request_id(), "checks": checks} for _ in range(BUNDLE_COUNT)]
        send_serially = lambda: [
            cluster.send_until_final("POST", f"{path}/commit", bundle)["reason"] for bundle in bundles
        ]
        if set(reasons := send_serially()) != {"check_failed"}:
            raise SetupError(f"the reasons are {set(reasons)}, expected check_failed")
        initial_peak_mib = node.read_peak_memory_mib()
        if not 0 < initial_peak_mib <= MEMORY_MIB:
            raise SetupError(f"the peak before the retries is {initial_peak_mib} MiB")
        if "--control" in sys.argv:
            replies = send_serially()
        else:
            body = "\n".join(json.dumps({"database": "documents", "commit": bundle}) for bundle in bundles).encode()
            lines = cluster.send_request(node, "POST", "/v1/batch", body, 60)[1].get("text", "").split("\n")
            replies = [json.loads(line)["body"]["reason"] for line in lines if line]
        peak_mib = node.read_peak_memory_mib()
        print(f"replies to the retries: {dict(collections.Counter(replies))}")
        print(f"expected: peak resident memory of at most {MEMORY_MIB} MiB")
        print(
            f"actual:   {initial_peak_mib} MiB before the retries, {peak_mib} MiB after them; exit code {node.process.poll()}"
        )
        return int(peak_mib > MEMORY_MIB or not node.is_running())


run_script(main)
