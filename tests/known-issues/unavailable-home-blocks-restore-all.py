"""`restore --all` must restore the other databases while the home region of one is down.

With --control, that region is down too, but is no database's home.
"""

import time

from restore_harness import IS_CONTROL, Cluster, report_result, run_test

TIMEOUT_S = 60


def test_unavailable_home():
    flags = {"regions": 3, "nodes_per_region": 1, "rtt_ms": 10}
    with Cluster(**flags) as source, Cluster(**flags) as target:
        location, names = source.directory / "backup", [f"game-{index}" for index in range(10)]
        source.create_database("remote", home_region=source.regions[1 if IS_CONTROL else 2])
        for name in names:
            source.create_database(name)
        for _ in range(4):
            for name in ["remote", *names]:
                source.add_gold(name, 1)
            source.require_command("backup", "--all", "--to", location)
        target.kill_nodes(target.nodes[2:])
        start_s, process = time.monotonic(), target.start_command("restore", "--all", "--from", location)

        def count_restored_databases():
            return sum(
                target.send_request(target.nodes[0], "POST", f"/v1/databases/{name}/read", {"keys": [["gold"]]})[0]
                == 200
                for name in names
            )

        while (restored_count := count_restored_databases()) < len(names) and time.monotonic() - start_s < TIMEOUT_S:
            time.sleep(1)
        print(f"restore: exit code {process.poll()}, standard error {process.error_path.read_text()[-300:]!r}")
        return report_result(
            f"the {len(names)} databases of a running region are restored within {TIMEOUT_S} s",
            f"{restored_count} are after {time.monotonic() - start_s:.0f} s",
            restored_count < len(names),
        )


run_test(test_unavailable_home)
