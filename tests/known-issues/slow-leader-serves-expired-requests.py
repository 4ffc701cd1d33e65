"""Hundreds of retrying callers must get their outcomes from a leader that serves about ten bundles per second.

Replays simulator seeds. Most changes of the code alter every seed, so a pass does not prove a fix.
"""

import os
import subprocess
import sys

command = ["cargo", "run", "--quiet", "--profile=simulation", "--package=kuroshio-sim", "--"]
for seed in (43361, 87953):
    result = subprocess.run(
        [*command, f"--seed={seed}"], cwd=os.environ["KUROSHIO_CHECKOUT"], capture_output=True, text=True, check=False
    )
    if result.returncode != 0:
        print(f"seed {seed} failed")
        sys.exit(1 if "liveness: expected that a task finishes" in result.stdout + result.stderr else 2)
