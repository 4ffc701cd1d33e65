"""On a full disk, a deleted database that was over a tenth of the data keeps half of its space, if its values are in blob files.

Needs root, for a tmpfs of 4 GiB. Two databases receive values of 250 kB at the same time, in a ratio of 8 to 1, until the disk is at
its reserve. The smaller one is deleted. `--control` writes the smaller database first, so that they share at most one blob file.
"""

import sys
import time

from storage_cluster import MIB, Cluster, SetupError, create_request_id, measure_directory_bytes, run_script

DISK_MIB, VALUE_BYTES, VALUES_PER_BUNDLE, DELETED_DIVISOR, CONTROL_BUNDLE_COUNT, TIMEOUT_S = (
    4096,
    250_000,
    4,
    9,
    320,
    150,
)


def send_bundle(cluster, path, bundle_index):
    mutations = b",".join(
        b'{"op":"set","key":[%d,%d],"value":{"string":"%s"}}' % (bundle_index, index, b"x" * VALUE_BYTES)
        for index in range(VALUES_PER_BUNDLE)
    )
    body = b'{"request_id":"%s","mutations":[%s]}' % (create_request_id().encode(), mutations)
    return cluster.send_request(cluster.nodes[0], "POST", f"{path}/commit", body)[1]


def fill_to_reserve(cluster, select_path):
    bundle_index, commit_s = 0, time.monotonic()
    for _ in range(2 * DISK_MIB):
        reply = send_bundle(cluster, select_path(bundle_index), bundle_index)
        if reply.get("status") == "committed":
            bundle_index, commit_s = bundle_index + 1, time.monotonic()
        elif reply.get("reason") == "disk_full" and time.monotonic() > commit_s + 4:
            return
        else:
            time.sleep(0.2)
    raise SetupError("no bundle got a lasting disk_full")


def main():
    with Cluster(12100, (1,), disk_mib=DISK_MIB) as cluster:
        store_directory = cluster.nodes[0].data_directory / "store"
        kept_path, deleted_path = (cluster.create_database(name, max_feed_bytes=MIB) for name in ("kept", "deleted"))
        is_deleted = (
            (lambda index: index < CONTROL_BUNDLE_COUNT)
            if "--control" in sys.argv
            else (lambda index: index % DELETED_DIVISOR == 0)
        )
        fill_to_reserve(cluster, lambda index: deleted_path if is_deleted(index) else kept_path)
        description = cluster.send_until_final("GET", deleted_path)
        deleted_mib, total_mib = (
            description["size_bytes"] // MIB,
            measure_directory_bytes(cluster.nodes[0].data_directory) // MIB,
        )
        kept_mib = cluster.send_until_final("GET", kept_path)["size_bytes"] // MIB
        if 10 * deleted_mib < total_mib:
            raise SetupError(f"the database has {deleted_mib} MiB, expected at least a tenth of {total_mib}")
        cluster.send_until_final("DELETE", f"{deleted_path}?revision={description['revision']}")
        start_s = time.monotonic()
        while (
            remaining_mib := measure_directory_bytes(store_directory) // MIB - kept_mib
        ) > deleted_mib / 5 and time.monotonic() < start_s + TIMEOUT_S:
            print(f"{time.monotonic() - start_s:.0f} s: the store exceeds the kept database by {remaining_mib} MiB")
            time.sleep(5)
        print(
            f"expected: the {deleted_mib} MiB of the deleted database ({100 * deleted_mib / total_mib:.1f}% of the node's data) return within seconds"
        )
        print(
            f"actual:   after {time.monotonic() - start_s:.0f} s the store exceeds the kept database by {remaining_mib} MiB"
        )
        return int(remaining_mib > deleted_mib / 5)


run_script(main)
