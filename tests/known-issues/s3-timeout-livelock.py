"""Over a steady link of 6 Mbit/s to an S3 server, `restore` downloads the same objects for ever.

The link needs 50 s for the backup. With --control, the undocumented variable AWS_TIMEOUT lifts the timeout of object_store.
With --upload, `backup` uses the link instead.
"""

import argparse
import os
import socket
import subprocess
import threading
import time

from s3_server import S3Server
from storage_cluster import BINARY, MIB, Cluster, run_script


class LimitedLink:
    """A TCP proxy whose connections share `bytes_per_s` equally."""

    def __init__(self, listen_port, server_port, bytes_per_s):
        self.server_port, self.bytes_per_s, self.transferred_bytes, self.free_time = server_port, bytes_per_s, 0, 0.0
        self.listener, self.lock = socket.create_server(("127.0.0.1", listen_port)), threading.Lock()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.server_port))
            for sockets in [(client, server), (server, client)]:
                threading.Thread(target=self.forward_bytes, args=sockets, daemon=True).start()

    def forward_bytes(self, source, destination):
        try:
            while data := source.recv(8192):
                with self.lock:
                    self.transferred_bytes += len(data)
                    send_time = self.free_time = (
                        max(self.free_time, time.monotonic() - 0.05) + len(data) / self.bytes_per_s
                    )
                time.sleep(max(0.0, send_time - time.monotonic()))
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--upload", action="store_true")
    parser.add_argument("--mbit-per-s", type=float, default=6)
    parser.add_argument("--bundle-count", type=int, default=0)
    parser.add_argument("--timeout-s", type=int, default=110)
    options = parser.parse_args()
    with Cluster(20600, (1,)) as cluster:
        server = S3Server(cluster.base_port + 10)
        link = LimitedLink(cluster.base_port + 11, cluster.base_port + 10, options.mbit_per_s * 125_000)
        limited_environment = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{cluster.base_port + 11}",
            **({"AWS_TIMEOUT": "600s"} if options.control else {}),
        }

        def run_command(arguments, environment):
            subprocess.run(
                [BINARY, *arguments, "--cluster", cluster.directory / "cluster" / "cluster.json"],
                check=True,
                capture_output=True,
                env={**os.environ, **server.environment, **environment},
                timeout=options.timeout_s,
            )

        path = cluster.create_database("game")
        backup_arguments = ["backup", "game", "--to", "s3://backups/game"]
        if not options.upload:
            run_command(backup_arguments, {})
        for _ in range(options.bundle_count or 42):
            cluster.commit_mutations(
                path,
                [
                    {"op": "set", "key": ["save", os.urandom(8).hex()], "value": {"string": "x" * 60000}}
                    for _ in range(15)
                ],
            )
        if not options.upload:
            run_command(backup_arguments, {})
        start_time = time.monotonic()
        try:
            run_command(
                backup_arguments if options.upload else ["restore", "copy", "--from", "s3://backups/game"],
                limited_environment,
            )
            result, exit_code = f"finished after {time.monotonic() - start_time:.0f} s", 0
        except subprocess.TimeoutExpired as error:
            retries = [line for line in (error.stderr or b"").decode().splitlines() if "retrying" in line]
            result, exit_code = (
                f"unfinished after {options.timeout_s} s, {len(retries)} retries of {len(set(retries))} objects, {retries[-1:]}",
                1,
            )
        print(
            f"expected: the command finishes, and transfers each object once; the bucket holds {sum(map(len, server.objects.values())) // MIB} MiB"
        )
        print(f"actual: {result}; the link carried {link.transferred_bytes // MIB} MiB")
        return exit_code


run_script(main)
