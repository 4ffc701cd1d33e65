"""A deployment with the steps that several scripts share: disk images, tokens and logged commands."""

import shutil
import signal
import subprocess
import time
import uuid

from deployment import Deployment, SetupError, wait_until

CONFIG = "disk_reserve_mib = 64"


class OperatorCluster(Deployment):
    def run_line(self, line, timeout_s=60):
        """Runs and prints one command. Returns its exit code."""
        start_s = time.monotonic()
        exit_code, self.last_output = self.try_command(*line.split(), timeout_s=timeout_s)
        print(f"$ kuroshio {line}: exit code {exit_code} after {time.monotonic() - start_s:.1f} s", flush=True)
        if exit_code != 0:
            print("   ", self.last_output[-1500:].replace("\n", "\n    "), flush=True)
        return exit_code

    def start_nodes(self, nodes):
        for node in nodes:
            self.start_node(node)

    def save_images(self, nodes):
        """Stops `nodes` together, copies their data directories, and starts them."""
        self.stop_nodes(*nodes, signal_number=signal.SIGKILL)
        for node in nodes:
            subprocess.run(
                ["cp", "-a", "--sparse=always", self.machines[node] / "data", self.root / f"image-{node}"], check=True
            )
        self.start_nodes(nodes)
        self.wait_until_healthy()

    def restore_images(self, nodes, deletes_watermarks=False):
        """Stops `nodes` together, and starts them on their images. The current data directory becomes `data-current`."""
        self.stop_nodes(*nodes, signal_number=signal.SIGKILL)
        for node in nodes:
            (self.machines[node] / "data").rename(self.machines[node] / "data-current")
            (self.root / f"image-{node}").rename(self.machines[node] / "data")
            if deletes_watermarks:
                shutil.rmtree(self.machines[node] / "watermarks", ignore_errors=True)
        self.start_nodes(nodes)

    def accept_data_loss(self):
        time.sleep(4)
        if not wait_until(lambda: self.run_line("force-recovery --accept-data-loss") == 0 or time.sleep(2), 10):
            raise SetupError("force-recovery --accept-data-loss failed, expected exit code 0")

    def create_token(self, node, database, access="write"):
        status, reply = self.send_request(
            node, "POST", "/v1/tokens", {"databases": [database], "access": access}, timeout_s=20
        )
        if status not in (200, 201):
            raise SetupError(f"POST /v1/tokens through {node}: {status} {reply}")
        return reply

    def write_value(self, node, database, value, token=None):
        body = {
            "request_id": str(uuid.uuid4()),
            "mutations": [{"op": "set", "key": ["key"], "value": {"string": value}}],
        }
        status, reply = self.send_request(node, "POST", f"/v1/databases/{database}/commit", body, token, 12)
        return "committed" if status == 200 else f"HTTP {status} {reply}"

    def read_value(self, node, database, token=None):
        status, reply = self.send_request(
            node, "POST", f"/v1/databases/{database}/read", {"keys": [["key"]]}, token, 12
        )
        if status != 200:
            return f"HTTP {status} {reply.get('reason')}: {reply.get('message', reply)}"
        return reply["entries"][0] and reply["entries"][0]["value"]["string"]
