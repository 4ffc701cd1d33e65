"""`restore --all --time` must accept a point of a first `backup --all` that has succeeded, although a database was created meanwhile.

The object store takes 6 s for each snapshot page, and `game` commits all the time. With --control, no database is created.
"""

import threading
import time
from datetime import UTC, datetime

from restore_harness import IS_CONTROL, Cluster, S3Server, report_result, require_setup, run_test


def test_new_database():
    with Cluster(nodes_per_region=1) as source, Cluster(nodes_per_region=1) as target:
        store, is_stopped, location = S3Server(), threading.Event(), "s3://backups/fleet"
        options = {"environment": store.environment}
        names = [f"game-{index}" for index in range(70)]
        for name in names:
            source.create_database(name)
            source.add_gold(name, 1)

        def commit_continuously():
            while not is_stopped.wait(0.2):
                for name in names:
                    source.add_gold(name, 1)

        writer = threading.Thread(target=commit_continuously, daemon=True)
        writer.start()
        store.intercept_request = lambda method, path, _: (
            time.sleep(6) if method == "PUT" and "/snapshot-" in path else None
        )
        process = source.start_command("backup", "--all", "--to", location, **options)
        time.sleep(1)
        if not IS_CONTROL:
            source.create_database("new")
            source.add_gold("new", 7)
        exit_code, report, error = source.finish_command(process)
        is_stopped.set()
        writer.join()
        require_setup(exit_code == 0, f"the backup failed: {error}")
        print("backup:", report, repr(error))
        text = datetime.fromtimestamp((report["last_time_ms"] - 1) / 1000, UTC).isoformat(timespec="milliseconds")
        exit_code, report, error = target.run_command("restore", "--all", "--from", location, "--time", text, **options)
        end_result = target.run_command("restore", "--all", "--from", location, **options)
        print("restore without --time:", end_result, "new:", target.read_gold("new"))
        return report_result(
            "the restore of the last reported time succeeds",
            f"exit code {exit_code}, {report}: {error[-300:]!r}",
            exit_code != 0,
        )


run_test(test_new_database)
