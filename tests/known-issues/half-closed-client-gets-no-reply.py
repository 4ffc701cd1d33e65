"""An HTTP/1.1 client that closes its sending direction after a complete request must get the reply.

With --control, the client keeps that direction open.
"""

import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from urllib.parse import urlparse

BINARY = str(Path(os.environ.get("KUROSHIO_BINARY", "target/release/kuroshio")).resolve())
BASE_PORT = os.environ.get("BASE_PORT", "12000")


@contextlib.contextmanager
def start_cluster(*flags):
    """Yields (cluster.json, temporary directory) of a `kuroshio dev` cluster, and stops it afterwards."""
    directory = Path(tempfile.mkdtemp(prefix="kuroshio-"))
    command = [BINARY, "dev", "--data-dir", str(directory / "cluster"), "--base-port", BASE_PORT, *flags]
    for setting in ["memory_mib = 4096", "worker_thread_count = 1", "disk_reserve_mib = 64"]:
        command += ["--set", setting]
    with open(directory / "dev.log", "wb") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
    try:
        descriptor_path, deadline_s = directory / "cluster" / "cluster.json", time.monotonic() + 90
        while not descriptor_path.exists():
            if process.poll() is not None or time.monotonic() > deadline_s:
                raise RuntimeError("the cluster did not start: " + (directory / "dev.log").read_text())
            time.sleep(0.05)
        yield json.loads(descriptor_path.read_text()), directory
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        time.sleep(0.3)
        shutil.rmtree(directory, ignore_errors=True)


def send_request(cluster, method, path, body=None):
    """Returns the decoded reply of the first node, and raises unless its status is 2xx."""
    connection = http.client.HTTPConnection(urlparse(cluster["nodes"][0]["url"]).netloc, timeout=30)
    headers = {"Authorization": f"Bearer {cluster['admin_token']}"}
    connection.request(method, path, None if body is None else json.dumps(body), headers)
    response = connection.getresponse()
    content = response.read()
    connection.close()
    if response.status // 100 != 2:
        raise RuntimeError(f"{method} {path} has status {response.status}, expected 2xx: {content}")
    return json.loads(content)


def run_test(test):
    """Exits with the result of `test(is_control)`, or with 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        exit_code = test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)


COMMIT_COUNT = 20


def send_commit(cluster, index, should_half_close):
    """Returns the bytes of the reply."""
    body = json.dumps({"request_id": f"gift/{index}", "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]})
    url = urlparse(cluster["nodes"][0]["url"])
    head = (
        f"POST /v1/databases/game/commit HTTP/1.1\r\nHost: {url.netloc}\r\nConnection: close\r\n"
        f"Authorization: Bearer {cluster['admin_token']}\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    with socket.create_connection((url.hostname, url.port), timeout=15) as connection:
        connection.sendall((head + body).encode())
        if should_half_close:
            connection.shutdown(socket.SHUT_WR)
        return connection.makefile("rb").read()


def test_half_close(is_control):
    with start_cluster("--regions", "1", "--nodes-per-region", "1", "--fsync-delay-ms", "8") as (cluster, _):
        send_request(cluster, "PUT", "/v1/databases/game", {"home_region": cluster["regions"][0]})
        replies = [send_commit(cluster, index, not is_control) for index in range(COMMIT_COUNT)]
        time.sleep(0.5)
        (entry,) = send_request(cluster, "POST", "/v1/databases/game/read", {"keys": [["gold"]]})["entries"]
        reply_count = sum(reply.startswith(b"HTTP/1.1 200") for reply in replies)
        print(f"reply_count is {reply_count}, expected {COMMIT_COUNT}; the counter is {entry and entry['value']}")
        return int(reply_count < COMMIT_COUNT)


run_test(test_half_close)
