"""The memory of `restore --all` must not grow with each outage of the cluster.

It restores 24 databases of 27 MB, and the only node is paused three times for 22 s. With --control, it is not paused.
"""

import base64
import os
import signal
import time

from restore_harness import IS_CONTROL, Cluster, report_result, require_setup, run_test

MAX_MEMORY_MIB = 750


def test_restore_memory():
    with Cluster(nodes_per_region=1) as source, Cluster(nodes_per_region=1) as target:
        location, value = source.directory / "backup", {"bytes": base64.b64encode(os.urandom(30000)).decode()}
        for name in [f"game-{index}" for index in range(24)]:
            source.create_database(name)
            for index in range(30):
                mutations = [{"op": "set", "key": [index, offset], "value": value} for offset in range(30)]
                source.commit_bundle(name, mutations)
        source.require_command("backup", "--all", "--to", location)
        process = target.start_command("restore", "--all", "--from", location)
        for _ in range(0 if IS_CONTROL else 3):
            time.sleep(1)
            os.kill(target.nodes[0]["pid"], signal.SIGSTOP)
            time.sleep(22)
            os.kill(target.nodes[0]["pid"], signal.SIGCONT)
        _, status, usage = os.wait4(process.pid, 0)
        require_setup(status == 0, f"the restore failed: {process.error_path.read_text()[-300:]}")
        memory_mib = usage.ru_maxrss >> 10
        return report_result(f"a peak below {MAX_MEMORY_MIB} MiB", f"{memory_mib} MiB", memory_mib >= MAX_MEMORY_MIB)


run_test(test_restore_memory)
