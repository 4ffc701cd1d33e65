"""Two runs of `backup --all --follow` on one location must back up a new database.

The object store takes 6 s for each snapshot page, so that the scan of the new database lasts longer than three passes. Another database
commits all the time. With --control, only one run follows.
"""

import base64
import os
import threading
import time

from restore_harness import IS_CONTROL, Cluster, S3Server, report_result, require_setup, run_test

TIMEOUT_S = 120
PAGE_DELAY_S = 6


def test_overlapping_backups():
    with Cluster() as cluster:
        store, is_stopped = S3Server(), threading.Event()
        arguments, options = ["backup", "--all", "--to", "s3://backups/fleet"], {"environment": store.environment}
        cluster.create_database("busy")
        cluster.require_command(*arguments, **options)

        def commit_continuously():
            while not is_stopped.wait(0.2):
                cluster.add_gold("busy", 1)

        threading.Thread(target=commit_continuously, daemon=True).start()
        cluster.create_database("large")
        for index in range(16):
            cluster.commit_bundle(
                "large",
                [
                    {
                        "op": "set",
                        "key": ["row", index * 1000 + offset],
                        "value": {"bytes": base64.b64encode(os.urandom(900)).decode()},
                    }
                    for offset in range(1000)
                ],
            )
        store.intercept_request = lambda method, path, _: (
            time.sleep(PAGE_DELAY_S) if method == "PUT" and "/snapshot-" in path else None
        )
        start_s, processes = time.monotonic(), []
        for _ in range(1 if IS_CONTROL else 2):
            processes.append(cluster.start_command(*arguments, "--follow", **options))
            time.sleep(2)

        def has_both_databases():
            return any(
                report["database_count"] == 2 for process in processes for report in cluster.read_reports(process)
            )

        while not has_both_databases() and time.monotonic() - start_s < TIMEOUT_S:
            require_setup(
                all(process.poll() is None for process in processes),
                f"a run ended: {[p.error_path.read_text() for p in processes]}",
            )
            time.sleep(0.5)
        is_stopped.set()
        duration_s = time.monotonic() - start_s
        pages = {path: len(content) for path, content in list(store.objects.items()) if "/snapshot-" in path}
        scan_count = len({path.rsplit("-", 1)[0] for path in pages})
        print("standard error:", [process.error_path.read_text()[-300:] for process in processes])
        exit_code, _, error = cluster.run_command(
            "restore", "copy", "--source", "large", "--from", "s3://backups/fleet", **options
        )
        return report_result(
            f"the 14 MB database can be restored within {TIMEOUT_S} s",
            f"after {duration_s:.0f} s: {scan_count} scans, {sum(pages.values()) >> 20} MiB of pages; restore exits with {exit_code} {error}",
            exit_code != 0,
        )


run_test(test_overlapping_backups)
