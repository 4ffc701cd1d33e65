"""A deployment with DNS names and one network namespace per machine, so that machines have their own addresses."""

import shutil
import socket
import subprocess

import dns_deployment
from deployment import BINARY

BRIDGE_ADDRESS = "10.77.0.1"


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


class MachineDeployment(dns_deployment.DnsDeployment):
    """Call `enter_namespaces` first."""

    def __init__(self, workspace, regions, config=""):
        run_shell(
            f"mount -t tmpfs tmpfs /run && ip link add br0 type bridge && ip link set br0 address 02:00:00:00:00:01 up"
            f" && ip addr add {BRIDGE_ADDRESS}/24 dev br0"
        )
        dns_deployment.NAME_SERVER_ADDRESS = BRIDGE_ADDRESS
        super().__init__(workspace, regions, config)
        self.machine_indexes, self.next_index = {}, 10

    def install_node(self, node, machine=None):
        """Installs `node` on a new machine, and points its DNS name there. A second installation omits data/."""
        index, self.next_index = self.next_index, self.next_index + 1
        run_shell(
            f"ip netns add m{index} && ip link add v{index} type veth peer name eth0 netns m{index}"
            f" && ip link set v{index} master br0 up && ip -n m{index} addr add 10.77.0.{index}/24 dev eth0"
            f" && ip -n m{index} link set eth0 up && ip -n m{index} link set lo up"
        )
        super().install_node(node, self.root / "machines" / str(index))
        if node in self.machine_indexes:
            shutil.rmtree(self.machines[node] / "data")
        self.machine_indexes[node] = index
        self.name_server.addresses[self.hosts[node]] = f"10.77.0.{index}"

    def start_machine(self, index):
        command = [
            "ip",
            "netns",
            "exec",
            f"m{index}",
            BINARY,
            "node",
            "--config",
            f"{self.root}/machines/{index}/node.toml",
        ]
        return self.workspace.start_process(command, self.root / f"{index}.log")

    def start_node(self, node):
        self.processes[node] = self.start_machine(self.machine_indexes[node])

    def set_connected(self, index, is_connected):
        run_shell(f"ip link set v{index} {'master br0' if is_connected else 'nomaster'}")

    def open_connection(self, node, timeout_s=5):
        connection, address = super().open_connection(node, timeout_s), self.name_server.addresses[self.hosts[node]]
        connection._create_connection = lambda target, *rest: socket.create_connection((address, target[1]), *rest)
        return connection
