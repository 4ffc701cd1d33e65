"""The first commit of a TypeScript client whose clock is 2 hours slow gets `request_id_expired`. `--control` has no offset."""

import json
import os
import subprocess
from pathlib import Path

from restore_harness import IS_CONTROL, Cluster, report_result, run_test

SDK_PATH = Path(os.environ.get("KUROSHIO_CHECKOUT", ".")).resolve() / "sdk/typescript/dist/index.js"
CLIENT_SOURCE = """
const { sdkUrl, config, offsetMs } = JSON.parse(process.argv[1]);
const getTrueTimeMs = Date.now;
Date.now = () => getTrueTimeMs() - offsetMs;
const { BundleBuilder, Client } = await import(sdkUrl);
const outcome = await new Client(config).getDatabase("game").commit(new BundleBuilder().addToCounter(["gold"], 1));
console.log(outcome.reason ?? outcome.status);
process.exit(0);
"""


def test_first_commit():
    with Cluster() as cluster:
        cluster.create_database("game")
        arguments = {
            "sdkUrl": SDK_PATH.as_uri(),
            "config": {"gatewayUrls": [cluster.nodes[0]["url"]], "token": cluster.token},
            "offsetMs": 0 if IS_CONTROL else 7_200_000,
        }
        command = ["node", "--input-type=module", "--eval", CLIENT_SOURCE, json.dumps(arguments)]
        result = subprocess.check_output(command, text=True, timeout=150).strip()
        return report_result("committed", result, result == "request_id_expired")


run_test(test_first_commit)
