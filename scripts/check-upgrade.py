#!/usr/bin/env python3
"""Kills a cluster of an earlier version, kills the current version repeatedly while it starts, and compares the data.

The current version then restores a backup of the earlier one, extends it, and restores it again.
"""

import argparse
import hashlib
import json
import os
import random
import signal
import subprocess
import time
import uuid
from pathlib import Path

from dev_cluster import DevCluster, Json, run_dev_cluster, run_process, send_request

WORKLOAD = """
    name = "upgrade"\nseed = 1\nwarmup_s = 1\nduration_s = 20\nrate = 3000
    [[tenant]]
    name = "tenant"\nweight = 1\ndatabase_count = 50\ndatabase_zipf = 1.0\nremote_fraction = 0.0
    key_count = 200\nkey_zipf = 0.0\nvalue_bytes = [100, 8000]
    [[tenant.transaction]]
    name = "transaction"\nweight = 1\ncommit = ["add c0 1", "set v0"]
"""
GAME = "/v1/databases/game"


def commit_bundles(cluster: DevCluster, token: str, bundles: list[Json]) -> list[str]:
    return [send_request(f"{cluster.nodes[0]['url']}{GAME}/commit", token, bundle) for bundle in bundles]


def generate_bundles() -> list[Json]:
    """Returns additions under UUIDv7s and under permanent ids."""
    time_bits = time.time_ns() // 1_000_000 << 80 | 7 << 76 | 2 << 62
    request_ids = [str(uuid.UUID(int=time_bits | random.getrandbits(62))) for _ in range(100)]
    mutations = [{"op": "add", "key": ["gold"], "amount": 1}]
    return [{"request_id": prefix + text, "mutations": mutations} for text in request_ids for prefix in ("", "order/")]


def read_entries(cluster: DevCluster, name: str) -> list[Json]:
    body = {"ranges": [{"prefix": [], "limit": 1000}]}
    return cluster.send_request("POST", f"/v1/databases/{name}/read", body)["ranges"][0]["entries"]


def read_rows(cluster: DevCluster, name: str) -> list[tuple[Json, Json]]:
    """Omits the versionstamps, which a restore replaces."""
    return [(entry["key"], entry["value"]) for entry in read_entries(cluster, name)]


def run_command(program: str, cluster: DevCluster, *arguments: object) -> None:
    subprocess.check_output([program, *map(str, arguments), "--cluster", cluster.cluster_path])


def back_up_database(program: str, cluster: DevCluster, name: str) -> list[tuple[Json, Json]]:
    """Creates or extends the backup of the idle database `name`, and returns its rows."""
    run_command(program, cluster, "backup", name, "--to", cluster.directory / "backups" / name)
    return read_rows(cluster, name)


def check_restore(program: str, cluster: DevCluster, name: str, expected_rows: list[tuple[Json, Json]]) -> str:
    """Restores the backup of `name`, and returns the name of the copy."""
    copy_name = f"copy-{uuid.uuid4()}"
    run_command(program, cluster, "restore", copy_name, "--from", cluster.directory / "backups" / name)
    assert expected_rows and read_rows(cluster, copy_name) == expected_rows, f"the copy of {name} has other rows"
    return copy_name


def check_backups(
    program: str, cluster: DevCluster, backup_rows: dict[str, list[tuple[Json, Json]]], bundles: list[Json]
) -> None:
    """Restores each backup before and after `program` extends it. No copy of `game` may repeat one of `bundles`."""
    for name, old_rows in backup_rows.items():
        copies = {check_restore(program, cluster, name, old_rows): old_rows}
        cluster.send_request("POST", f"/v1/databases/{name}/commit", generate_bundles()[0])
        new_rows = back_up_database(program, cluster, name)
        copies[check_restore(program, cluster, name, new_rows)] = new_rows
        for copy_name, rows in copies.items():
            for bundle in bundles if name == "game" else []:
                try:
                    cluster.send_request("POST", f"/v1/databases/{copy_name}/commit", bundle)
                except OSError as error:
                    assert "request_id_expired" in str(error), error
            assert read_rows(cluster, copy_name) == rows, f"a retry took effect in a copy of {name}"


