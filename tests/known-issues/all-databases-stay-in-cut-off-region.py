"""`backup --all --follow` must continue through another region if the first region of the cluster file is cut off from the others.

No database has its home in that region, and the command reaches every node. With --restore, the command is `restore --all`.
With --survive-region, the last region is cut off instead, and is the home of a database that survives it.
With --control, the command has `--region` with a region that stays connected.
"""

import sys

from restore_harness import IS_CONTROL, Cluster, report_result, require_setup, run_test, wait_until

TIMEOUT_S = 60
SURVIVES_REGION = "--survive-region" in sys.argv


def test_cut_off_region():
    with Cluster(regions=3, rtt_ms=10) as cluster:
        location, flags = cluster.directory / "backup", ["--region", cluster.regions[1]] if IS_CONTROL else []
        isolated_region = cluster.regions[2 if SURVIVES_REGION else 0]
        cluster.create_database(
            "game",
            home_region=cluster.regions[2 if SURVIVES_REGION else 1],
            survive="region" if SURVIVES_REGION else "zone",
        )
        cluster.add_gold("game", 1)
        if "--restore" in sys.argv:
            cluster.require_command("backup", "--all", "--to", location)
            cluster.delete_database("game")
            cluster.isolate_region(isolated_region)
            exit_code, _, error = cluster.run_command(
                "restore", "--all", "--from", location, "--timeout-s", TIMEOUT_S, *flags
            )
            return report_result(
                "the restore succeeds through another region",
                f"exit code {exit_code}: {error[-200:]!r}",
                exit_code != 0,
            )

        follower = cluster.start_command("backup", "--all", "--follow", "--to", location, *flags)
        wait_until(lambda: cluster.read_reports(follower), 60, "the first report")
        cluster.isolate_region(isolated_region)
        is_stored = cluster.wait_for_restore(location, "game", cluster.add_gold("game", 100)["sequence"], TIMEOUT_S)
        require_setup(cluster.read_gold("game") == 101, "the source is unavailable")
        print(cluster.read_reports(follower)[-1], follower.error_path.read_text()[-400:])
        return report_result(
            f"a commit through a connected region is in the backup within {TIMEOUT_S} s",
            "it is stored" if is_stored else "it is missing",
            not is_stored,
        )


run_test(test_cut_off_region)
