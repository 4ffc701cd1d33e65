"""`backup --all` must back up the available databases although a region fails during its first pass.

Three regions have 300 small databases each, and the object store takes 50 ms per snapshot page. The last region is killed after the first page.
With --control, it is killed before the backup starts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from restore_harness import IS_CONTROL, Cluster, S3Server, report_result, require_setup, run_test, wait_until

DATABASE_COUNT = 900
IDLE_TIMEOUT_S = 60


def test_outage_during_scans():
    with Cluster(regions=3, nodes_per_region=1, rtt_ms=10) as cluster, ThreadPoolExecutor(16) as pool:
        store, location = S3Server(), "s3://backups/fleet"
        store.intercept_request = lambda method, path, _: (
            time.sleep(0.05) if method == "PUT" and "/snapshot-" in path else None
        )
        homes = {f"game-{index:04}": cluster.regions[index % 3] for index in range(DATABASE_COUNT)}
        cluster.require_api(
            "POST",
            "/v1/databases",
            {"databases": [{"name": name, "home_region": home} for name, home in homes.items()]},
            attempt_timeout_s=60,
        )
        list(pool.map(lambda name: cluster.add_gold(name, 1), homes))
        failed_nodes = [node for node in cluster.nodes if node["region"] == cluster.regions[2]]
        available_names = [name for name, home in homes.items() if home != cluster.regions[2]]

        def count_scans():
            return sum("/snapshot-" in path for path in list(store.objects))

        if IS_CONTROL:
            cluster.kill_nodes(failed_nodes)
        start_s = time.monotonic()
        process = cluster.start_command("backup", "--all", "--follow", "--to", location, environment=store.environment)
        wait_until(count_scans, 60, "the first snapshot page")
        cluster.kill_nodes(failed_nodes)
        require_setup(
            set(pool.map(cluster.read_gold, available_names)) == {1}, "a database of a running region is unavailable"
        )
        scan_count, progress_s = 0, time.monotonic()
        while time.monotonic() - progress_s < (IDLE_TIMEOUT_S if scan_count < len(available_names) else 10):
            time.sleep(1)
            if count_scans() > scan_count:
                scan_count, progress_s = count_scans(), time.monotonic()
        duration_s = time.monotonic() - start_s
        print(
            f"backup: exit code {process.poll()}, reports {cluster.read_reports(process)[-1:]}, {process.error_path.read_text()[-300:]}"
        )

        def can_restore(name):
            exit_code, _, error = cluster.run_command(
                "restore", f"copy-of-{name}", "--source", name, "--from", location, environment=store.environment
            )
            require_setup(exit_code == 0 or "scan" in error, f"restore of {name} failed: {error}")
            return exit_code == 0

        sampled_names = available_names[::40]
        restored_count = sum(pool.map(can_restore, sampled_names))
        return report_result(
            f"{len(sampled_names)} of {len(sampled_names)} sampled databases of the running regions can be restored",
            f"{restored_count} can after {duration_s:.0f} s; {scan_count} of {DATABASE_COUNT} databases have a snapshot page, the last since {progress_s - start_s:.0f} s",
            restored_count < len(sampled_names),
        )


run_test(test_outage_during_scans)