def hash_databases(cluster: DevCluster) -> dict[str, tuple[int, str]]:
    """Returns the number of feed events of each database, and a hash of them and of its rows."""
    digests = {}
    for database in cluster.send_request("GET", "/v1/databases")["databases"]:
        path, digest, after = f"/v1/databases/{database['name']}", hashlib.sha256(), 0
        while events := cluster.send_request("GET", f"{path}/changes?after={after}&wait_ms=0")["events"]:
            digest.update("".join(map(json.dumps, events)).encode())
            after = events[-1]["sequence"]
        digest.update(json.dumps(read_entries(cluster, database["name"])).encode())
        digests[database["name"]] = (after, digest.hexdigest())
    return digests


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program")
    parser.add_argument("new_program")
    parser.add_argument("--base-port", type=int, default=4500)
    arguments = parser.parse_args()
    flags = ["--regions", 1, "--base-port", arguments.base_port, "--set", "memory_mib = 512"]
    with run_dev_cluster(arguments.old_program, *flags) as cluster:
        cluster.send_request("PUT", GAME, {"home_region": "us-east"})
        token = cluster.send_request("POST", "/v1/tokens", {"databases": ["game"], "access": "write"})["token"]
        stored_bundles = generate_bundles()
        outcomes = commit_bundles(cluster, token, stored_bundles)
        (workload_path := cluster.directory / "workload.toml").write_text(WORKLOAD)
        with cluster.run_bench("bench", "--workload", workload_path) as bench:
            bench.wait_for_report()
        names = [database["name"] for database in cluster.send_request("GET", "/v1/databases")["databases"]]
        backup_rows = {name: back_up_database(arguments.old_program, cluster, name) for name in (min(names), "game")}
        logged_bundles = generate_bundles()
        outcomes += commit_bundles(cluster, token, logged_bundles)
        digests = hash_databases(cluster)
        supervisor_pid = int(Path(f"/proc/{cluster.pids[0]}/stat").read_text().rsplit(")", 1)[1].split()[1])
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in [*cluster.pids, supervisor_pid]:
                os.kill(pid, signal_number)
        time.sleep(1)

        interrupted_count, data_directory = 0, cluster.cluster_path.parent
        needs_migration = not any(data_directory.rglob("*.history"))
        for config_path in data_directory.glob("nodes/*/node.toml"):
            subprocess.check_output([arguments.new_program, "migrate", "--config", config_path])
            log, delay_s = "", 0.05
            while "serving clients" not in log:
                command = [arguments.new_program, "node", "--config", config_path]
                with run_process(command, cluster.directory / "node.log") as node:
                    delay_s *= random.uniform(1, 1.3)
                    node.wait_for_time(time.monotonic() + delay_s)
                    node.process.kill()
                log = node.log_path.read_text()
                assert "corrupt" not in log, log
                interrupted_count += (
                    "moving the history" in log or not needs_migration
                ) and "serving clients" not in log
        assert interrupted_count > 0, "interrupted_count is 0, expected a kill during a start and its migration"

        cluster.cluster_path.unlink()
        command = [arguments.new_program, "dev", "--data-dir", data_directory, *flags]
        with run_process(command, cluster.directory / "upgraded.log") as dev:
            dev.wait_until(cluster.cluster_path.exists)
            assert commit_bundles(cluster, token, stored_bundles + logged_bundles) == outcomes
            assert hash_databases(cluster) == digests
            assert not list(data_directory.rglob("corrupt-*"))
            check_backups(arguments.new_program, cluster, backup_rows, stored_bundles)
        event_count = sum(count for count, _ in digests.values())
        print(f"{event_count} events and {len(outcomes)} outcomes are equal after {interrupted_count} killed starts")
        print(f"{len(backup_rows)} backups were restored, extended and restored again")


if __name__ == "__main__":
    main()
