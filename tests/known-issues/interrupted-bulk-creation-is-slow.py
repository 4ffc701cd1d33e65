"""The gateway of a bulk creation is killed after it has written pending records, and is restarted at once.

With --control, the gateway is not killed.
"""

import os
import signal
import threading
import time

from leads_cluster import IS_CONTROL, SMALL_NODE_FLAGS, Cluster, report_result, require_setup, wait_until

DATABASE_COUNT, FIRST_DELAY_S, SECOND_DELAY_S = 30_000, 20, 20

with Cluster("--regions", "1", *SMALL_NODE_FLAGS) as cluster:
    observer, gateway = cluster.nodes[0], cluster.nodes[2]
    body = {
        "databases": [
            {"name": f"tenant-{index:05}", "home_region": cluster.regions[0]} for index in range(DATABASE_COUNT)
        ]
    }

    def count_databases():
        database_count, query = 0, ""
        while query is not None:
            page = cluster.send_until_final(observer, "GET", f"/v1/databases?limit=10000{query}")[1]
            database_count, query = (
                database_count + len(page["databases"]),
                page["next_after"] and f"&after={page['next_after']}",
            )
        return database_count

    catalog_path = os.path.join(observer["data_directory"], "catalog")
    threading.Thread(target=cluster.send_request, args=(gateway, "POST", "/v1/databases", body), daemon=True).start()
    require_setup(
        wait_until(lambda: os.path.exists(catalog_path) and os.path.getsize(catalog_path) > 200_000, 20, 0.001),
        "no pending record reached the observer",
    )
    if not IS_CONTROL:
        os.kill(gateway["pid"], signal.SIGKILL)
        time.sleep(0.5)
        cluster.restart_node(gateway)
    time.sleep(FIRST_DELAY_S)
    first_count = count_databases()
    time.sleep(SECOND_DELAY_S)
    second_count = count_databases()
    report_result(
        f"the list is constant from {FIRST_DELAY_S} s after the crash",
        f"{first_count} databases after {FIRST_DELAY_S} s, and {second_count} after {FIRST_DELAY_S + SECOND_DELAY_S} s",
        first_count == second_count,
    )
