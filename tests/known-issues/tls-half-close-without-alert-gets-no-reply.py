"""An HTTPS client that closes the sending side of its socket after a complete request must get the reply.

With --control, the client sends TLS's close_notify alert before the FIN.
"""

import contextlib
import json
import os
import socket
import ssl
import sys
import time

sys.path.insert(0, os.path.join(os.environ.get("KUROSHIO_CHECKOUT", "."), "tests/known-issues"))

from upgrade_cluster import HOST, Deployment, generate_uuid7, run_scenario

PATH = "/v1/databases/game"
COMMIT_COUNT = 20


def send_commit(cluster, should_send_alert):
    """Returns the decrypted reply."""
    cluster_file, incoming, outgoing = cluster.read_cluster_file(), ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cadata=cluster_file["authority_pem"])
    session = context.wrap_bio(incoming, outgoing, server_hostname=HOST)
    body = json.dumps({"request_id": generate_uuid7(), "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]})
    head = (
        f"POST {PATH}/commit HTTP/1.1\r\nHost: {HOST}\r\nConnection: close\r\n"
        f"Authorization: Bearer {cluster_file['admin_token']}\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    with socket.create_connection((HOST, cluster.ports["a-1"]), timeout=15) as connection:
        while session.version() is None:
            try:
                session.do_handshake()
            except ssl.SSLWantReadError:
                connection.sendall(outgoing.read())
                incoming.write(connection.recv(65536))
        session.write((head + body).encode())
        if should_send_alert:
            with contextlib.suppress(ssl.SSLWantReadError):
                session.unwrap()
        connection.sendall(outgoing.read())
        connection.shutdown(socket.SHUT_WR)
        incoming.write(connection.makefile("rb").read())
    reply = b""
    with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLZeroReturnError):
        while chunk := session.read():
            reply += chunk
    return reply


def test_half_close(workspace, is_control):
    cluster = Deployment(workspace, {"a": "a"}, uses_tls=True).start_cluster()
    cluster.run_command("db", "create", "game", "--home-region", "a")
    cluster.require_request("POST", f"{PATH}/read", {"keys": [["gold"]]})
    reply_count = sum(send_commit(cluster, is_control).startswith(b"HTTP/1.1 200") for _ in range(COMMIT_COUNT))
    time.sleep(0.5)
    (entry,) = cluster.require_request("POST", f"{PATH}/read", {"keys": [["gold"]]})["entries"]
    commit_count = entry["value"]["int"] if entry else 0
    return f"{COMMIT_COUNT} replies, {COMMIT_COUNT} commits", f"{reply_count} replies, {commit_count} commits"


run_scenario(test_half_close)
