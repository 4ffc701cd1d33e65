"""A `kuroshio dev` cluster in a temporary directory, and HTTP helpers."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path
from urllib.parse import urlparse


def require_setup(condition, message):
    if not condition:
        print(f"set-up failed: {message}")
        sys.exit(2)


def create_request_id(time_s=None):
    """Returns a UUIDv7 for `time_s` (default: now)."""
    time_ms = int((time.time() if time_s is None else time_s) * 1000)
    random_bits = int.from_bytes(os.urandom(10), "big") & ~(0xF << 76) & ~(0x3 << 62)
    return str(uuid.UUID(int=time_ms << 80 | 0x7 << 76 | 0x2 << 62 | random_bits))


class Cluster:
    """`flags` are passed to `kuroshio dev`."""

    def __init__(self, *flags):
        self.binary = os.environ.get("KUROSHIO_BINARY", "target/release/kuroshio")
        require_setup(os.path.exists(self.binary), f"KUROSHIO_BINARY {self.binary} does not exist")
        self.directory = Path(tempfile.mkdtemp(prefix="pipeline-"))
        self.descriptor_path = self.directory / "data" / "cluster.json"
        self.command = [
            self.binary,
            "dev",
            "--data-dir",
            str(self.directory / "data"),
            "--base-port",
            os.environ.get("BASE_PORT", "16000"),
            *flags,
        ]
        self.processes = []

    def __enter__(self):
        process = self.start_process(self.command)
        deadline = time.monotonic() + 90
        while not self.descriptor_path.exists():
            if process.poll() is not None or time.monotonic() > deadline:
                output = (self.directory / "output.log").read_text()[-500:]
                self.__exit__()
                require_setup(False, f"no cluster.json: {output}")
            time.sleep(0.05)
        descriptor = json.loads(self.descriptor_path.read_text())
        self.token, self.regions, self.nodes = descriptor["admin_token"], descriptor["regions"], descriptor["nodes"]
        return self

    def __exit__(self, *_):
        for signal_number, wait_s in ((signal.SIGCONT, 0), (signal.SIGTERM, 2), (signal.SIGKILL, 0.2)):
            for process in self.processes:
                try:
                    os.killpg(process.pid, signal_number)
                except ProcessLookupError:
                    pass
            time.sleep(wait_s)
        for node in getattr(self, "nodes", []):
            if self.is_running(node):
                os.kill(node["pid"], signal.SIGKILL)
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, command):
        with open(self.directory / "output.log", "ab") as log:
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True))
        return self.processes[-1]

    def restart_node(self, node):
        node["pid"] = self.start_process(node["command"]).pid

    def is_running(self, node):
        try:
            return str(self.directory).encode() in Path(f"/proc/{node['pid']}/cmdline").read_bytes()
        except OSError:
            return False

    def find_log_lines(self, *words):
        paths = [
            self.directory / "output.log",
            *self.directory.glob("data/*.log"),
            *self.directory.glob("data/*/*.log"),
            *self.directory.glob("data/nodes/*/*.log"),
        ]
        return [
            f"{path.parent.name}: {line}"
            for path in paths
            for line in path.read_text(errors="replace").splitlines()
            if any(word in line for word in words)
        ]

    def send_request(self, node, method, path, body=None, timeout_s=30.0, token=None, read_delay_s=0):
        """Returns (HTTP status, decoded body). The status is 0 after a transport error."""
        connection = http.client.HTTPConnection(urlparse(node["url"]).netloc, timeout=timeout_s)
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        try:
            # A node refuses an oversized body before it has read it.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                connection.request(method, path, content, {"Authorization": f"Bearer {token or self.token}"})
            time.sleep(read_delay_s)
            response = connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()
        is_json = "application/json" in response.getheader("Content-Type", "")
        return response.status, json.loads(text) if is_json else {"text": text}

    def send_until_final(self, node, method, path, body=None, timeout_s=40.0, token=None):
        """Repeats a request while its status is retryable, for at most `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while True:
            status, reply = self.send_request(node, method, path, body, token=token)
            if status not in (0, 429, 503) or time.monotonic() > deadline:
                return status, reply
            time.sleep(0.1)

    def create_database(self, name, **settings):
        path = f"/v1/databases/{name}"
        status, reply = self.send_until_final(self.nodes[0], "PUT", path, {"home_region": self.regions[0], **settings})
        require_setup(status in (200, 201), f"PUT {path}: {status} {reply}")
        return path

    def commit_mutations(self, path, mutations, node=None, **fields):
        body = {"request_id": create_request_id(), "mutations": mutations, **fields}
        return self.send_until_final(node or self.nodes[0], "POST", f"{path}/commit", body)[1]
