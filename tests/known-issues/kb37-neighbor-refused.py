"""while one database is overloaded, other databases must not be refused.

`kuroshio bench` overloads one database through the Rust SDK. 48 HTTP callers send small commits to 3 others, with pauses of 50 ms.
All clients share a token and are in another region, unless --tokens or --local is given. With --control, the benchmark has a rate of 100.
"""

import argparse
import collections
import json
import re
import threading
import time

from known_cluster import BINARY, Cluster, SetupError, run_test

WORKLOAD = """
name = "hot"
seed = 2
warmup_s = 0
duration_s = 15
rate = {rate}
[[tenant]]
name = "hot"
weight = 1
database_count = 1
database_zipf = 0.0
remote_fraction = {remote_fraction}
key_count = 1000
key_zipf = 0.0
value_bytes = [{value_bytes}, {value_bytes}]
  [[tenant.transaction]]
  name = "purchase"
  weight = 1
  commit = ["add c0 1", "set v0"]
"""


def test_neighbor(is_control):
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--local", dest="remote", action="store_false")
    parser.add_argument("--rate", type=int, default=100000)
    parser.add_argument("--value-bytes", type=int, default=100)
    parser.add_argument("--tokens", choices=["admin", "shared", "separate"], default="shared")
    options = parser.parse_args()
    with Cluster(regions=1 + options.remote, fsync_delay_ms=8) as cluster:
        cluster.pin_nodes()
        paths = [cluster.create_database(f"neighbor-{index}", "us-east") for index in range(3)]
        gateways = cluster.list_nodes(cluster.regions[-1])
        workload_path, report_path = cluster.directory / "workload.toml", cluster.directory / "report.json"
        workload_path.write_text(
            WORKLOAD.format(
                rate=100 if is_control else options.rate,
                value_bytes=options.value_bytes,
                remote_fraction=float(options.remote),
            )
        )
        descriptor, descriptor_path = (
            json.loads((cluster.cluster_directory / "cluster.json").read_text()),
            cluster.directory / "tenant.json",
        )
        if options.tokens != "admin":
            tokens = [cluster.create_token(gateways[0], ["bench-*", "neighbor-*"], "admin")["token"] for _ in range(2)]
            descriptor["admin_token"], cluster.token = tokens[0], tokens[options.tokens == "separate"]
        descriptor_path.write_text(json.dumps(descriptor))
        bench = cluster.start_process(
            [
                BINARY,
                "bench",
                "--cluster",
                str(descriptor_path),
                "--threads",
                "2",
                "--workload",
                str(workload_path),
                "--report",
                str(report_path),
            ],
            cluster.directory / "bench.log",
        )
        results, end_s = [], time.monotonic() + 16

        def run_neighbor(index):
            while time.monotonic() < end_s:
                status, reply = cluster.add_to_counter([gateways[index % 3]], paths[index // 16], 0, 15)
                results.append(f"{status} {re.sub('[0-9]+', 'N', reply.get('message', ''))}".strip())
                time.sleep(0.05)

        threads = [threading.Thread(target=run_neighbor, args=(index,)) for index in range(48)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        if bench.wait(150) not in (0, 3):
            raise SetupError((cluster.directory / "bench.log").read_text())
        report, counts = json.loads(report_path.read_text()), dict(collections.Counter(results))
        print(
            "overloaded database:",
            {field: report[field] for field in ("offered_per_s", "committed_per_s", "error_counts")},
        )
        print(f"expected: status 200 for every commit of a neighbor\nactual: {counts}")
        return int(set(counts) != {"200"})


run_test(test_neighbor)
