"""Founds a cluster on a list of hosts, and reads the directory that `kuroshio init` writes for it."""

import json
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from dev_cluster import Json, send_request

ZONES = "abc"


@dataclass(frozen=True)
class ClusterPlan:
    # One per node, region by region. A host may repeat.
    hosts: Sequence[str]
    # The number of nodes, by region.
    region_sizes: dict[str, int]
    rtt_ms: Sequence[Sequence[float]]
    # Of a region's nodes. The last one repeats.
    core_counts: Sequence[int]
    memory_mib_per_core: int
    fsync_delay_ms: float
    # If set, the nodes emulate the RTTs and this loss.
    emulated_loss_percent: float | None
    first_port: int
    # Lines for every node.toml.
    settings: Sequence[str]


def found_cluster(program: str, directory: Path, plan: ClusterPlan) -> None:
    lines = [f"regions = {json.dumps(list(plan.region_sizes))}", f"rtt_ms = {json.dumps(plan.rtt_ms)}"]
    lines += ["[config]", f"testing.fsync_delay_ms = {float(plan.fsync_delay_ms)}", *plan.settings]
    positions = ((region, index) for region, size in plan.region_sizes.items() for index in range(size))
    for index, (host, (region, index_in_region)) in enumerate(zip(plan.hosts, positions, strict=True)):
        core_count = plan.core_counts[: index_in_region + 1][-1]
        port = plan.first_port + 2 * plan.hosts[:index].count(host)
        node = {
            "name": f"{region}-{index_in_region + 1}",
            "region": region,
            "zone": ZONES[index_in_region % len(ZONES)],
            "host": host,
            "client_port": port,
            "peer_port": port + 1,
            "core_count": core_count,
            "memory_mib": core_count * plan.memory_mib_per_core,
        }
        lines += ["[[node]]", *(f"{name} = {json.dumps(value)}" for name, value in node.items())]
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as plan_file:
        print(*lines, sep="\n", file=plan_file, flush=True)
        command = [program, "init", "--plan", plan_file.name, "--output-directory", str(directory)]
        if exit_code := subprocess.call(command, stdout=subprocess.DEVNULL):
            sys.exit(exit_code)
    if plan.emulated_loss_percent is not None:
        rtts_ms = dict(zip(plan.region_sizes, plan.rtt_ms))
        for node in Cluster(directory).nodes:
            with (directory / "nodes" / str(node["name"]) / "node.toml").open("a") as config:
                config.write(f"\n[testing.network]\nrtt_ms = {json.dumps(rtts_ms[str(node['region'])])}\n")
                config.write(f"loss_percent = {plan.emulated_loss_percent}\n")


class Cluster:
    """The output directory of `kuroshio init`, or a copy of it."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.description: Json = json.loads((directory / "cluster.json").read_text())
        self.nodes: list[Json] = self.description["nodes"]
        self.regions: list[str] = self.description["regions"]

    def get_address(self, node_index: int) -> tuple[str, int]:
        """Returns the host and the client port of a node."""
        url = urlsplit(self.nodes[node_index]["url"])
        return url.hostname or "", url.port or 443

    def get_rtt_ms(self, first_node_index: int, second_node_index: int) -> float:
        first, second = (self.nodes[index]["region"] for index in [first_node_index, second_node_index])
        return float(self.description["rtt_ms"][self.regions.index(first)][self.regions.index(second)])

    def read_config(self, node_index: int) -> Json:
        return tomllib.loads((self.directory / "nodes" / self.nodes[node_index]["name"] / "node.toml").read_text())

    def send_request(self, node_index: int, path: str, body: object = None, method: str | None = None) -> str:
        url, token = self.nodes[node_index]["url"] + path, self.description["admin_token"]
        return send_request(url, token, body, method, authority_pem=self.description.get("authority_pem"))
