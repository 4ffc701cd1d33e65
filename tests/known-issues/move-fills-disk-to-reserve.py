"""The automatic move of a busy database takes its nodes to their disk reserve, and other databases get `disk_full`.

Needs root, for one tmpfs per node. The database overwrites 4 keys at 3/4 of the move's rate, so its rows and its feed do not grow.
The placement settings and `move_mib_per_s` only scale the case down. `--control` keeps the default thresholds, so nothing moves.
"""

import collections
import sys
import time

from storage_cluster import MIB, Cluster, SetupError, create_request_id, run_script

DISK_MIB, FEED_MIB, MOVE_MIB_PER_S, WRITE_MIB_PER_S, VALUE_BYTES = 1000, 90, 4, 3, 100_000
FEED_FILL_S, OBSERVATION_S = FEED_MIB // WRITE_MIB_PER_S, 170


def main():
    is_control = "--control" in sys.argv
    config = f"[config.tuning]\nmove_mib_per_s = {MOVE_MIB_PER_S}\n[config.placement]\nbalance_delay_ms = {1000 * FEED_FILL_S}\n"
    config += "hot_cpu_percent = 100\n" + ("" if is_control else "hot_requests_per_s = 10\n")
    with Cluster(12120, (3,), disk_mib=DISK_MIB, config=config) as cluster:
        busy_path, neighbor_path = (
            cluster.create_database("busy", max_feed_bytes=FEED_MIB * MIB),
            cluster.create_database("neighbor"),
        )
        # Only a database that shares its shard gets a dedicated one.
        for index in range(20):
            cluster.create_database(f"idle-{index}")
        reasons = collections.Counter()
        start_s, write_count, move_start_s, move_end_s, min_spare_mib = time.monotonic(), 0, None, None, DISK_MIB
        while (elapsed_s := time.monotonic() - start_s) < FEED_FILL_S + OBSERVATION_S and not reasons[
            "neighbor disk_full"
        ]:
            time.sleep(max(0, write_count * VALUE_BYTES / (WRITE_MIB_PER_S * MIB) - elapsed_s))
            write_count += 1
            for name, path, value in [("busy", busy_path, "x" * VALUE_BYTES), ("neighbor", neighbor_path, "x")][
                : 1 + (write_count % 8 == 0)
            ]:
                body = {
                    "request_id": create_request_id(),
                    "mutations": [{"op": "set", "key": [write_count % 4], "value": {"string": value}}],
                }
                reply = cluster.send_request(cluster.nodes[0], "POST", f"{path}/commit", body)[1]
                reasons[f"{name} {reply.get('reason', reply.get('status'))}"] += 1
            if write_count % 30:
                continue
            description, metrics = (
                cluster.send_until_final("GET", busy_path),
                [cluster.read_metrics(node) for node in cluster.nodes],
            )
            spare_mib = min(
                int(values["kuroshio_disk_free_bytes"] - values["kuroshio_disk_reserve_bytes"]) // MIB
                for values in metrics
            )
            min_spare_mib = min(min_spare_mib, spare_mib)
            if description["moving_to"] or description["move_count"]:
                move_start_s = move_start_s or elapsed_s
            if move_start_s and not description["moving_to"]:
                move_end_s = move_end_s or elapsed_s
            if write_count % 300 == 0:
                print(
                    f"{elapsed_s:.0f} s: {spare_mib} MiB above the reserve, move_count {description['move_count']}, moving_to {description['moving_to']}"
                )
        if not is_control and not move_start_s and min_spare_mib <= 0:
            raise SetupError("a disk reached its reserve without a move")
        refused_count = reasons["neighbor disk_full"] + reasons["busy disk_full"]
        move_text = (
            "no move"
            if not move_start_s
            else f"the move began at {move_start_s:.0f} s and "
            + (f"ended at {move_end_s:.0f} s" if move_end_s else f"still runs at {elapsed_s:.0f} s")
        )
        print(
            f"expected: a move ends or is aborted within {OBSERVATION_S} s, no node reaches its reserve, and no commit gets disk_full"
        )
        print(f"actual:   {move_text}; least space above the reserve {min_spare_mib} MiB; replies {dict(+reasons)}")
        return int(refused_count > 0 or min_spare_mib < 0 or bool(move_start_s and not move_end_s))


run_script(main)
