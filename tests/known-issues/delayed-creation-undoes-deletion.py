"""A delayed copy of a creation must not create a deleted name again.

The client's first `PUT` is held, as by a stalled proxy. The client repeats it, and later deletes the database.
The first copy arrives 2 s after the deletion's reply. With --control, the `PUT` has `incarnation=0`.
"""

import socket
import time
from urllib.parse import urlparse

from known_cluster import Cluster, SetupError, report_result, run_test


def test_delayed_creation(is_control):
    with Cluster(regions=1) as cluster:
        names, path = list(cluster.nodes), "/v1/databases/game"
        target, body = path + ("?incarnation=0" if is_control else ""), '{"home_region": "us-east"}'
        request = f"PUT {target} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {cluster.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        url = urlparse(cluster.nodes[names[1]]["url"])
        connection = socket.create_connection((url.hostname, url.port), timeout=20)
        if cluster.send_until_final(names, "PUT", target, {"home_region": "us-east"}, attempt_timeout_s=15)[0] not in (
            200,
            201,
        ):
            raise SetupError("the repeated PUT failed")
        cluster.increment_counter(names, path, 3)
        cluster.delete_database(names, path)
        time.sleep(2)
        connection.sendall(request)
        status_line = connection.recv(4096).split(b"\r\n")[0].decode()
        status = cluster.send_until_final(names, "GET", path)[0]
        return report_result(
            "GET returns 404", f"the delayed PUT got {status_line}, and GET returns {status}", status != 404
        )


run_test(test_delayed_creation)
