"""`backup NAME --follow` must continue through another region if the home of a region-survivable database is cut off.

The command reaches every node. With --control, the nodes of the home region are killed instead.
"""

from restore_harness import IS_CONTROL, Cluster, report_result, require_setup, run_test, wait_until

TIMEOUT_S = 60


def test_cut_off_home_region():
    with Cluster(regions=3, rtt_ms=10) as cluster:
        location, home_region = cluster.directory / "backup", cluster.regions[2]
        home_nodes = [node for node in cluster.nodes if node["region"] == home_region]
        cluster.create_database("game", home_region=home_region, survive="region")
        cluster.add_gold("game", 1)
        follower = cluster.start_command("backup", "game", "--follow", "--to", location)
        wait_until(lambda: cluster.read_reports(follower), 60, "the first report")
        cluster.isolate_region(home_region)
        if IS_CONTROL:
            cluster.kill_nodes(home_nodes)
        is_stored = cluster.wait_for_restore(location, "game", cluster.add_gold("game", 100)["sequence"], TIMEOUT_S)
        require_setup(cluster.read_gold("game") == 101, "the source is unavailable")
        print(follower.error_path.read_text()[-400:])
        return report_result(
            f"a commit through a connected region is in the backup within {TIMEOUT_S} s",
            "it is stored" if is_stored else "it is missing",
            not is_stored,
        )


run_test(test_cut_off_home_region)
