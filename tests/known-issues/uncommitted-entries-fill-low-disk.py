"""A voter below its reserve returns from a pause while the other follower's fsync stalls. It must keep running.

`--control` omits the stall, so the entries that the voter lacks are committed.
"""

import base64
import os
import shutil
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known_cluster import Cluster, SetupError, create_request_id, run_test, wait_until

BUNDLE_COUNT = 60
FREE_BYTES = 40 << 20


def test_uncommitted_entries(is_control):
    with Cluster(["memory_mib = 4096"], regions=1, nodes_per_region=3) as cluster:
        path, names = cluster.create_database("game", cluster.regions[0]), list(cluster.nodes)
        leader = cluster.describe_database(names, path)["leader"]
        full_follower, stalled_follower = (name for name in names if name != leader)
        data_directory = Path(cluster.nodes[full_follower]["data_directory"])
        cluster.stop_nodes(full_follower)
        shutil.copytree(data_directory, cluster.directory / "copy")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", data_directory], check=True)
        try:
            shutil.copytree(cluster.directory / "copy", data_directory, dirs_exist_ok=True)
            cluster.start_nodes(full_follower)
            cluster.wait_until_voters(names)
            with open(data_directory / "foreign-file", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(data_directory).free - FREE_BYTES)
            wait_until(
                lambda: cluster.add_to_counter([leader], path, 0)[1].get("reason") == "disk_full", 20, "disk_full"
            )

            def send_bundle(index):
                values = [{"bytes": base64.b64encode(os.urandom(60_000)).decode()} for _ in range(15)]
                mutations = [{"op": "set", "key": [index, part], "value": value} for part, value in enumerate(values)]
                bundle = {"request_id": create_request_id(), "mutations": mutations}
                reply = cluster.send_request(leader, "POST", f"{path}/commit", bundle)[1]
                return reply.get("reason", reply.get("status"))

            cluster.signal_node(full_follower, signal.SIGSTOP)
            cluster.print_event("paused", full_follower)
            cluster.increment_counter([leader], path, 1)
            cluster.print_event("the shard accepts growth")
            if not is_control and not cluster.inject_faults(stalled_follower, fsync_stall_ms=4000):
                raise SetupError(f"PUT /v1/node/faults failed on {stalled_follower}")
            with ThreadPoolExecutor(BUNDLE_COUNT) as executor:
                results = executor.map(send_bundle, range(BUNDLE_COUNT))
                time.sleep(1.5)
                cluster.signal_node(full_follower, signal.SIGCONT)
                time.sleep(4)
                cluster.inject_faults(stalled_follower)
                cluster.print_event("bundles:", dict(Counter(results)))
            time.sleep(3)
            is_running = cluster.is_running(full_follower)
            has_failed_write = "No space left" in cluster.get_log_path(full_follower).read_text()
            print(f"expected: {full_follower} runs\nactual: {is_running=}, {has_failed_write=}")
            print(f"{shutil.disk_usage(data_directory).free >> 20} MiB free")
            return int(has_failed_write and not is_running)
        finally:
            subprocess.run(["umount", "--lazy", data_directory], check=False)


run_test(test_uncommitted_entries)
