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
        self.directory = Path(tempfile.mkdtemp(prefix="kuroshio-leads-"))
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

    def set_faults(self, node, **faults):
        status, reply = self.send_until_final(node, "PUT", "/v1/node/faults", faults, timeout_s=10)
        require_setup(status in (200, 204), f"PUT /v1/node/faults on {node['name']}: {status} {reply}")

    def find_node(self, name):
        return next(node for node in self.nodes if node["name"] == name)

    def find_leader(self, path, gateway=None):
        name = wait_until(lambda: self.send_request(gateway or self.nodes[0], "GET", path)[1].get("leader"), 30)
        require_setup(name, f"{path} has no leader")
        return self.find_node(name)

    def is_ready(self, node):
        return self.send_request(node, "GET", "/readyz", timeout_s=2)[0] == 200

    def start_command(self, *arguments, **variables):
        environment = {**os.environ, "KUROSHIO_CLUSTER": str(self.descriptor_path), **variables}
        self.processes.append(
            subprocess.Popen(
                [self.binary, *map(str, arguments)],
                env=environment,
                text=True,
                start_new_session=True,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            )
        )
        return self.processes[-1]

    def run_command(self, *arguments, timeout_s=90, **variables):
        """Returns (exit code, output). The exit code is None after `timeout_s`."""
        return finish_command(self.start_command(*arguments, **variables), timeout_s)


def finish_command(process, timeout_s):
    try:
        output = process.communicate(timeout=timeout_s)[0]
        return process.returncode, output.strip()
    except subprocess.TimeoutExpired:
        process.kill()
        return None, process.communicate()[0].strip()


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Returns the first true result of `predicate`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def report_result(expected, actual, is_correct):
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if is_correct else 1)


def exit_after_exception(*exception):
    sys.__excepthook__(*exception)
    os._exit(2)


SMALL_NODE_FLAGS = ("--set", "memory_mib = 512", "--set", "disk_reserve_mib = 64", "--set", "worker_thread_count = 2")
IS_CONTROL = "--control" in sys.argv
sys.excepthook = exit_after_exception
sys.stdout.reconfigure(line_buffering=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
