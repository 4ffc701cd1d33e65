"""Runs each client on a database of its own. `scripts/test-generated-clients.sh` builds them in the working directory."""

import re
import subprocess
import sys
from pathlib import Path

from dev_cluster import run_dev_cluster

program, specification_path = sys.argv[1:]
specification = Path(specification_path).read_text()
module_names = {path.stem.replace("_", "") for path in Path("kuroshio_client/api").glob("*/*.py")}
missing_ids = [name for name in re.findall(r"operationId: (\w+)", specification) if name.lower() not in module_names]
assert not missing_ids, f"the Python client lacks the operations {missing_ids}"

with run_dev_cluster(program, "--regions=1", "--nodes-per-region=1", "--base-port=9700") as cluster:
    (node,) = cluster.nodes
    for name in ["openapi_client", "grpc_client"]:
        for index, command in enumerate([[sys.executable, f"{name}.py"], ["node", f"{name}.js"], [f"./{name}"]]):
            database = f"{name}-{index}"
            cluster.send_request("PUT", f"/v1/databases/{database}", {"home_region": node["region"]})
            address = node["url"].removeprefix("http://")
            subprocess.run([*command, address, cluster.token, database], check=True, timeout=120)
            print(f"{command[-1]} passed", flush=True)
