"""Measures the floor: the least latency of a commit on the cluster's machines, while they carry their load.

A probe takes the six hops of a commit, and nothing else: from the client to a gateway, to a leader, to a follower that syncs a
file, and back. As in Raft, the leader syncs meanwhile, and waits for the first of two followers. Each hop is one UDP datagram
to a relay beside a node, on the number of its client port. A lost datagram ends the probe without a sample.
"""

import contextlib
import functools
import ipaddress
import json
import os
import random
import socket
import struct
import threading
import time
from pathlib import Path
from typing import TextIO

from .cluster import Cluster

# The indexes of the nodes that the probe has yet to visit: the leader and two followers. Padding gives it the size of a commit.
PROBE = struct.Struct("!3h250x")
NO_NODE = -1
PROBE_TIMEOUT_S = 2
# A probe holds a thread of each relay on its route. A new thread per probe would add its start to the floor.
RELAY_THREAD_COUNT = 32


@functools.cache
def resolve_address(cluster: Cluster, node_index: int) -> tuple[str, int]:
    host, port = cluster.get_address(node_index)
    return socket.gethostbyname(host), port


def send_probes(cluster: Cluster, node_indexes: list[int], route: list[int]) -> socket.socket:
    """Returns the socket on which the replies arrive."""
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sender.settimeout(PROBE_TIMEOUT_S)
    for index in node_indexes:
        sender.sendto(PROBE.pack(*route), resolve_address(cluster, index))
    return sender


class Relay:
    """Serves the probes of one node."""

    def __init__(self, cluster: Cluster, node_index: int, sync_path: Path) -> None:
        self.cluster, self.node_index = cluster, node_index
        testing = cluster.read_config(node_index).get("testing", {})
        self.fsync_delay_s: float = testing.get("fsync_delay_ms", 0) / 1000
        self.emulates_rtt = "network" in testing
        self.sync_file = os.open(sync_path, os.O_CREAT | os.O_WRONLY, 0o600)
        host, port = resolve_address(cluster, node_index)
        self.listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.listener.bind((host if ipaddress.ip_address(host).is_loopback else "", port))

    def serve_forever(self) -> None:
        for _ in range(RELAY_THREAD_COUNT - 1):
            threading.Thread(target=self.receive_probes, daemon=True).start()
        self.receive_probes()

    def receive_probes(self) -> None:
        while True:
            datagram, sender = self.listener.recvfrom(PROBE.size)
            if len(datagram) == PROBE.size:
                self.handle_probe(datagram, sender)

    def handle_probe(self, datagram: bytes, sender: tuple[str, int]) -> None:
        leader, *followers = PROBE.unpack(datagram)
        with contextlib.suppress(OSError, IndexError):
            if leader != NO_NODE:
                # One sleep for both directions leaves out a wake-up that a real network would not need.
                time.sleep(self.cluster.get_rtt_ms(self.node_index, leader) / 1000 if self.emulates_rtt else 0)
                with send_probes(self.cluster, [leader], [NO_NODE, *followers]) as replies:
                    replies.recv(PROBE.size)
            elif followers[0] != NO_NODE:
                with send_probes(self.cluster, followers, [NO_NODE] * 3) as replies:
                    self.sync_datagram(datagram)
                    replies.recv(PROBE.size)
            else:
                self.sync_datagram(datagram)
            self.listener.sendto(datagram, sender)

    def sync_datagram(self, datagram: bytes) -> None:
        os.pwrite(self.sync_file, datagram, 0)
        os.fdatasync(self.sync_file)
        time.sleep(self.fsync_delay_s)


def run_probes(cluster: Cluster, client_regions: list[str], rate: float, output: TextIO) -> None:
    """Writes a line per probe until the process ends. The leader is in another region than the client, if there is one."""
    indexes = {
        region: [index for index, node in enumerate(cluster.nodes) if node["region"] == region]
        for region in cluster.regions
    }
    output_lock = threading.Lock()

    def measure_probe(gateway: int, members: list[int]) -> None:
        sample: dict[str, float | None] = {"time_s": round(time.time(), 3), "excess_ms": None}
        start_s = time.monotonic()
        with contextlib.suppress(OSError), send_probes(cluster, [gateway], members) as replies:
            replies.recv(PROBE.size)
            sample["excess_ms"] = round(
                1000 * (time.monotonic() - start_s) - cluster.get_rtt_ms(gateway, members[0]), 2
            )
        with output_lock:
            print(json.dumps(sample), file=output, flush=True)

    while True:
        time.sleep(random.expovariate(rate))
        client_region = random.choice(client_regions)
        home_region = random.choice(
            [region for region in cluster.regions if region != client_region] or [client_region]
        )
        route = (random.choice(indexes[client_region]), random.sample(indexes[home_region], 3))
        threading.Thread(target=measure_probe, args=route, daemon=True).start()
