"""Calls `createToken` of TypeScript clients with three gateways while one node is between its stop and its start.

Each client has made one successful call before the stop. `--control` stops no node.
"""

import os
import subprocess

from upgrade_cluster import Deployment, SetupError, run_scenario

CLIENT_COUNT = 30
PROGRAM = """
import { once } from "node:events";
const [sdkPath, token, urls, clientCount] = process.argv.slice(1);
const { Client } = await import(sdkPath);
const clients = Array.from({ length: Number(clientCount) }, () => new Client({ gatewayUrls: urls.split(","), token }));
for (const client of clients) await client.listTokens();
console.log("ready");
await once(process.stdin, "data");
for (const client of clients) {
  await client.createToken({ databases: ["game"], access: "read" }).catch((error) => console.log(`${error}`));
}
process.exit(0);
"""


def run_creations(workspace, is_control):
    cluster = Deployment(workspace, {"east": "abc"}).start_cluster()
    urls = ",".join(f"http://127.0.0.1:{port}" for port in cluster.ports.values())
    sdk_path = f"{os.environ['KUROSHIO_CHECKOUT']}/sdk/typescript/dist/index.js"
    command = [
        "node",
        "--input-type=module",
        "--eval",
        PROGRAM,
        sdk_path,
        cluster.read_cluster_file()["admin_token"],
        urls,
        str(CLIENT_COUNT),
    ]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    workspace.processes.append(process)
    if (line := process.stdout.readline().strip()) != "ready":
        raise SetupError(f"the clients printed {line!r}, expected 'ready'")
    if not is_control:
        cluster.stop_nodes("east-2")
    errors = process.communicate("start\n", timeout=200)[0].splitlines()
    if process.returncode != 0:
        raise SetupError(f"the clients exited with {process.returncode}, expected 0")
    print(*errors[:1])
    return f"0 of {CLIENT_COUNT} calls fail", f"{len(errors)} of {CLIENT_COUNT} calls fail"


run_scenario(run_creations)
