"""A node with a small disk joins an idle cluster. The script mounts a tmpfs for it, and so needs root.

With --control, the disk is large.
"""

import subprocess
import time
import uuid

from deployment import Deployment, run_scenario

CONFIG = "[config.placement]\nbalance_delay_ms = 3000\nleader_delay_ms = 2000\ninterval_ms = 500"
# The shard's reported size is exact after the store's periodic flush.
FLUSH_WAIT_S = 35
OBSERVATION_S = 70


def run_test(workspace, is_control):
    deployment = Deployment(workspace, "production", {"us-east": "abc"}, CONFIG).start_cluster()
    deployment.run_command("db", "create", "game", "--home-region", "us-east")
    deployment.write_random_values("us-east-1", "game", 100)
    time.sleep(FLUSH_WAIT_S)

    machine = deployment.root / "machines" / "us-east-4"
    (machine / "data").mkdir(parents=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={1500 if is_control else 370}m", "tmpfs", machine / "data"], check=True
    )
    try:
        # With more cores than the other node of its zone, it is the preferred holder of every replica there.
        arguments = list(deployment.build_add_arguments("us-east-4", "us-east", "a"))
        arguments[arguments.index("--core-count") + 1] = 8
        deployment.run_command(*arguments, "--set", "worker_thread_count = 1")
        deployment.install_node("us-east-4", machine)
        deployment.start_node("us-east-4")

        start_s, previous_result, refusal_period_count = time.monotonic(), None, 0
        while (elapsed_s := time.monotonic() - start_s) < OBSERVATION_S:
            request_id = str(uuid.uuid4())
            body = {"request_id": request_id, "mutations": [{"op": "set", "key": [request_id], "value": {"int": 1}}]}
            reply = deployment.send_request("us-east-2", "POST", "/v1/databases/game/commit", body)[1]
            if (result := reply.get("reason", reply.get("status"))) != previous_result:
                print(f"{elapsed_s:5.1f} s: {result}")
                previous_result, refusal_period_count = result, refusal_period_count + (result == "disk_full")
            time.sleep(0.25)
    finally:
        subprocess.run(["umount", "--lazy", machine / "data"], check=False)
    return {"periods_with_disk_full": 0}, {"periods_with_disk_full": refusal_period_count}


run_scenario(run_test)
