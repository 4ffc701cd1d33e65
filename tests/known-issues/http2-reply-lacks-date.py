"""With a slow clock, the TypeScript SDK must take the gateway's time for later request ids, also over HTTP/2.

--control uses HTTP/1.1. The client is Deno under faketime.
"""

import json
import os
import subprocess
from pathlib import Path

from known_cluster import Cluster, SetupError, run_test

CHECKOUT = Path(os.environ.get("KUROSHIO_CHECKOUT", ".")).resolve()
COMMIT_COUNT = 10
CLIENT_PROGRAM = """
const [sdkUrl, url, token, protocol, commitCount] = Deno.args;
const { BundleBuilder, Client } = await import(sdkUrl);
// Over TLS, Deno's global fetch negotiates HTTP/2 by itself.
const httpClient = Deno.createHttpClient({ http1: protocol === "http1", http2: protocol === "http2" });
const sendRequest = (target, init) => fetch(target, { ...init, client: httpClient });
const database = new Client({ gatewayUrls: [url], token, fetch: sendRequest }).getDatabase("game");
const results = [];
for (let index = 0; index < Number(commitCount); index++) {
  const outcome = await database.commit(new BundleBuilder().addToCounter(["gold"], 1));
  results.push(outcome.reason ?? outcome.status);
}
console.log(JSON.stringify(results));
Deno.exit(0);
"""


def test_slow_clock(is_control):
    with Cluster(regions=1, nodes_per_region=1) as cluster:
        (name,) = cluster.nodes
        cluster.create_database("game", cluster.nodes[name]["region"])
        program_path = cluster.directory / "client.mjs"
        program_path.write_text(CLIENT_PROGRAM)
        command = ["faketime", "-f", "-2h", str(CHECKOUT / ".test-tools/node_modules/deno/deno"), "run", "-A"]
        command += [str(program_path), (CHECKOUT / "sdk/typescript/dist/index.js").as_uri(), cluster.nodes[name]["url"]]
        command += [cluster.token, "http1" if is_control else "http2", str(COMMIT_COUNT)]
        settings = {
            "DONT_FAKE_MONOTONIC": "1",
            "DENO_NO_UPDATE_CHECK": "1",
            "DENO_DIR": str(cluster.directory / "deno"),
        }
        process = subprocess.run(
            command, env={**os.environ, **settings}, capture_output=True, text=True, timeout=120, check=False
        )
    if process.returncode != 0:
        raise SetupError(process.stderr)
    results = json.loads(process.stdout)
    print("expected: after the first request_id_expired, the commits succeed")
    print(f"actual: {results.count('committed')} of {COMMIT_COUNT} committed; the last is {results[-1]}")
    return int(results[-1] != "committed")


run_test(test_slow_clock)
