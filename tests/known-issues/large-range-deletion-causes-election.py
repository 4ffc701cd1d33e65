"""A valid delete_range must not change a leader that gets an eighth of a core.

It removes 10,000 keys of 2 KB with TTLs; with --control, 25 bundles remove them. Transfers after a stall do not count.
"""

import os
import subprocess

from known_cluster import Cluster, SetupError, create_request_id, run_test


def count_elections(is_control):
    with Cluster(regions=1, nodes_per_region=3) as cluster:
        path, names = cluster.create_database("game", cluster.regions[0]), list(cluster.nodes)

        def commit_mutations(mutations):
            """Returns the Raft term of the commit."""
            bundle = {"request_id": create_request_id(), "mutations": mutations}
            reply = cluster.send_until_final(names, "POST", f"{path}/commit", bundle, 60, 12)[1]
            if reply.get("status") != "committed":
                raise SetupError(reply)
            return int(reply["versionstamp"][-4:], 16)

        def count_stalls():
            return sum(cluster.get_log_path(name).read_text().count("the leader has stalled") for name in names)

        for index in range(25):
            keys = [["k", index, os.urandom(995).hex()] for _ in range(400)]
            term = commit_mutations([{"op": "set", "key": key, "value": {"int": 1}, "ttl_ms": 10**7} for key in keys])
        initial_stall_count = count_stalls()
        leader = cluster.nodes[cluster.describe_database(names, path)["leader"]]
        core = str(max(os.sched_getaffinity(0)))
        subprocess.run(["taskset", "-cp", core, str(leader["pid"])], capture_output=True, check=True)
        for _ in range(7):
            cluster.start_process(["taskset", "-c", core, "sh", "-c", "while :; do :; done"], os.devnull)
        for prefix in [["k", index] for index in range(25)] if is_control else [["k"]]:
            commit_mutations([{"op": "delete_range", "range": {"prefix": prefix}}])
        later_term = commit_mutations([{"op": "delete", "key": ["k"]}])
        return max(0, later_term - term - (count_stalls() - initial_stall_count))


def test_range_deletion(is_control):
    election_counts = [count_elections(is_control) for _ in range(6)]
    print(f"expected 0 elections, actual {election_counts}")
    return int(any(election_counts))


run_test(test_range_deletion)
