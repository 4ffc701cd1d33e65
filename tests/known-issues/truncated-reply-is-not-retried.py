"""A read of the TypeScript SDK must continue on another node when its node dies during the reply.

nginx balances over three nodes, and speaks its default HTTP/1.0 to them. --control makes it speak HTTP/1.1.
"""

import os
import shutil
import socket
import subprocess
import time
from pathlib import Path
from urllib.parse import urlparse

from known_cluster import BASE_PORT, Cluster, SetupError, run_test, wait_until

SDK_URL = (Path(os.environ.get("KUROSHIO_CHECKOUT", ".")).resolve() / "sdk/typescript/dist/index.js").as_uri()
PROXY_PORT = BASE_PORT + 1999
KEY_COUNT = 100
CLIENT_PROGRAM = """
const [sdkUrl, url, token, keyCount] = process.argv.slice(1);
const { Client, RequestError } = await import(sdkUrl);
const database = new Client({ gatewayUrls: [url], token }).getDatabase("game");
console.log("started");
try {
  const { entries } = await database.read({ keys: Array.from({ length: Number(keyCount) }, (_, index) => [index]) });
  console.log(`${entries.filter(Boolean).length} entries`);
} catch (error) {
  if (!(error instanceof RequestError)) throw error;
  console.log(`${error.reason}, retryable ${error.retryable}: ${error.message.slice(0, 70)}`);
}
"""


def format_configuration(directory, addresses, is_control):
    temporary_paths = " ".join(
        f"{kind}_temp_path {directory}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    return f"""
daemon off; master_process off; pid {directory}/nginx.pid; error_log {directory}/nginx.log;
events {{}}
http {{
  access_log off; {temporary_paths}
  upstream nodes {{ server {addresses[0]}; server {addresses[1]} backup; server {addresses[2]} backup; }}
  server {{
    listen 127.0.0.1:{PROXY_PORT};
    location / {{
      proxy_pass http://nodes; proxy_http_version {"1.1" if is_control else "1.0"};
      proxy_limit_rate 5m; proxy_max_temp_file_size 0;
    }}
  }}
}}"""


def is_listening():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", PROXY_PORT)) == 0


def test_node_crash(is_control):
    with Cluster(regions=1, nodes_per_region=3) as cluster:
        names = list(cluster.nodes)
        path = cluster.create_database("game", cluster.nodes[names[0]]["region"])
        for index in range(KEY_COUNT):
            mutation = {"op": "set", "key": [index], "value": {"string": "a" * 200_000}}
            body = {"request_id": f"load/{index}", "mutations": [mutation]}
            if cluster.send_until_final(names, "POST", f"{path}/commit", body)[1].get("status") != "committed":
                raise SetupError(f"the commit of key {index} failed")
        addresses = [urlparse(cluster.nodes[name]["url"]).netloc for name in names]
        configuration_path = cluster.directory / "nginx.conf"
        configuration_path.write_text(format_configuration(cluster.directory, addresses, is_control))
        nginx = shutil.which("nginx") or "/usr/sbin/nginx"
        cluster.start_process([nginx, "-e", "stderr", "-c", str(configuration_path)], cluster.directory / "proxy.log")
        wait_until(is_listening, 10, "the port of nginx")
        arguments = [SDK_URL, f"http://127.0.0.1:{PROXY_PORT}", cluster.token, str(KEY_COUNT)]
        command = ["node", "--input-type=module", "-e", CLIENT_PROGRAM, *arguments]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
            client.stdout.readline()
            time.sleep(1.2)
            cluster.stop_nodes(names[0])
            actual = client.stdout.read().strip()
        if client.returncode != 0:
            raise SetupError(f"the client exited with {client.returncode}")
    expected = f"{KEY_COUNT} entries"
    print("expected:", expected)
    print("actual:", actual)
    return int(actual != expected)


run_test(test_node_crash)
