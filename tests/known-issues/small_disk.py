"""Gives one node of a cluster a small file system. It needs a private mount namespace."""

import base64
import os
import shutil
import signal
import subprocess
from pathlib import Path

from known_cluster import SetupError, create_request_id

MIB = 1 << 20


def use_default_reserve(cluster):
    index = cluster.command.index("disk_reserve_mib = 64")
    del cluster.command[index - 1 : index + 1]
    return cluster


def mount_disk(cluster, name, size_mib):
    directory = Path(cluster.nodes[name]["data_directory"])
    cluster.stop_nodes(name, signal_number=signal.SIGTERM)
    shutil.copytree(directory, cluster.directory / name)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory], check=True)
    shutil.copytree(cluster.directory / name, directory, dirs_exist_ok=True)
    cluster.start_nodes(name)
    cluster.wait_until_ready(name)
    cluster.wait_until_voters(list(cluster.nodes))
    return directory


def get_free_mib(directory):
    return shutil.disk_usage(directory).free // MIB


def fill_disk(directory, free_mib):
    with open(directory / "foreign-file", "ab") as file:
        while (step_mib := min(16, get_free_mib(directory) - free_mib)) > 0:
            os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step_mib * MIB)


def write_rows(cluster, names, path, prefix, size_mib):
    for index in range(size_mib * 2):
        values = [{"bytes": base64.b64encode(os.urandom(MIB // 20)).decode()} for _ in range(10)]
        mutations = [{"op": "set", "key": [prefix, index, row], "value": value} for row, value in enumerate(values)]
        bundle = {"request_id": create_request_id(), "mutations": mutations}
        if (result := cluster.send_until_final(names, "POST", f"{path}/commit", bundle))[0] != 200:
            raise SetupError(f"a commit returned {result}")
