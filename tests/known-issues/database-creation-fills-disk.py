"""Creations of databases are accepted below the disk reserve, until writes fail with ENOSPC and nodes exit.

Needs root, for one tmpfs per node. No foreign file exists. A database first grows until it gets `disk_full`.
Then 10,000 databases are created per call. `--control` sends the same number of calls that only repeat the first creation.
"""

import os
import sys
import time

from storage_cluster import MIB, Cluster, SetupError, create_request_id, run_script

DISK_MIB, CALL_COUNT, NAMES_PER_CALL, TIMEOUT_S, RETURNED_MIB = 200, 25, 10_000, 120, 40


def fill_to_reserve(cluster, path):
    commit_s = time.monotonic()
    for bundle_index in range(2000):
        mutations = [
            {"op": "set", "key": [bundle_index, index], "value": {"string": "x" * 60_000}} for index in range(8)
        ]
        reply = cluster.send_request(
            cluster.nodes[0], "POST", f"{path}/commit", {"request_id": create_request_id(), "mutations": mutations}
        )[1]
        if reply.get("status") == "committed":
            commit_s = time.monotonic()
        elif reply.get("reason") == "disk_full" and time.monotonic() > commit_s + 4:
            return
        else:
            time.sleep(0.2)
    raise SetupError("the database never got disk_full")


def delete_database(cluster, path):
    """Returns the last HTTP status of the runbook's remedy, which it attempts for 40 s."""
    deadline, status = time.monotonic() + 40, 0
    for node in cluster.nodes * 100:
        status, description = cluster.send_request(node, "GET", path)
        if status == 200:
            status = cluster.send_request(node, "DELETE", f"{path}?revision={description['revision']}")[0]
        if status in (200, 404) or time.monotonic() > deadline:
            break
        time.sleep(0.5)
    return status


def main():
    with Cluster(12140, (3,), disk_mib=DISK_MIB, memory_mib=1024) as cluster:
        measure_free_mib = lambda: [
            round(os.statvfs(node.data_directory).f_bavail * 4096 / MIB, 1) for node in cluster.nodes
        ]
        fill_to_reserve(cluster, cluster.create_database("game", max_feed_bytes=MIB))
        print(f"free MiB at the first lasting disk_full: {measure_free_mib()}")
        created_count, min_free_mib, deadline = 0, DISK_MIB, time.monotonic() + TIMEOUT_S
        for call_index in range(CALL_COUNT):
            if time.monotonic() > deadline or not all(node.is_running() for node in cluster.nodes):
                break
            names = (
                ["game"]
                if "--control" in sys.argv
                else [
                    f"studio-{call_index:02}.title-{index:05}.inventory.production" for index in range(NAMES_PER_CALL)
                ]
            )
            status, reply = cluster.send_request(
                cluster.nodes[0],
                "POST",
                "/v1/databases",
                {"databases": [{"name": name, "home_region": "r0"} for name in names]},
                20,
            )
            created_count += sum(reply.get("created", []))
            min_free_mib = min(min_free_mib, *measure_free_mib())
            print(f"call {call_index}: {status} {reply.get('reason', '')}, free MiB {measure_free_mib()}")
            if status != 200:
                break
        time.sleep(5)
        min_free_mib = min(min_free_mib, *measure_free_mib())
        errors = [node.list_errors()[:1] for node in cluster.nodes if not node.is_running()]
        print(*errors, sep="\n")
        for node in cluster.nodes:
            if not node.is_running():
                node.start_process()
        deletion_status = delete_database(cluster, "/v1/databases/game")
        deadline = time.monotonic() + 45
        while min(measure_free_mib()) < RETURNED_MIB and time.monotonic() < deadline:
            time.sleep(1)
        print(
            "expected: creations are refused or fit; no node exits, at least 1 MiB stays free, and deleting the large database returns its space"
        )
        print(
            f"actual:   {created_count} databases were created below the reserve; {len(errors)} of 3 nodes exited; least free space {min_free_mib} MiB; "
            f"the deletion got {deletion_status}, and after up to 45 s left {measure_free_mib()} MiB"
        )
        return int(bool(errors) or min_free_mib < 1 or min(measure_free_mib()) < RETURNED_MIB)


run_script(main)
