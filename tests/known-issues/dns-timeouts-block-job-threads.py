"""While the name server is silent, an open status page stalls the commits and reads of the node that serves it.

`--control` keeps the name server answering. `--no-page` keeps the status page closed. It starts 135 nodes.
"""

import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from deployment import SetupError, run_scenario, wait_until
from dns_deployment import DnsDeployment, enter_namespaces

PAGE_NODE, CLIENT_NODE = "east-20", "east-1"
DURATION_S = 40


def run_test(workspace, is_control):
    deployment = DnsDeployment(
        workspace, {region: "abc" * 15 for region in ("east", "west", "south")}, config="disk_reserve_mib = 64"
    ).start_cluster()
    names = [f"game-{index}" for index in range(100)]
    for name in names:
        assert deployment.send_request(CLIENT_NODE, "PUT", f"/v1/databases/{name}", {"home_region": "east"})[0] == 201

    def find_led_databases():
        for name in names:
            deployment.commit_addition(CLIENT_NODE, name, 1)
        databases = deployment.send_request(PAGE_NODE, "GET", "/v1/node/status")[1]["databases"]
        return [database["name"] for database in databases if database["name"] in names]

    if not (led_names := wait_until(find_led_databases, 30)):
        raise SetupError(f"{PAGE_NODE} leads 0 databases, expected at least 1")
    if not is_control:
        deployment.name_server.mode = "silent"
    deadline, unconnected_counts = time.monotonic() + DURATION_S, [0]

    def poll_status():
        while time.monotonic() < deadline and "--no-page" not in sys.argv:
            reply = deployment.send_request(PAGE_NODE, "GET", "/v1/cluster/status", timeout_s=10)[1]
            unconnected_counts.append(sum(bool(node["error"]) for node in reply.get("nodes", [])))
            time.sleep(2)

    def send_calls(kind):
        latencies_s, statuses = [], {}
        while time.monotonic() < deadline:
            # Up to 32 cached keys are read on the event loop; more, or any on the disk, need a job thread.
            additions = [{"op": "add", "key": ["gold", str(uuid.uuid4())], "amount": 1} for _ in range(50)]
            body = {
                "commit": {"request_id": str(uuid.uuid4()), "mutations": additions},
                "read": {"keys": [addition["key"] for addition in additions]},
            }.get(kind)
            start_time = time.monotonic()
            if body:
                path = f"/v1/databases/{led_names[0]}/{kind}"
                status, _ = deployment.send_request(CLIENT_NODE, "POST", path, body, timeout_s=15)
            else:
                status, _ = deployment.send_request(PAGE_NODE, "GET", "/readyz")
            latencies_s.append(time.monotonic() - start_time)
            statuses[status] = statuses.get(status, 0) + 1
            time.sleep(0.1)
        slow_latencies_s = [round(latency_s, 1) for latency_s in latencies_s if latency_s > 3]
        print(f"{kind}: count by HTTP status {statuses}, latencies above 3 s {slow_latencies_s}")
        return len(slow_latencies_s)

    threading.Thread(target=poll_status, daemon=True).start()
    slow_count = sum(ThreadPoolExecutor(3).map(send_calls, ["commit", "read", "readyz"]))
    print(f"nodes without a connection to {PAGE_NODE}: {max(unconnected_counts)}")
    return "0 calls above 3 s", f"{slow_count} calls above 3 s"


enter_namespaces()
run_scenario(run_test)
