"""A creation that failed must not block its name.

Two nodes of us-west die while 25 creations there are in progress. The operator then creates each unlisted name in us-east, and tries to
delete it. With --control, the nodes die before the creations.
"""

import time

from known_cluster import Cluster, run_test


def test_pending_creation(is_control):
    with Cluster(regions=3) as cluster:
        gateway, *victims = cluster.list_nodes("us-west")
        cluster.create_database("earlier", "us-west")
        if is_control:
            cluster.stop_nodes(*victims)
        paths, reply_getters = [f"/v1/databases/game-{index}" for index in range(25)], []
        for path in paths:
            reply_getters.append(cluster.start_request(gateway, "PUT", path, {"home_region": "us-west"}))
            time.sleep(0.06)
        cluster.stop_nodes(*victims)
        print("creations in us-west:", [get_reply()[0] for get_reply in reply_getters])
        listed = cluster.send_until_final(["us-east-1"], "GET", "/v1/databases")[1]["databases"]
        paths = sorted(set(paths) - {f"/v1/databases/{database['name']}" for database in listed})
        reply_getters = [cluster.start_request("us-east-1", "PUT", path, {"home_region": "us-east"}) for path in paths]
        blocked = {path: reply for path, get_reply in zip(paths, reply_getters) if (reply := get_reply())[0] != 201}
        for path, reply in list(blocked.items())[:1]:
            print("PUT", path, reply, "\nGET", cluster.send_request("us-east-1", "GET", path, timeout_s=40))
            print("DELETE", cluster.send_request("us-east-1", "DELETE", f"{path}?revision=1", timeout_s=40))
        print(
            f"expected: each of the {len(paths)} unlisted names can be created in us-east\nactual: {len(blocked)} cannot"
        )
        return int(bool(blocked))


run_test(test_pending_creation)
