"""Helpers for black-box tests of backup and restore: a `kuroshio dev` cluster, HTTP calls, commands and an S3 server."""

import hashlib
import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlparse

BINARY = str(Path(os.environ.get("KUROSHIO_BINARY", "target/release/kuroshio")).resolve())
BASE_PORTS = itertools.count(int(os.environ.get("BASE_PORT", "22000")), 2100)
IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    """A precondition of the test failed."""


def require_setup(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout_s, description, interval_s=0.05):
    deadline_s = time.monotonic() + timeout_s
    while not (result := predicate()):
        require_setup(time.monotonic() < deadline_s, f"timeout after {timeout_s} s: {description}")
        time.sleep(interval_s)
    return result


def get_time_ms():
    return int(time.time() * 1000)


def create_request_id(lead_ms=0):
    """Returns a UUIDv7 whose time is `lead_ms` ahead of the clock."""
    random_bits = int.from_bytes(os.urandom(10), "big") & ~(0xF << 76) & ~(0x3 << 62)
    return str(uuid.UUID(int=get_time_ms() + lead_ms << 80 | 0x7 << 76 | 0x2 << 62 | random_bits))


def run_test(test):
    """Exits with 1 if `test` returns True (the bug shows), with 0 if it returns False, and with 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        exit_code = int(bool(test()))
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)


def report_result(expected, actual, has_bug):
    print(f"expected: {expected}\nactual: {actual}", flush=True)
    return has_bug


class Cluster:
    """A `kuroshio dev` cluster in a temporary directory. Keyword arguments become flags."""

    def __init__(self, binary=BINARY, settings=(), **flags):
        self.directory = Path(tempfile.mkdtemp(prefix="kuroshio-test-"))
        self.cluster_path = self.directory / "data" / "cluster.json"
        self.flags = ["--data-dir", self.directory / "data", "--base-port", next(BASE_PORTS)]
        for name, value in {"regions": 1, **flags}.items():
            self.flags += ["--" + name.replace("_", "-"), value]
        for setting in ["memory_mib = 512", "worker_thread_count = 1", "disk_reserve_mib = 64", *settings]:
            self.flags += ["--set", setting]
        self.binary, self.processes, self.connections = binary, [], threading.local()

    def __enter__(self):
        try:
            self.start_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill_processes()
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(self.directory, ignore_errors=True)

    def start_cluster(self):
        self.cluster_path.unlink(missing_ok=True)
        supervisor = self.start_process([self.binary, "dev", *self.flags])
        wait_until(lambda: self.cluster_path.exists() or supervisor.poll() is not None, 120, "cluster.json")
        require_setup(supervisor.poll() is None, f"dev stopped: {supervisor.error_path.read_text()[-500:]}")
        description = json.loads(self.cluster_path.read_text())
        self.token, self.regions, self.nodes = description["admin_token"], description["regions"], description["nodes"]

    def kill_processes(self):
        for process in self.processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        time.sleep(0.3)

    def start_process(self, command, environment=None):
        output_path, error_path = (self.directory / f"{uuid.uuid4().hex}.{kind}" for kind in ("out", "err"))
        with open(output_path, "wb") as output, open(error_path, "wb") as error:
            process = subprocess.Popen(
                list(map(str, command)),
                stdout=output,
                stderr=error,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
                env={**os.environ, **(environment or {})},
            )
        process.output_path, process.error_path = output_path, error_path
        self.processes.append(process)
        return process

    def is_running(self, node):
        if process := node.get("process"):
            return process.poll() is None
        return node["pid"] is not None and os.path.exists(f"/proc/{node['pid']}")

    def kill_nodes(self, nodes):
        for node in filter(self.is_running, nodes):
            os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: not any(map(self.is_running, nodes)), 40, "the exit of the nodes", 0.005)
        for node in nodes:
            node["pid"] = None

    def start_nodes(self, nodes):
        for node in nodes:
            node["process"] = self.start_process([self.binary, *node["command"][1:]])
            node["pid"] = node["process"].pid

    def is_ready(self, node):
        return self.send_request(node, "GET", "/readyz", timeout_s=2)[0] == 200

    def isolate_region(self, region):
        """Blocks all messages between `region` and the other regions, whose nodes then get all later HTTP calls."""
        isolated = [node for node in self.nodes if node["region"] == region]
        self.nodes = [node for node in self.nodes if node not in isolated]
        for nodes, peers in (isolated, self.nodes), (self.nodes, isolated):
            for node in nodes:
                self.require_api(
                    "PUT", "/v1/node/faults", {"blocked_peers": [peer["name"] for peer in peers]}, nodes=[node]
                )
        self.require_api("GET", "/v1/databases")

    def wait_for_restore(self, location, name, sequence, timeout_s):
        """Returns whether the backup at `location` gets the commit `sequence` of `name` within `timeout_s`."""
        region, deadline_s = self.nodes[0]["region"], time.monotonic() + timeout_s
        while time.monotonic() < deadline_s:
            exit_code, _, error = self.run_command(
                "restore",
                "copy",
                "--source",
                name,
                "--from",
                location,
                "--sequence",
                sequence,
                "--region",
                region,
                "--home-region",
                region,
                "--survive",
                "zone",
            )
            if exit_code == 0:
                return True
            require_setup("covers" in error, f"the restore failed: {error}")
            time.sleep(2)
        return False

    def start_command(self, *arguments, environment=None, binary=None):
        return self.start_process(
            [binary or self.binary, *arguments, "--cluster", self.cluster_path, "--json"], environment
        )

    def read_reports(self, process):
        return [json.loads(line) for line in process.output_path.read_text().split("\n")[:-1] if line.startswith("{")]

    def finish_command(self, process, timeout_s=120):
        """Returns the exit code, the last JSON line of standard output, and standard error."""
        exit_code, reports = process.wait(timeout_s), self.read_reports(process)
        return exit_code, reports[-1] if reports else None, process.error_path.read_text().strip()

    def run_command(self, *arguments, timeout_s=120, **options):
        return self.finish_command(self.start_command(*arguments, **options), timeout_s)

    def require_command(self, *arguments, **options):
        exit_code, report, error = self.run_command(*arguments, **options)
        require_setup(exit_code == 0, f"{arguments} exited with {exit_code}: {error}")
        return report

    def send_request(self, node, method, path, body=None, timeout_s=15.0, token=None):
        """Returns (HTTP status, decoded body), or (0, {}) after a transport error."""
        pool = self.connections.__dict__
        connection = pool.setdefault(node["name"], http.client.HTTPConnection(urlparse(node["url"]).netloc))
        connection.timeout = timeout_s
        if connection.sock:
            connection.sock.settimeout(timeout_s)
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        try:
            connection.request(method, path, content, {"Authorization": f"Bearer {token or self.token}"})
            response = connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException):
            connection.close()
            return 0, {}
        return response.status, json.loads(text) if "json" in response.getheader("Content-Type", "") else {"text": text}

    def call_api(self, method, path, body=None, timeout_s=60.0, token=None, nodes=None, attempt_timeout_s=15.0):
        """Re-sends a request, rotating over `nodes`, until its status is not retryable or `timeout_s` has elapsed."""
        deadline_s = time.monotonic() + timeout_s
        for node in itertools.cycle(nodes or self.nodes):
            status, reply = self.send_request(node, method, path, body, attempt_timeout_s, token)
            if status not in (0, 429, 503) or time.monotonic() > deadline_s:
                return status, reply
            time.sleep(0.05)

    def require_api(self, method, path, body=None, **options):
        status, reply = self.call_api(method, path, body, **options)
        require_setup(status in (200, 201, 202), f"{method} {path} returned {status} {str(reply)[:500]}")
        return reply

    def create_database(self, name, **settings):
        return self.require_api("PUT", f"/v1/databases/{name}", {"home_region": self.regions[0], **settings})

    def delete_database(self, name):
        self.require_command("db", "delete", name, "--yes")

    def create_token(self, databases, access="write"):
        return self.require_api("POST", "/v1/tokens", {"databases": databases, "access": access})

    def commit_bundle(self, name, mutations, **fields):
        bundle = {"request_id": create_request_id(), "mutations": mutations, **fields}
        outcome = self.require_api("POST", f"/v1/databases/{name}/commit", bundle)
        require_setup(outcome["status"] == "committed", f"a commit to {name} returned {outcome}")
        return outcome

    def add_gold(self, name, amount):
        return self.commit_bundle(name, [{"op": "add", "key": ["gold"], "amount": amount}])

    def read_gold(self, name, token=None):
        """Returns the counter, or a description of the error."""
        status, reply = self.call_api("POST", f"/v1/databases/{name}/read", {"keys": [["gold"]]}, 10, token)
        if status != 200:
            return f"HTTP {status} {reply.get('reason')}"
        return reply["entries"][0] and reply["entries"][0]["value"]["int"]

    def list_entries(self, name, prefix=(), **options):
        entries, cursor = [], {}
        while True:
            body = {"ranges": [{"prefix": list(prefix), "limit": 10000, **cursor}]}
            page = self.require_api("POST", f"/v1/databases/{name}/read", body, **options)["ranges"][0]
            entries += page["entries"]
            if page["cursor"] is None:
                return entries
            cursor = {"cursor": page["cursor"]}


class S3Server:
    """An in-memory S3 server on loopback: ranged GET, and PUT with `If-None-Match`.

    `intercept_request(method, path, content)` may block, or return a status code that replaces the reply. The method
    "STORED" follows a PUT that has taken effect.
    """

    def __init__(self):
        self.objects, self.intercept_request, lock, server = {}, lambda *_: None, threading.Lock(), self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_):
                pass

            def send_reply(self, status_code, content=b"", content_range=None):
                self.send_response(status_code)
                self.send_header("Content-Length", str(len(content)))
                self.send_header("ETag", f'"{hashlib.md5(content).hexdigest()}"')
                self.send_header("Last-Modified", self.date_time_string())
                if content_range:
                    self.send_header("Content-Range", content_range)
                self.end_headers()
                self.wfile.write(content)

            def do_GET(self):
                if status_code := server.intercept_request("GET", self.path, b""):
                    return self.send_reply(status_code)
                if (content := server.objects.get(self.path)) is None:
                    return self.send_reply(404)
                if self.headers["If-None-Match"] == "*":
                    return self.send_reply(304)
                if not self.headers["Range"]:
                    return self.send_reply(200, content)
                first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
                if first >= len(content):
                    return self.send_reply(416)
                last = min(last, len(content) - 1)
                self.send_reply(206, content[first : last + 1], f"bytes {first}-{last}/{len(content)}")

            def do_PUT(self):
                content = self.rfile.read(size_bytes := int(self.headers["Content-Length"]))
                if len(content) < size_bytes:
                    return self.send_reply(400)
                if status_code := server.intercept_request("PUT", self.path, content):
                    return self.send_reply(status_code)
                with lock:
                    is_refused = self.headers["If-None-Match"] == "*" and self.path in server.objects
                    if not is_refused:
                        server.objects[self.path] = content
                self.send_reply(412 if is_refused else server.intercept_request("STORED", self.path, content) or 200)

        class Server(ThreadingHTTPServer):
            request_queue_size = 512

        self.http_server = Server(("127.0.0.1", 0), Handler)
        self.http_server.handle_error = lambda *_: None
        self.environment = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.http_server.server_port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "NO_PROXY": "127.0.0.1",
        }
        threading.Thread(target=self.http_server.serve_forever, daemon=True).start()
