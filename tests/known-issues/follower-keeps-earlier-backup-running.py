"""`backup --all` must end once it has every commit from before its start, although databases are created meanwhile,
and a follower extends the same location. The cluster runs 3fea47d4.

One database is created every 2 s, and commits about 30 times per second for 6 s. With --control, the same load goes to databases that exist
before the backup starts.
"""

import threading
import time

from deployment import get_release_binary
from restore_harness import (
    BINARY,
    IS_CONTROL,
    Cluster,
    create_request_id,
    report_result,
    require_setup,
    run_test,
    wait_until,
)

TIMEOUT_S = 120
CREATION_INTERVAL_S = 2


def test_backup_during_creations():
    with Cluster(regions=2, rtt_ms=150, binary=get_release_binary("3fea47d4")) as cluster:
        home_region, is_stopped = cluster.regions[1], threading.Event()
        nodes = [node for node in cluster.nodes if node["region"] == home_region]
        names = [f"match-{index}" for index in range(TIMEOUT_S // CREATION_INTERVAL_S + 40)]
        cluster.create_database("lobby", home_region=home_region)
        if IS_CONTROL:
            cluster.require_api(
                "POST", "/v1/databases", {"databases": [{"name": name, "home_region": home_region} for name in names]}
            )

        def play_match(name):
            cluster.call_api("PUT", f"/v1/databases/{name}", {"home_region": home_region}, nodes=nodes)
            deadline_s = time.monotonic() + 6
            while time.monotonic() < deadline_s and not is_stopped.wait(0.03):
                bundle = {"request_id": create_request_id(), "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]}
                cluster.call_api("POST", f"/v1/databases/{name}/commit", bundle, 5, nodes=nodes)

        def start_matches():
            for name in names:
                threading.Thread(target=play_match, args=(name,), daemon=True).start()
                if is_stopped.wait(CREATION_INTERVAL_S):
                    return

        arguments = ["backup", "--all", "--to", cluster.directory / "backup"]
        follower = cluster.start_command(*arguments, "--follow", binary=BINARY)
        wait_until(lambda: cluster.read_reports(follower), 60, "the first report")
        threading.Thread(target=start_matches, daemon=True).start()
        wait_until(lambda: isinstance(cluster.read_gold(names[3]), int), 60, f"a commit in {names[3]}")
        start_s, process = (
            time.monotonic(),
            cluster.start_command(*arguments, binary=BINARY),
        )
        while process.poll() is None and time.monotonic() - start_s < TIMEOUT_S:
            time.sleep(0.2)
        is_running, duration_s = process.poll() is None, time.monotonic() - start_s
        is_stopped.set()
        result = cluster.finish_command(process, 60)
        require_setup(result[0] == 0, f"the backup failed: {result}")
        print(f"{time.monotonic() - start_s - duration_s:.0f} s after the last creation:", result)
        return report_result(
            f"the backup ends within {TIMEOUT_S} s",
            f"it {'still runs' if is_running else 'has ended'} after {duration_s:.0f} s",
            is_running,
        )


run_test(test_backup_during_creations)
