"""A deployment whose plan has DNS names, as deploy/plan.toml has, with its own name server on loopback.

`enter_namespaces` runs the script again in new network, mount and process namespaces, so it needs root.
"""

import http.client
import json
import os
import socket
import ssl
import struct
import subprocess
import sys
import threading

from deployment import Deployment

NAME_SERVER_ADDRESS = "127.0.0.53"
DOMAIN = "kuroshio.test"


def enter_namespaces():
    if not os.environ.get("HAS_OWN_NAMESPACES"):
        environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        os.execvpe(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                "-u",
                *sys.argv,
            ],
            {**environment, "HAS_OWN_NAMESPACES": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class NameServer:
    """Answers A queries from `addresses`. `mode` is "answer", "servfail" or "silent"."""

    def __init__(self, workspace):
        self.addresses, self.mode, self.query_count, self.failed_suffix = {}, "answer", 0, ""
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((NAME_SERVER_ADDRESS, 53))
        path = workspace.directory / "resolv.conf"
        path.write_text(f"nameserver {NAME_SERVER_ADDRESS}\n")
        subprocess.run(["mount", "--bind", path, "/etc/resolv.conf"], check=True)
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self):
        while True:
            query, client = self.socket.recvfrom(1500)
            self.query_count += 1
            labels, offset = [], 12
            while query[offset]:
                labels.append(query[offset + 1 : offset + 1 + query[offset]].decode().lower())
                offset += 1 + query[offset]
            name = ".".join(labels)
            mode = self.mode if name.endswith(self.failed_suffix) else "answer"
            if mode == "silent":
                continue
            address, answer = self.addresses.get(name), b""
            response_code = 2 if mode == "servfail" else 0 if address else 3
            if response_code == 0 and query[offset + 1 : offset + 3] == b"\0\1":
                answer = struct.pack(">HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(address)
            header = query[:2] + struct.pack(">HHHHH", 0x8180 | response_code, 1, bool(answer), 0, 0)
            self.socket.sendto(header + query[12 : offset + 5] + answer, client)


class DnsDeployment(Deployment):
    """Node REGION-N has the host REGION-N.REGION.kuroshio.test, which resolves to 127.0.0.1."""

    def __init__(self, workspace, regions, config="", host_suffix="", core_count=2):
        self.workspace, self.root = workspace, workspace.directory / "deployment"
        self.cluster_directory = self.root / "cluster"
        self.next_port, self.ports, self.machines, self.processes, self.hosts = 4500, {}, {}, {}, {}
        self.name_server = NameServer(workspace)
        self.root.mkdir()
        matrix = [[0 if row == column else 10 for column in regions] for row in regions]
        plan = f"regions = {json.dumps(list(regions))}\nrtt_ms = {matrix}\n[config]\n{config}\n"
        for region, zones in regions.items():
            for index, zone in enumerate(zones, 1):
                node = f"{region}-{index}"
                port, self.hosts[node] = self.allocate_port(node), f"{node}.{region}.{DOMAIN}"
                self.name_server.addresses[self.hosts[node]] = "127.0.0.1"
                plan += (
                    f'[[node]]\nname = "{node}"\nregion = "{region}"\nzone = "{zone}"\n'
                    f'host = "{self.hosts[node]}{host_suffix}"\nclient_port = {port}\npeer_port = {port + 1}\n'
                    f"core_count = {core_count}\nmemory_mib = 512\n"
                )
        (self.root / "plan.toml").write_text(plan)
        self.run_command("init", "--plan", self.root / "plan.toml", "--output-directory", self.cluster_directory)

    def open_connection(self, node, timeout_s=5):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=self.read_cluster_file()["authority_pem"])
        connection = http.client.HTTPSConnection(self.hosts[node], self.ports[node], context=context, timeout=timeout_s)
        # The client knows the address, like an application with an established connection or its own resolver.
        connection._create_connection = lambda address, *rest: socket.create_connection(
            ("127.0.0.1", address[1]), *rest
        )
        return connection
