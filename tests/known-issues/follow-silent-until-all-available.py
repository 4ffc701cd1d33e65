"""`backup --all --follow` must print reports, and append once more on SIGTERM, although one database is unavailable at its start.

With --control, the database becomes unavailable after the first report.
"""

import signal
import time

from restore_harness import IS_CONTROL, Cluster, report_result, run_test, wait_until

REPORT_TIMEOUT_S = 40


def test_follow_during_outage():
    with Cluster(regions=3, nodes_per_region=1, rtt_ms=10) as cluster:
        location = cluster.directory / "backup"
        failed_nodes = [node for node in cluster.nodes if node["region"] == cluster.regions[2]]
        cluster.create_database("game")
        cluster.create_database("remote", home_region=cluster.regions[2])
        cluster.require_command("backup", "--all", "--to", location)
        if not IS_CONTROL:
            cluster.kill_nodes(failed_nodes)
        process = cluster.start_command("backup", "--all", "--follow", "--to", location)
        if IS_CONTROL:
            wait_until(lambda: cluster.read_reports(process), 60, "the first report")
            cluster.kill_nodes(failed_nodes)

        def count_lagging_reports():
            return sum(report["lagging_count"] > 0 for report in cluster.read_reports(process))

        deadline_s = time.monotonic() + REPORT_TIMEOUT_S
        while count_lagging_reports() < 2 and time.monotonic() < deadline_s:
            time.sleep(0.2)
        report_count = count_lagging_reports()
        cluster.add_gold("game", 100)
        process.send_signal(signal.SIGTERM)
        deadline_s = time.monotonic() + 20
        while process.poll() is None and time.monotonic() < deadline_s:
            time.sleep(0.2)
        cluster.require_command("restore", "copy", "--source", "game", "--from", location)
        gold = cluster.read_gold("copy")
        return report_result(
            "reports with lagging_count 1, and gold 100, which was committed before SIGTERM",
            f"{report_count} reports, gold {gold}, exit code {process.poll()}",
            report_count == 0 or gold != 100,
        )


run_test(test_follow_during_outage)
