"""One token keeps 6,000 commits of 3 KB in flight, spread over its 10,000 databases. They fill the router, and another tenant's commits get 429.

The disks take 50 ms per fsync. `--control` sends the same load to one database.
"""

from access_harness import *

DATABASE_COUNT, BATCH_LENGTH, CONCURRENCY, DURATION_S = 10_000, 100, 6000, 20
NAMES = [f"tenant-{index}" for index in range(DATABASE_COUNT)]
MUTATION = encode_field(
    4, encode_field(1, encode_field(1, b"\x02profile\x00") + encode_field(2, encode_field(2, b"x" * 3000)))
)


def check_router_isolation():
    with Cluster(fsync_delay_ms=50) as cluster:
        neighbor_names = [f"other-{index}" for index in range(8)]
        create_databases(cluster, neighbor_names, cluster.token)
        token, neighbor_token = (
            cluster.create_token(["tenant-*"], "admin")["token"],
            cluster.create_token(["other-*"], "write")["token"],
        )
        definitions = [{"name": name, "home_region": cluster.regions[0], "feed_retention_ms": 1000} for name in NAMES]
        cluster.require_reply(cluster.nodes[0], "POST", "/v1/databases", {"databases": definitions}, token)
        stream, deadline = ExchangeStream(cluster.nodes[0], token), time.monotonic() + DURATION_S
        with NeighborProbe(cluster, neighbor_names, neighbor_token) as probe:
            while time.monotonic() < deadline and stream.request_count < 100_000:
                names = [
                    NAMES[0 if IS_CONTROL else (stream.request_count + index) % DATABASE_COUNT]
                    for index in range(BATCH_LENGTH)
                ]
                stream.send_requests(
                    [
                        encode_field(2, encode_field(1, name) + encode_field(2, create_request_id()) + MUTATION)
                        for name in names
                    ]
                )
                stream.wait_for_replies(CONCURRENCY)
            stream.wait_for_replies()
        return (
            bool(probe.failures),
            "no commit of another tenant is refused",
            f"{probe.describe_result()}; {stream.request_count} commits of the heavy tenant",
        )


run_check(check_router_isolation)
