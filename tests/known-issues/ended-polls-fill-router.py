"""A tenant polls the feed of each of its databases once, 1,000 at a time. Each answered poll leaves a 10 s poll of the node behind,
which no share of the token covers. Those fill the router, and another tenant's commits get 429.

`--control` sends the same polls with `wait_ms` 0, which start no window.
"""

from access_harness import *

DATABASE_COUNT, BATCH_LENGTH, MEMORY_MIB = 100_000, 1000, 512
NAMES = [f"tenant-{index}" for index in range(DATABASE_COUNT)]


def encode_poll(name):
    """Encodes `changes` with `after` 0 and `omit_empty`."""
    return encode_field(
        6, encode_field(1, name) + encode_field(2, 0) + encode_field(4, 0 if IS_CONTROL else 1) + encode_field(8, 1)
    )


def check_poll_isolation():
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        node, neighbor_names = cluster.nodes[0], [f"other-{index}" for index in range(4)]
        for name in neighbor_names:
            cluster.create_database(name)
        token, neighbor_token = (
            cluster.create_token(["tenant-*"], "admin")["token"],
            cluster.create_token(["other-*"], "write")["token"],
        )
        create_databases(cluster, NAMES, token)
        polls, stream = list(map(encode_poll, NAMES)), ExchangeStream(node, token)
        with NeighborProbe(cluster, neighbor_names, neighbor_token) as probe:
            start_s = time.monotonic()
            for start in range(0, DATABASE_COUNT, BATCH_LENGTH):
                stream.send_requests(polls[start : start + BATCH_LENGTH])
                stream.wait_for_replies()
            duration_s, window_count = time.monotonic() - start_s, cluster.get_metric(node, "kuroshio_feed_windows")
            time.sleep(12)
        peak_mib = read_memory_mib(node, "VmHWM")
        print(f"the polls took {duration_s:.1f} s")
        return (
            bool(probe.failures) or peak_mib > MEMORY_MIB,
            f"no commit of another tenant is refused, and the node stays within {MEMORY_MIB} MiB",
            f"{probe.describe_result()}; {window_count:.0f} feed windows after the last reply; peak {peak_mib} MiB",
        )


run_check(check_poll_isolation)
