"""After `force-recovery` has declared the catalog lost, `backup --all` must succeed with the surviving databases.

With --control, the command names the database.
"""

import time

from known_cluster import Cluster, SetupError, run_test


def test_backup_without_catalog(is_control):
    with Cluster(regions=2, rtt_ms=10) as cluster:
        names, location = list(cluster.nodes), cluster.directory / "backup"
        cluster.increment_counter(names, cluster.create_database("game", "us-west"), 5)
        survivor = next(
            name
            for name in cluster.list_nodes("us-west")
            if all(replica["shard"] != "0.0" for replica in cluster.list_replicas(name))
        )
        absent_names = [name for name in names if name != survivor]
        cluster.stop_nodes(*absent_names)
        end_s, output = time.monotonic() + 90, ""
        while "The catalog has no voter" not in output:
            if time.monotonic() > end_s:
                raise SetupError(f"force-recovery printed {output!r}, expected it to declare the catalog lost")
            time.sleep(1)
            output = cluster.try_command("force-recovery", "--accept-data-loss", "--absent", ",".join(absent_names))[1]
        source, timeout_s = ("game", 60) if is_control else ("--all", 10)
        exit_code, output = cluster.try_command("backup", source, "--to", location, "--timeout-s", timeout_s)
        print(f"expected: exit code 0\nactual:   exit code {exit_code}: {output[-200:]!r}")
        return int(exit_code != 0)


run_test(test_backup_without_catalog)
