"""A replaced machine resumes beside a peer that never reached its successor. It must not confirm a revocation.

`--control` leaves the replaced machine paused.
"""

import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress

from known_cluster import BASE_PORT, Cluster, run_test, wait_until

OLD_PEER_PORT = BASE_PORT + 101
SUCCESSOR_PEER_PORT = BASE_PORT + 102
SUCCESSOR_CLIENT_PORT = BASE_PORT + 103


def copy_stream(source, destination):
    with suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
    with suppress(OSError):
        destination.shutdown(2)


def test_successor(is_control):
    with Cluster(regions=1, nodes_per_region=3) as cluster:
        cluster.create_database("game", cluster.regions[0])
        names = list(cluster.nodes)
        peer, other, node = names
        token = cluster.create_token(peer, ["*"], "write")
        directory = cluster.cluster_directory / "nodes" / node
        config = (directory / "node.toml").read_text()
        port = re.search(r'peer_listen_address = ".*:(\d+)"', config)[1]
        cluster.stop_nodes(node)
        successor_directory = directory.with_name("successor")
        shutil.copytree(directory, successor_directory, ignore=shutil.ignore_patterns("data", "watermarks"))
        (directory / "node.toml").write_text(config.replace(port, str(OLD_PEER_PORT)))
        client_port = cluster.nodes[node]["url"].rsplit(":", 1)[1]
        (successor_directory / "node.toml").write_text(
            config.replace(port, str(SUCCESSOR_PEER_PORT))
            .replace(client_port, str(SUCCESSOR_CLIENT_PORT))
            .replace(str(directory), str(successor_directory))
        )
        route = {"port": OLD_PEER_PORT}
        listener = socket.create_server(("127.0.0.1", int(port)))

        def run_proxy():
            while True:
                client, address = listener.accept()
                owner = subprocess.getoutput(f"ss -Htnp sport = :{address[1]}")
                if route["port"] == SUCCESSOR_PEER_PORT and f"pid={cluster.nodes[peer]['pid']}," in owner:
                    client.close()
                    continue
                try:
                    server = socket.create_connection(("127.0.0.1", route["port"]))
                except OSError:
                    client.close()
                    continue
                for pair in [(client, server), (server, client)]:
                    threading.Thread(target=copy_stream, args=pair, daemon=True).start()

        threading.Thread(target=run_proxy, daemon=True).start()
        cluster.start_nodes(node)
        cluster.wait_until_voters(names)
        cluster.signal_node(node, signal.SIGSTOP)
        route["port"] = SUCCESSOR_PEER_PORT
        cluster.nodes["successor"] = {
            "url": f"http://127.0.0.1:{SUCCESSOR_CLIENT_PORT}",
            "command": [
                part.replace(str(directory), str(successor_directory)) for part in cluster.nodes[node]["command"]
            ],
        }
        cluster.start_nodes("successor")

        def get_metrics_status():
            return cluster.send_request("successor", "GET", "/metrics", None, 2, token["token"])[0]

        time.sleep(5)
        wait_until(lambda: get_metrics_status() == 200, 20, "the successor's acceptance of the token")
        cluster.inject_faults(other, blocked_peers=[node])
        if not is_control:
            cluster.signal_node(node, signal.SIGCONT)
        revocation_status, _ = cluster.send_request(peer, "DELETE", f"/v1/tokens/{token['id']}", timeout_s=30)
        time.sleep(1)
        metrics_status = get_metrics_status()
        print(f"expected: revocation_status=202 or metrics_status=401\nactual: {revocation_status=}, {metrics_status=}")
        return int(revocation_status == 200 and metrics_status == 200)


run_test(test_successor)
