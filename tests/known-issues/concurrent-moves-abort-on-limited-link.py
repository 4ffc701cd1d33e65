"""Concurrent moves over a limited link must finish, as the same moves do one after another (--control)."""

import base64
import os
import time

from replication_cluster import Cluster, SetupError, create_request_id, run_test

BANDWIDTH_MBIT_PER_S = int(os.environ.get("BANDWIDTH_MBIT_PER_S", "25"))
DATABASE_COUNT, VALUE_COUNT, VALUE_BYTES = 8, int(os.environ.get("VALUE_COUNT", "120")), 60000


def test_moves(is_control):
    with Cluster(
        [f"testing.network.bandwidth_mbit_per_s = {BANDWIDTH_MBIT_PER_S}"], regions=2, nodes_per_region=3, rtt_ms=150
    ) as cluster:
        target_region, source_region = cluster.regions
        node, paths = cluster.list_nodes(source_region)[0], []
        describe_database = lambda path: cluster.send_request(cluster.list_nodes(target_region)[0], "GET", path)[1]
        for index in range(100):
            if (
                len(paths) < DATABASE_COUNT
                and describe_database(path := cluster.create_database(f"game-{index}", source_region)).get("leader")
                == node
            ):
                paths.append(path)
        for path in paths:
            for index in range(VALUE_COUNT):
                value = {"string": base64.b64encode(os.urandom(VALUE_BYTES * 3 // 4)).decode()}
                bundle = {
                    "request_id": create_request_id(),
                    "mutations": [{"op": "set", "key": [index], "value": value}],
                }
                if cluster.send_until_final([node], "POST", f"{path}/commit", bundle)[0] != 200:
                    raise SetupError("a commit before the moves failed")
        # Each value is copied as a row and in the feed.
        transfer_s = 2 * len(paths) * VALUE_COUNT * VALUE_BYTES * 8 / 1e6 / BANDWIDTH_MBIT_PER_S
        start_s = time.monotonic()
        for group in [[path] for path in paths] if is_control else [paths]:
            for path in group:
                if (
                    cluster.send_until_final(
                        cluster.list_nodes(target_region), "POST", f"{path}/move", {"home_region": target_region}
                    )[0]
                    != 202
                ):
                    raise SetupError("a move was refused")
            while time.monotonic() - start_s < 8 * transfer_s and any(
                describe_database(path).get("moving_to", True) for path in group
            ):
                time.sleep(0.3)
        duration_s, log = time.monotonic() - start_s, cluster.get_log_path(node).read_text()
        moved_count = sum(describe_database(path).get("home_region") == target_region for path in paths)
        print(*[line for line in log.splitlines() if "a move is interrupted" in line][-1:])
        print(f"expected: {len(paths)} moved databases; the link needs {transfer_s:.0f} s for their data")
        print(
            f"actual: {moved_count} after {duration_s:.0f} s, {log.count('a move is interrupted')} interruptions, {log.count('aborting a move')} aborts"
        )
        return int(moved_count < len(paths))


run_test(test_moves)
