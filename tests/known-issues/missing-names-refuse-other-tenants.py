"""One tenant's calls for databases that do not exist fill the node's queue of catalog lookups, so another tenant gets 429.

`--control` sends the same load to a database that exists.
"""

import itertools

from access_harness import *

CALLER_COUNT, CALLS_PER_BATCH, DURATION_S = 6, 1000, 15


def check_lookup_isolation():
    with Cluster(regions=3, nodes_per_region=1, rtt_ms=50) as cluster:
        home_node, remote_node = cluster.nodes[0], cluster.nodes[2]
        cluster.create_database("tenant", home_region=cluster.regions[2])
        token, neighbor_token = (
            cluster.create_token(["tenant*"], "read")["token"],
            cluster.create_token(["other-*"], "admin")["token"],
        )
        deadline, numbers, status_counts, refusals = (
            time.monotonic() + DURATION_S,
            itertools.count(),
            collections.Counter(),
            [],
        )

        def send_reads():
            while time.monotonic() < deadline:
                names = ["tenant" if IS_CONTROL else f"tenant-{next(numbers)}" for _ in range(CALLS_PER_BATCH)]
                send_batch(
                    cluster, remote_node, [{"database": name, "read": {"keys": [["profile"]]}} for name in names], token
                )

        def record_reply(step, status, reply):
            status_counts[f"{step} {status}"] += 1
            refusals.extend([reply["message"]] if status == 429 else [])

        def use_new_databases():
            while time.monotonic() < deadline:
                name = f"other-{next(numbers)}"
                record_reply(
                    "description of an unused name",
                    *cluster.send_request(remote_node, "GET", f"/v1/databases/{name}", token=neighbor_token),
                )
                cluster.require_reply(
                    home_node, "PUT", f"/v1/databases/{name}", {"home_region": cluster.regions[0]}, neighbor_token
                )
                record_reply("first commit", *cluster.commit_mutations(remote_node, name, [], neighbor_token))

        threads = [threading.Thread(target=target) for target in [send_reads] * CALLER_COUNT + [use_new_databases] * 3]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        require(status_counts, "the other tenant has made no call")
        return (
            bool(refusals),
            "no call of the other tenant gets 429",
            f"{dict(sorted(status_counts.items()))} {refusals[:1]}",
        )


run_check(check_lookup_isolation)
