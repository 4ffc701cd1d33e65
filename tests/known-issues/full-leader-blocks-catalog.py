"""One node of five has a full disk. If it leads the catalog, it keeps that leadership, and no administrative change succeeds.

Needs root, for one tmpfs per node. A foreign file takes all space of that node. `--control` fills a follower of the catalog.
"""

import contextlib
import sys
import time

from storage_cluster import MIB, Cluster, run_script, wait_until

CATALOG_SHARD, TIMEOUT_S = "0.0", 150


def get_catalog_role(cluster, node):
    replicas = cluster.send_request(node, "GET", "/v1/node/status")[1].get("replicas", [])
    return next((replica["role"] for replica in replicas if replica["shard"] == CATALOG_SHARD), None)


def fill_disk(node):
    with open(node.data_directory / "foreign", "ab", buffering=0) as file, contextlib.suppress(OSError):
        file.writelines(bytes(MIB) for _ in range(2000))


def main():
    role = "follower" if "--control" in sys.argv else "leader"
    with Cluster(12160, (5,), disk_mib=400) as cluster:
        path = cluster.create_database("game")
        revision = cluster.send_until_final("GET", path)["revision"]
        time.sleep(5)
        full_node = wait_until(
            lambda: next((node for node in cluster.nodes if get_catalog_role(cluster, node) == role), None),
            30,
            f"a {role} of the catalog",
        )
        gateway = next(node for node in cluster.nodes if node is not full_node)
        fill_disk(full_node)
        time.sleep(2)
        start_s, statuses = time.monotonic(), []
        while time.monotonic() < start_s + TIMEOUT_S and 201 not in statuses:
            fill_disk(full_node)
            status, reply = cluster.send_request(
                gateway, "POST", "/v1/tokens", {"databases": ["game"], "access": "read"}, 30
            )
            statuses.append(status)
            print(
                f"{time.monotonic() - start_s:.0f} s: token creation {status} {reply.get('message', '')}; {full_node.name} is the catalog's",
                get_catalog_role(cluster, full_node),
                "and",
                "is ready" if cluster.is_ready(full_node) else "is not ready",
            )
            time.sleep(2)
        elapsed_s = time.monotonic() - start_s
        deletion_status = cluster.send_request(gateway, "DELETE", f"{path}?revision={revision}", timeout_s=30)[0]
        print("expected: a healthy voter takes over, so a token is created (201) and a database is deleted (200)")
        print(
            f"actual:   {len(statuses)} creations of a token in {elapsed_s:.0f} s got {sorted(set(statuses))}; the deletion got {deletion_status}"
        )
        return int(201 not in statuses)


run_script(main)
