"""While the name server fails, connected and ready nodes time out on every commit and read above 128 KiB."""

import base64
import os
import uuid
from concurrent.futures import ThreadPoolExecutor

from deployment import run_scenario
from dns_deployment import DnsDeployment, enter_namespaces


def run_test(workspace, is_control):
    deployment = DnsDeployment(workspace, {"east": "abc"}).start_cluster()
    deployment.run_command("db", "create", "game", "--home-region", "east")

    def commit_values(node, indexes):
        value = {"bytes": base64.b64encode(os.urandom(50_000)).decode()}
        mutations = [{"op": "set", "key": ["blob", index], "value": value} for index in indexes]
        body = {"request_id": str(uuid.uuid4()), "mutations": mutations}
        return deployment.send_request(node, "POST", "/v1/databases/game/commit", body, timeout_s=15)

    def send_call(call):
        node, kind = call
        if kind == "large read":
            body = {"keys": [["blob", index] for index in range(5)]}
            return deployment.send_request(node, "POST", "/v1/databases/game/read", body, timeout_s=15)
        if kind == "readyz":
            return deployment.send_request(node, "GET", "/readyz")
        return commit_values(node, range(5 if kind == "large commit" else 1))

    for index in range(5):
        assert commit_values("east-1", [index])[0] == 200
    if not is_control:
        deployment.name_server.mode = "servfail"
    failures = []
    for kinds in (["large commit", "large read"], ["small commit", "readyz"]):
        calls = [(node, kind) for node in deployment.ports for kind in kinds]
        for call, (status, reply) in zip(calls, ThreadPoolExecutor(len(calls)).map(send_call, calls)):
            print(*call, status, reply.get("reason", ""))
            failures += [call] if status != 200 else []
    return [], failures


enter_namespaces()
run_scenario(run_test)
