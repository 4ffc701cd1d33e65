"""Controls a `kuroshio dev` cluster of separate processes through signals and the HTTP API."""

import http.client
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
from pathlib import Path
from urllib.parse import urlparse

BINARY = str(Path(os.environ.get("KUROSHIO_BINARY", "target/release/kuroshio")).resolve())
BASE_PORT = int(os.environ.get("BASE_PORT", "14000"))


class SetupError(Exception):
    """A precondition of the test failed."""


def wait_until(predicate, timeout_s, description, interval_s=0.05):
    deadline_s = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline_s:
            raise SetupError(f"timeout after {timeout_s} s: {description}")
        time.sleep(interval_s)
    return result


def create_request_id():
    """Returns a UUIDv7 for the current time."""
    random_bits = int.from_bytes(os.urandom(10), "big") & ~(0xF << 76) & ~(0x3 << 62)
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 0x7 << 76 | 0x2 << 62 | random_bits))


def run_test(test):
    """Exits with the result of `test(is_control)`, or with 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        exit_code = test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)


class Cluster:
    """A cluster in a temporary directory. `settings` are lines of node.toml; keyword arguments become flags."""

    def __init__(self, settings=(), **flags):
        self.directory = Path(tempfile.mkdtemp(prefix="kuroshio-"))
        self.cluster_directory = self.directory / "cluster"
        self.command = [BINARY, "dev", "--data-dir", str(self.cluster_directory), "--base-port", str(BASE_PORT)]
        for name, value in flags.items():
            self.command += ["--" + name.replace("_", "-"), str(value)]
        for setting in ["memory_mib = 512", "worker_thread_count = 1", "disk_reserve_mib = 64", *settings]:
            self.command += ["--set", setting]
        self.processes, self.connections, self.start_s = [], threading.local(), time.monotonic()

    def __enter__(self):
        descriptor_path = self.cluster_directory / "cluster.json"
        process = self.start_process(self.command, self.directory / "dev.log")
        try:
            wait_until(lambda: descriptor_path.exists() or process.poll() is not None, 90, "cluster.json")
            if process.poll() is not None:
                raise SetupError((self.directory / "dev.log").read_text())
        except BaseException:
            self.__exit__()
            raise
        descriptor = json.loads(descriptor_path.read_text())
        self.token, self.regions = descriptor["admin_token"], descriptor["regions"]
        self.nodes = {node["name"]: node for node in descriptor["nodes"]}
        return self

    def __exit__(self, *_):
        for process in self.processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        time.sleep(0.3)
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.cluster_directory.glob("nodes/*/node.log"):
                shutil.copy(path, Path(log_directory) / f"{path.parent.name}.log")
        shutil.rmtree(self.directory, ignore_errors=True)

    def print_event(self, *message):
        print(f"[{time.strftime('%H:%M:%S')} {time.monotonic() - self.start_s:6.1f} s]", *message, flush=True)

    def start_process(self, command, log_path, group_id=None):
        with open(log_path, "ab") as log:
            self.processes.append(
                subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True, group=group_id)
            )
        return self.processes[-1]

    def get_log_path(self, name):
        return self.cluster_directory / "nodes" / name / "node.log"

    def list_nodes(self, region):
        return [name for name, node in self.nodes.items() if node["region"] == region]

    def is_running(self, name):
        if process := self.nodes[name].get("process"):
            return process.poll() is None
        return self.nodes[name]["pid"] is not None and os.path.exists(f"/proc/{self.nodes[name]['pid']}")

    def signal_node(self, name, signal_number):
        if self.is_running(name):
            os.kill(self.nodes[name]["pid"], signal_number)

    def stop_nodes(self, *names, signal_number=signal.SIGKILL):
        for name in names:
            self.signal_node(name, signal_number)
        wait_until(lambda: not any(map(self.is_running, names)), 40, f"the exit of {names}", 0.005)
        for name in names:
            self.nodes[name]["pid"] = None

    def start_nodes(self, *names):
        for name in names:
            process = self.start_process(
                self.nodes[name]["command"], self.get_log_path(name), self.nodes[name].get("group_id")
            )
            self.nodes[name].update(pid=process.pid, process=process)

    def erase_disk(self, name):
        shutil.rmtree(self.nodes[name]["data_directory"])

    def inject_faults(self, name, **faults):
        return self.send_request(name, "PUT", "/v1/node/faults", faults, 2)[0] == 200

    def run_cluster_command(self, *arguments, timeout_s=60):
        command = [BINARY, "cluster", "--directory", str(self.cluster_directory), *arguments]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, check=False)

    def send_request(self, name, method, path, body=None, timeout_s=12.0):
        """Returns (HTTP status, decoded body), or (0, {"error"}) after a transport error."""
        pool, key = self.connections.__dict__, f"{name}/{self.nodes[name]['pid']}"
        if key not in pool:
            pool[key] = http.client.HTTPConnection(urlparse(self.nodes[name]["url"]).netloc)
        connection = pool[key]
        connection.timeout = timeout_s
        if connection.sock:
            connection.sock.settimeout(timeout_s)
        try:
            connection.request(
                method,
                path,
                None if body is None else json.dumps(body).encode(),
                {"Authorization": f"Bearer {self.token}"},
            )
            response = connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return 0, {"error": repr(error)}
        return response.status, json.loads(text) if "json" in response.getheader("Content-Type", "") else {"text": text}

    def send_until_final(self, names, method, path, body=None, timeout_s=30.0, attempt_timeout_s=3.0):
        """Repeats one request, rotating over `names`, until its status is not retryable or `timeout_s` has elapsed."""
        deadline_s, attempt_count = time.monotonic() + timeout_s, 0
        while True:
            status, reply = self.send_request(names[attempt_count % len(names)], method, path, body, attempt_timeout_s)
            if status not in (0, 429, 503) or time.monotonic() > deadline_s:
                return status, reply
            attempt_count += 1
            time.sleep(0.02)

    def create_database(self, name, home_region, **settings):
        path = f"/v1/databases/{name}"
        status, reply = self.send_until_final(
            self.list_nodes(home_region), "PUT", path, {"home_region": home_region, **settings}, attempt_timeout_s=15
        )
        if status not in (200, 201):
            raise SetupError(f"PUT {path} returned {status} {reply}")
        return path

    def add_to_counter(self, names, path, timeout_s=30.0, attempt_timeout_s=3.0):
        bundle = {"request_id": create_request_id(), "mutations": [{"op": "add", "key": ["counter"], "amount": 1}]}
        return self.send_until_final(names, "POST", f"{path}/commit", bundle, timeout_s, attempt_timeout_s)

    def list_replicas(self, name):
        return self.send_request(name, "GET", "/v1/node/status", timeout_s=2)[1].get("replicas", [])

    def list_problems(self, name=None):
        status, reply = self.send_request(name or next(iter(self.nodes)), "GET", "/v1/cluster/status")
        return reply["problems"] if status == 200 else [f"GET /v1/cluster/status returned {status} {reply}"]

    def print_replicas(self):
        rows = [(replica["shard"], name, replica) for name in self.nodes for replica in self.list_replicas(name)]
        for shard, name, replica in sorted(rows, key=lambda row: row[:2]):
            print(" ", shard, name, {key: value for key, value in replica.items() if value and key != "shard"})

    def get_node_directory(self, name):
        return self.cluster_directory / "nodes" / name

    def erase_watermarks(self, name):
        shutil.rmtree(self.get_node_directory(name) / "watermarks", ignore_errors=True)

    def save_image(self, name, label="image"):
        """Copies the data and the watermarks of a stopped node, as an image of its machine does."""
        image_directory = self.directory / f"{label}-{name}"
        shutil.rmtree(image_directory, ignore_errors=True)
        for part in ("data", "watermarks"):
            shutil.copytree(self.get_node_directory(name) / part, image_directory / part)

    def restore_image(self, name, parts=("data", "watermarks"), label="image"):
        for part in parts:
            shutil.rmtree(self.get_node_directory(name) / part, ignore_errors=True)
            shutil.copytree(self.directory / f"{label}-{name}" / part, self.get_node_directory(name) / part)

    def run_command(self, *arguments, timeout_s=90):
        command = [BINARY, *arguments, "--cluster", str(self.cluster_directory / "cluster.json")]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, check=False)

    def add_node(self, name, region, zone, port):
        """Registers a node whose client port is `port`. It does not start the node."""
        result = self.run_cluster_command(
            "add-node",
            name,
            "--region",
            region,
            "--zone",
            zone,
            "--host",
            "127.0.0.1",
            "--client-port",
            str(port),
            "--peer-port",
            str(port + 1000),
            "--core-count",
            "1",
            "--memory-mib",
            "512",
        )
        if result.returncode != 0:
            raise SetupError(f"add-node {name} failed: {result.stdout} {result.stderr}")
        descriptor = json.loads((self.cluster_directory / "cluster.json").read_text())
        node = next(node for node in descriptor["nodes"] if node["name"] == name)
        directory = self.get_node_directory(name)
        self.nodes[name] = {
            **node,
            "pid": None,
            "data_directory": str(directory / "data"),
            "command": [BINARY, "node", "--config", str(directory / "node.toml")],
        }

    def wait_until_healthy(self, timeout_s=60, name=None):
        wait_until(lambda: not self.list_problems(name), timeout_s, "a cluster without problems", 0.3)
