#!/usr/bin/env python3
"""Writes the fixtures cluster-a86b05b0-unfinalized.tar.gz and cluster-a86b05b0-finalized.tar.gz with that release.

Both are the three nodes of one cluster that was founded with version 7, and whose catalog has lost commits. They have the
same exchanges.json, with the replies of the finalized cluster. So a migration must give the result of a finalization.
The nodes use the ports from 10000, so run it in a network namespace of its own.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from dev_cluster import DevCluster, Json, run_process, send_request

FIXTURE_DIRECTORY = Path(__file__).resolve().parent.parent / "crates/kuroshio/tests/fixtures"
FLAGS = ["--regions=1", "--base-port=10000", "--set=memory_mib=512"]
RETENTION_MS = 100 * 365 * 24 * 3600 * 1000
SETTINGS = {"home_region": "us-east", "request_retention_ms": RETENTION_MS, "feed_retention_ms": RETENTION_MS}
GAME, RECREATED = "/v1/databases/game", "/v1/databases/recreated"


@contextlib.contextmanager
def run_cluster(program: str, directory: Path, accepts_data_loss: bool = False) -> Iterator[DevCluster]:
    """Runs `kuroshio dev` on `directory`, and kills the nodes when the context ends."""
    cluster_path, previous_path = directory / "cluster.json", directory / "previous.json"
    if cluster_path.exists():
        cluster_path.rename(previous_path)
    with run_process([program, "dev", "--data-dir", directory, *FLAGS], directory / "dev.log") as dev:
        while accepts_data_loss and not cluster_path.exists():
            command = [program, "force-recovery", "--accept-data-loss", "--cluster", str(previous_path)]
            subprocess.run(command, check=False, capture_output=True)
        dev.wait_until(cluster_path.exists)
        cluster = DevCluster(program, directory, cluster_path)
        yield cluster
        for pid in cluster.pids:
            os.kill(pid, signal.SIGKILL)


def found_at_version_7(program: str, directory: Path) -> None:
    with run_cluster(program, directory):
        pass
    for node_directory in directory.glob("nodes/*"):
        identity = (node_directory / "data/identity.json").read_bytes()
        for name in ("data", "watermarks"):
            shutil.rmtree(node_directory / name)
        (node_directory / "data").mkdir()
        (node_directory / "data/identity.json").write_bytes(identity)
        spec = json.loads((node_directory / "spec.json").read_text())
        del spec["cluster_version"]
        (node_directory / "spec.json").write_text(json.dumps(spec))


def lose_catalog_commits(program: str, directory: Path) -> None:
    data_directories = list(directory.glob("nodes/*/data"))
    with run_cluster(program, directory):
        pass
    for path in data_directories:
        shutil.copytree(path, path.with_name("image"))
    with run_cluster(program, directory) as cluster:
        cluster.send_request("PUT", "/v1/databases/lost", SETTINGS)
        time.sleep(1)
    for path in data_directories:
        shutil.rmtree(path)
        path.with_name("image").rename(path)
    with run_cluster(program, directory, accepts_data_loss=True):
        pass


def build_commits(label: str) -> list[Json]:
    push = {"op": "push", "prefix": [label, "queue"], "value": {"string": "job"}}
    bundles = [
        [{"op": "add", "key": ["gold"], "amount": 100}],
        [{"op": "set", "key": [label, "large"], "value": {"string": "黒潮" * 2000}, "ttl_ms": RETENTION_MS}],
        [push, push, {"op": "pop", "prefix": [label, "queue"], "count": 1, "into": [label, "taken"]}],
        [{"op": "set_score", "prefix": ["board"], "member": f"{label}-{index}", "score": 7} for index in range(3)],
    ]
    return [{"request_id": f"{label}/{index}", "mutations": mutations} for index, mutations in enumerate(bundles)]


def write_data(cluster: DevCluster) -> list[tuple[str, str, str, Json | None]]:
    """Returns the token, method, path and body of requests that can be repeated without an effect."""
    for path in (GAME, RECREATED):
        cluster.send_request("PUT", path, SETTINGS)
    cluster.send_request("DELETE", f"{RECREATED}?revision=1")
    cluster.send_request("PUT", RECREATED, SETTINGS)
    admin, writer = (
        cluster.send_request("POST", "/v1/tokens", {"databases": ["recreated"], "access": access})["token"]
        for access in ("admin", "write")
    )
    requests: list[tuple[str, str, str, Json | None]] = []
    for label in ("stored", "logged"):
        commits = build_commits(label)
        requests += [(cluster.token, "POST", f"{GAME}/commit", body) for body in commits]
        for body in commits:
            cluster.send_request("POST", f"{GAME}/commit", body)
        while min(cluster.read_metrics(node)["store_file_bytes"] for node in cluster.nodes) < 8000:
            time.sleep(0.5)
    deposit = build_commits("recreated")[0]
    cluster.send_request("POST", f"{RECREATED}/commit?incarnation=1", deposit)
    read = {"ranges": [{"prefix": []}], "ranks": [{"prefix": ["board"], "start_rank": 1, "limit": 10}]}
    return [
        *requests,
        (cluster.token, "POST", f"{GAME}/read", read),
        (cluster.token, "GET", f"{GAME}/changes?after=0", None),
        (writer, "POST", f"{RECREATED}/commit", deposit),
        # The remaining replies depend on the data steps of the finalization.
        (admin, "POST", f"{RECREATED}/commit", deposit),
        (cluster.token, "PUT", "/v1/databases/new", SETTINGS),
        (cluster.token, "GET", "/v1/databases/new/incarnation", None),
    ]


def record_exchange(cluster: DevCluster, token: str, method: str, path: str, body: Json | None) -> Json:
    try:
        reply = json.loads(send_request(cluster.nodes[0]["url"] + path, token, body, method))
    except OSError as error:
        reply = json.loads(str(error).split(": ", 1)[1])
        assert reply.pop("message") and reply["reason"] == "incarnation_required", error
    if path.endswith("/read"):
        del reply["time_ms"]
    if method == "PUT":
        del reply["created"]
    return {"token": token, "method": method, "path": path, "body": body, "reply": reply}


def write_archive(directory: Path, name: str, admin_token: str, exchanges: list[Json]) -> None:
    (directory / "admin-token").write_text(admin_token)
    (directory / "exchanges.json").write_text(json.dumps(exchanges, indent=1))
    patterns = ["admin-token", "exchanges.json", "nodes/*/spec.json", "nodes/*/data", "nodes/*/watermarks"]

    def select_member(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
        return None if Path(member.name).name.startswith(("LOG", "startup-space")) else member

    with tarfile.open(FIXTURE_DIRECTORY / f"cluster-a86b05b0-{name}.tar.gz", "w:gz") as archive:
        for path in sorted(path for pattern in patterns for path in directory.glob(pattern)):
            archive.add(path, path.relative_to(directory), filter=select_member)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a build of a86b05b0")
    program = parser.parse_args().program
    with tempfile.TemporaryDirectory() as name:
        directory, unfinalized_directory = Path(name, "cluster"), Path(name, "unfinalized")
        directory.mkdir()
        found_at_version_7(program, directory)
        lose_catalog_commits(program, directory)
        with run_cluster(program, directory) as cluster:
            requests = write_data(cluster)
        shutil.copytree(directory, unfinalized_directory)
        with run_cluster(program, directory) as cluster:
            subprocess.check_call([program, "cluster", "--directory", directory, "finalize"])
            exchanges = [record_exchange(cluster, *request) for request in requests]
        write_archive(unfinalized_directory, "unfinalized", cluster.token, exchanges)
        write_archive(directory, "finalized", cluster.token, exchanges)


if __name__ == "__main__":
    main()
