"""A failover or a pause must delay requests and refuse none.

`kuroshio bench` sends purchases at a fixed rate through the Rust SDK with its default settings. After 6 s, --fault stalls every fsync for
--fault-s (`disk-stall`), pauses all nodes (`pause`) or two (`quorum-pause`), kills the leader (`failover`), or restarts all nodes (`restart`).
With --control, there is no fault.
"""

import argparse
import json
import signal
import time

from known_cluster import BINARY, Cluster, SetupError, run_test, wait_until

WORKLOAD = """
name = "purchase"
seed = 2
warmup_s = 2
duration_s = 22
rate = {rate}
[[tenant]]
name = "shop"
weight = 1
database_count = 1
database_zipf = 0.0
remote_fraction = 0.0
key_count = 10000
key_zipf = 0.99
value_bytes = [200, 200]
  [[tenant.transaction]]
  name = "purchase"
  weight = 1
  commit = ["add c0 1", "set v0"]
"""


def test_refusals(is_control):
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument(
        "--fault", choices=["pause", "quorum-pause", "disk-stall", "failover", "restart"], default="disk-stall"
    )
    parser.add_argument("--rate", type=int, default=20000)
    parser.add_argument("--fault-s", type=float, default=3)
    parser.add_argument("--memory-mib", type=int, default=512)
    options = parser.parse_args()
    with Cluster([f"memory_mib = {options.memory_mib}"], regions=1) as cluster:
        names = list(cluster.nodes)
        workload_path, report_path = cluster.directory / "workload.toml", cluster.directory / "report.json"
        workload_path.write_text(WORKLOAD.format(rate=options.rate))
        bench = cluster.start_process(
            [
                BINARY,
                "bench",
                "--cluster",
                str(cluster.cluster_directory / "cluster.json"),
                "--workload",
                str(workload_path),
                "--report",
                str(report_path),
            ],
            cluster.directory / "bench.log",
        )
        list_databases = lambda: [
            database["name"]
            for database in cluster.send_request(names[0], "GET", "/v1/databases")[1]["databases"]
            if database["name"].endswith("-0-0")
        ]
        wait_until(lambda: list_databases() or bench.poll() is not None, 30, "the database")
        if bench.poll() is not None:
            raise SetupError((cluster.directory / "bench.log").read_text())
        path = "/v1/databases/" + list_databases()[0]
        wait_until(
            lambda: cluster.describe_database(names, path)["sequence"] > 6 * options.rate, 30, "6 s of load", 0.1
        )
        if is_control:
            pass
        elif options.fault == "failover":
            cluster.stop_nodes(cluster.describe_database(names, path)["leader"])
        elif options.fault == "restart":
            cluster.stop_nodes(*names)
            time.sleep(options.fault_s)
            cluster.start_nodes(*names)
        elif options.fault == "disk-stall":
            for stall_ms in (round(1000 * options.fault_s), 0):
                for name in names:
                    cluster.inject_faults(name, fsync_stall_ms=stall_ms)
                time.sleep(stall_ms / 1000)
        else:
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                for name in names[:2] if options.fault == "quorum-pause" else names:
                    cluster.signal_node(name, signal_number)
                time.sleep(options.fault_s)
        if bench.wait(100) not in (0, 3):
            raise SetupError((cluster.directory / "bench.log").read_text())
        report = json.loads(report_path.read_text())
        print("completions by second:", [row["completed_count"] for row in report["timeline"]])
        print(f"expected: no refusal at {options.rate} transactions/s\nactual: {report['error_counts'] or 'none'}")
        return int(any("overloaded" in reason.lower() for reason in report["error_counts"]))


run_test(test_refusals)
