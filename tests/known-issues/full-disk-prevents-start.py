"""A foreign file fills the disk of a stopped node. The node must start and answer reads. Needs root, for a tmpfs.

With --control, the file leaves 20 MiB.
"""

import os
import sys
import time

from storage_cluster import MIB, Cluster, run_script

TIMEOUT_S = 30


def main():
    with Cluster(12160, (1,), disk_mib=200) as cluster:
        (node,) = cluster.nodes
        path = cluster.create_database("game")
        cluster.commit_mutations(path, [{"op": "add", "key": ["counter"], "amount": 1}])
        node.stop_process()
        space = os.statvfs(node.data_directory)
        with open(node.data_directory / "foreign-file", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, space.f_bavail * space.f_frsize - 20 * MIB * ("--control" in sys.argv))
        node.start_process()
        deadline_s, status = time.monotonic() + TIMEOUT_S, 0
        while status != 200 and node.is_running() and time.monotonic() < deadline_s:
            time.sleep(0.2)
            status = cluster.send_request(node, "POST", f"{path}/read", {"keys": [["counter"]]})[0]
        print(f"expected: the node starts, and answers a read within {TIMEOUT_S} s")
        print(f"actual:   HTTP status {status}; exit code {node.process.poll()}; errors {node.list_errors()[:2]}")
        return int(status != 200)


run_script(main)
