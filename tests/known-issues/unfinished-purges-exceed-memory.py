"""A tenant commits one bundle of 100 purges to each of its databases, 200 at a time. The unfinished purges take the nodes beyond `memory_mib`.

`--control` sends `delete_range` with the same bounds.
"""

from access_harness import *

DATABASE_COUNT, PURGE_COUNT, BATCH_LENGTH, MEMORY_MIB, TIMEOUT_S = 50_000, 100, 50, 512, 200
NAMES = [f"tenant-{index}" for index in range(DATABASE_COUNT)]


def encode_mutation(index):
    prefix = b"\x02" + f"season-{index:03}".ljust(70, "x").encode() + b"\0"
    return encode_field(
        4, encode_field(3 if IS_CONTROL else 12, encode_field(1, prefix + b"\0") + encode_field(2, prefix + b"\xff"))
    )


def check_purge_memory():
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        token = cluster.create_token(["tenant-*"], "admin")["token"]
        create_databases(cluster, NAMES, token)
        mutations, stream = b"".join(map(encode_mutation, range(PURGE_COUNT))), ExchangeStream(cluster.nodes[0], token)
        read_peaks_mib = lambda: [read_memory_mib(node, "VmHWM") for node in cluster.nodes]
        initial_mib, deadline = read_peaks_mib(), time.monotonic() + TIMEOUT_S
        for start in range(0, DATABASE_COUNT, BATCH_LENGTH):
            stream.send_requests(
                [
                    encode_field(2, encode_field(1, name) + encode_field(2, create_request_id()) + mutations)
                    for name in NAMES[start : start + BATCH_LENGTH]
                ]
            )
            stream.wait_for_replies(3 * BATCH_LENGTH)
            if time.monotonic() > deadline:
                break
        stream.wait_for_replies()
        peaks_mib = read_peaks_mib()
        return (
            not all(0 < peak_mib <= MEMORY_MIB for peak_mib in peaks_mib),
            f"the resident memory of each node stays within {MEMORY_MIB} MiB",
            f"{initial_mib} MiB before the commits, and peaks of {peaks_mib} MiB after {stream.request_count} commits",
        )


run_check(check_purge_memory)
