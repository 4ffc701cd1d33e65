"""Fills one follower's disk with a foreign file, and sends a delete, a pop and a cancellation.
It then takes 3 MiB more, and reads a key that has just expired.

`--control` leaves 48 MiB of the reserve of 64 MiB free, in place of 14 MiB.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from known_cluster import Cluster, SetupError, create_request_id, run_test, wait_until


def test_removals(is_control):
    with Cluster(regions=1, nodes_per_region=3) as cluster:
        path, names = cluster.create_database("game", cluster.regions[0]), list(cluster.nodes)
        leader = cluster.send_request(names[0], "GET", path)[1]["leader"]
        follower = next(name for name in names if name != leader)
        data_directory = Path(cluster.nodes[follower]["data_directory"])
        cluster.stop_nodes(follower)
        shutil.copytree(data_directory, cluster.directory / "copy")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m", "tmpfs", data_directory], check=True)
        try:
            shutil.copytree(cluster.directory / "copy", data_directory, dirs_exist_ok=True)
            cluster.start_nodes(follower)
            wait_until(
                lambda: cluster.send_request(follower, "GET", "/readyz")[0] == 200, 30, f"the readiness of {follower}"
            )

            def send_bundle(route, **fields):
                return cluster.send_request(
                    leader, "POST", f"{path}/{route}", {"request_id": create_request_id(), **fields}
                )

            rows = [{"op": "set", "key": ["queue", index], "value": {"int": index}} for index in range(9)]
            rows.append({"op": "set", "key": ["expiring"], "value": {"int": 1}, "ttl_ms": 65_000})
            expiry_time_s = time.monotonic() + 65
            if (result := send_bundle("commit", mutations=rows))[0] != 200:
                raise SetupError(f"the first commit returned {result}")
            with open(data_directory / "foreign-file", "wb") as file:
                os.posix_fallocate(
                    file.fileno(), 0, shutil.disk_usage(data_directory).free - ((48 if is_control else 14) << 20)
                )
            wait_until(
                lambda: cluster.add_to_counter([leader], path, 0)[1].get("reason") == "disk_full", 20, "disk_full"
            )
            time.sleep(40)
            results = {
                "delete": send_bundle("commit", mutations=[{"op": "delete", "key": ["queue", 8]}]),
                "pop": send_bundle("commit", mutations=[{"op": "pop", "prefix": ["queue"], "count": 1}]),
                "cancellation": send_bundle("cancel"),
            }
            (data_directory / "second-foreign-file").write_bytes(bytes(3 << 20))
            time.sleep(max(0, expiry_time_s - time.monotonic()) + 3)
            results["read"] = cluster.send_request(leader, "POST", f"{path}/read", {"keys": [["expiring"]]})
            print(
                f"{follower}: is_running {cluster.is_running(follower)}, {shutil.disk_usage(data_directory).free >> 20} MiB free"
            )
            for operation, (status, reply) in results.items():
                print(f"{operation}: expected 200, actual {status} {reply.get('message', '')}")
            return int(any(reply.get("reason") == "disk_full" for _, reply in results.values()))
        finally:
            subprocess.run(["umount", "--lazy", data_directory], check=False)


run_test(test_removals)
