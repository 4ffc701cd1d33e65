"""A Node.js program that catches the errors of an @deno/kv watch must survive the death of its gateway.

With --control, the gateway keeps running.
"""

import os
import subprocess
from pathlib import Path

from known_cluster import Cluster, SetupError, run_test

PROGRAM = """
import { openKv } from "@deno/kv";
const kv = await openKv(process.env.KV_URL);
try {
  for await (const _ of kv.watch([["counter"]])) {
    console.log("watching");
    setTimeout(() => process.exit(0), 10_000);
  }
} catch {
  console.log("caught");
}
"""


def test_watch_failure(is_control):
    with Cluster(regions=1, nodes_per_region=1) as cluster:
        cluster.increment_counter(list(cluster.nodes), cluster.create_database("game", cluster.regions[0]), 1)
        ((name, node),) = cluster.nodes.items()
        with subprocess.Popen(
            ["timeout", "60", "node", "--input-type=module", "--eval", PROGRAM],
            cwd=Path(os.environ.get("KUROSHIO_CHECKOUT", ".")) / ".test-tools",
            env={**os.environ, "KV_URL": f"{node['url']}/kv/game", "DENO_KV_ACCESS_TOKEN": cluster.token},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as client:
            if client.stdout.readline() != "watching\n":
                raise SetupError(client.communicate())
            if not is_control:
                cluster.stop_nodes(name)
            error_output = client.communicate()[1]
        print(f"expected exit code 0, actual {client.returncode}: {error_output[-600:]}")
        if client.returncode not in (0, 1):
            raise SetupError("the client ended without an unhandled rejection")
        return client.returncode


run_test(test_watch_failure)
