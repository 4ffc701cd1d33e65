"""Nodes reload a certificate that is not valid yet, and every new client connection fails. Needs gcc.

The workstation's clock is 2 days ahead during `rotate certificates`. `--control` leaves it correct.
"""

import os
import subprocess
from pathlib import Path
from unittest.mock import patch

from deployment import run_scenario
from dns_deployment import DnsDeployment, enter_namespaces


def run_test(workspace, is_control):
    library_path = workspace.directory / "clock_offset.so"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_name("clock_offset.c")], check=True
    )
    deployment = DnsDeployment(workspace, {"east": "abc"}).start_cluster()
    deployment.run_command("db", "create", "game", "--home-region", "east")
    deployment.commit_addition("east-1", "game", 100)
    with patch.dict(os.environ, LD_PRELOAD=str(library_path), CLOCK_OFFSET_S="0" if is_control else "172800"):
        print("rotate certificates:", deployment.try_command("cluster", "rotate", "certificates")[0])
    deployment.distribute_files()
    print(deployment.read_log("east-1").splitlines()[-1])
    return [100] * 3, [deployment.read_counter(node, "game") for node in deployment.ports]


enter_namespaces()
run_scenario(run_test)
