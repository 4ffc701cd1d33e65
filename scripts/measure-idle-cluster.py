#!/usr/bin/env python3
"""Starts an idle cluster of 9 regions on this machine, and prints what each node spends.

Usage: measure-idle-cluster.py PROGRAM NODES_PER_REGION [DEV_FLAGS...]
"""

import collections
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request

SETTLE_S = 10
SAMPLE_S = 12


def read_metrics(node, token):
    """Returns the sum of the samples of each metric, without the `kuroshio_` prefix."""
    request = urllib.request.Request(node["url"] + "/metrics", headers={"Authorization": "Bearer " + token})
    sums = collections.Counter()
    for line in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode().splitlines():
        if not line.startswith("#"):
            sums[line.split("{")[0].split()[0].removeprefix("kuroshio_")] += float(line.split()[-1])
    sums["time_s"] = time.monotonic()
    return sums


def read_cpu_s(node):
    with open(f"/proc/{node['pid']}/stat") as file:
        return sum(map(int, file.read().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def measure_nodes(cluster):
    """Returns each quantity for every node. The CPU window excludes the requests for metrics."""
    nodes, token = cluster["nodes"], cluster["admin_token"]
    before = [read_metrics(node, token) for node in nodes]
    cpu_before = [read_cpu_s(node) for node in nodes]
    time.sleep(SAMPLE_S)
    cpu_percent = [100 * (read_cpu_s(node) - start) / SAMPLE_S for node, start in zip(nodes, cpu_before)]
    after = [read_metrics(node, token) for node in nodes]

    def compute_rates(name):
        return [(b[name] - a[name]) / (b["time_s"] - a["time_s"]) for a, b in zip(before, after)]

    raft_rates = compute_rates("replica_sent_messages_total")
    return {
        "connections": [metrics["link_is_connected"] for metrics in after],
        "Raft messages/s": raft_rates,
        "control messages/s": [
            total - raft for total, raft in zip(compute_rates("link_sent_messages_total"), raft_rates)
        ],
        "UDP packets/s": compute_rates("link_sent_packets_total"),
        "CPU, % of a core": cpu_percent,
    }


def main():
    program, nodes_per_region, *dev_flags = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        command = [program, "dev", "--data-dir", directory, "--regions=9", "--nodes-per-region", nodes_per_region]
        settings = ["--set=memory_mib = 512", "--set=worker_thread_count = 1"]
        dev = subprocess.Popen(command + settings + dev_flags, stdout=subprocess.DEVNULL)
        try:
            cluster_path = os.path.join(directory, "cluster.json")
            while not os.path.exists(cluster_path):
                if dev.poll() is not None:
                    sys.exit(f"`kuroshio dev` ended with {dev.returncode}")
                time.sleep(0.1)
            time.sleep(SETTLE_S)
            with open(cluster_path) as file:
                cluster = json.load(file)
            print(f"{len(cluster['nodes'])} nodes{'median':>20}{'maximum':>10}")
            for name, values in measure_nodes(cluster).items():
                print(f"{name:<20}{statistics.median(values):>9.1f}{max(values):>10.1f}")
        finally:
            dev.terminate()
            dev.wait()


if __name__ == "__main__":
    main()
