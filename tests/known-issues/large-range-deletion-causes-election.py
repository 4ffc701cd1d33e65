"""A valid delete_range must not change the leader of its shard. It removes 10,000 keys of 2 KB with TTLs; with --control, 25 bundles remove them."""

import os
import time

from replication_cluster import Cluster, SetupError, create_request_id, run_test


def test_range_deletion(is_control):
    with Cluster(regions=1, nodes_per_region=3) as cluster:
        path, names, election_count = cluster.create_database("game", cluster.regions[0]), list(cluster.nodes), 0

        def commit_mutations(mutations):
            """Returns the Raft term of the commit."""
            reply = cluster.send_until_final(
                names, "POST", f"{path}/commit", {"request_id": create_request_id(), "mutations": mutations}, 60, 12
            )[1]
            if reply.get("status") != "committed":
                raise SetupError(reply)
            return int(reply["versionstamp"][-4:], 16)

        for _ in range(4):
            for index in range(25):
                term = commit_mutations(
                    [
                        {"op": "set", "key": ["k", index, os.urandom(995).hex()], "value": {"int": 1}, "ttl_ms": 10**7}
                        for _ in range(400)
                    ]
                )
            start_s = time.monotonic()
            for prefix in [["k", index] for index in range(25)] if is_control else [["k"]]:
                later_term = commit_mutations([{"op": "delete_range", "range": {"prefix": prefix}}])
            cluster.print_event(f"the deletion took {time.monotonic() - start_s:.2f} s; terms {term} and {later_term}")
            election_count += later_term - term
        print(f"expected 0 elections, actual {election_count}")
        return int(election_count > 0)


run_test(test_range_deletion)
