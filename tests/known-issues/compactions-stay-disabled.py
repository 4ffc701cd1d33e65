"""After a disk was full for a moment, one table of the node is never compacted again, and gains a file with every flush.

Needs root, for a tmpfs. A foreign file takes all space for 3 s. Afterwards the disk stays just below its reserve, where deletes cause
two flushes per second; that only shortens the run. `--control` leaves 20 MiB free during the 3 s.
"""

import contextlib
import os
import sys
import time

from storage_cluster import MIB, Cluster, SetupError, run_script

DELETION_S, MAX_FILE_COUNT = 100, 120


def write_foreign_file(path, size_bytes):
    with open(path, "wb", buffering=0) as file, contextlib.suppress(OSError):
        file.writelines(bytes(MIB) for _ in range(size_bytes // MIB))


def main():
    with Cluster(12170, (1,), disk_mib=400) as cluster:
        node, path = cluster.nodes[0], cluster.create_database("game")
        cluster.commit_mutations(path, [{"op": "set", "key": [index], "value": {"int": 1}} for index in range(1000)])
        write_foreign_file(node.data_directory / "foreign", os.statvfs(node.data_directory).f_bavail * 4096 - 30 * MIB)
        time.sleep(3)
        write_foreign_file(node.data_directory / "second-foreign", (10 if "--control" in sys.argv else 40) * MIB)
        time.sleep(3)
        (node.data_directory / "second-foreign").unlink()
        if not node.is_running():
            raise SetupError(f"the node exited, which a full disk permits: {node.list_errors()}")
        time.sleep(1)
        for index in range(5 * DELETION_S):
            cluster.commit_mutations(path, [{"op": "delete", "key": [index]}])
            time.sleep(0.2)
        (node.data_directory / "foreign").unlink()
        time.sleep(15)
        file_count = len(list(node.data_directory.glob("store/*.sst")))
        print(
            f"expected: compactions resume with the space, so a store of 500 small rows has under {MAX_FILE_COUNT} table files"
        )
        print(f"actual:   {file_count} table files")
        return int(file_count >= MAX_FILE_COUNT)


run_script(main)
