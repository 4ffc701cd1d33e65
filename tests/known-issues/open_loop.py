"""Sends calls at a fixed rate over /v1/batch, without waiting for their replies."""

import base64
import collections
import http.client
import json
import os
import threading
import time
from urllib.parse import urlparse

from known_cluster import create_request_id


def build_value(size_bytes):
    return {"bytes": base64.b64encode(os.urandom(size_bytes)).decode()}


def build_commit(database, *mutations):
    return {"database": database, "commit": {"request_id": create_request_id(), "mutations": list(mutations)}}


class Flow:
    """Sends `build_call(index)` to `gateways` in turn, `rate_per_s` times per second, from `start_s` until `end_s`."""

    def __init__(self, cluster, gateways, build_call, rate_per_s, start_s, end_s):
        self.cluster, self.origin_s = cluster, time.monotonic()
        self.counts, self.refusal_times_s, self.last_refusal, self.max_latency_s = collections.Counter(), [], None, 0
        self.threads = [
            threading.Thread(
                target=self.start_calls, args=(gateways, build_call, rate_per_s, start_s, end_s), daemon=True
            )
        ]
        self.threads[0].start()

    def start_calls(self, gateways, build_call, rate_per_s, start_s, end_s):
        for index in range(int((end_s - start_s) * rate_per_s)):
            time.sleep(max(0, self.origin_s + start_s + index / rate_per_s - time.monotonic()))
            thread = threading.Thread(
                target=self.send_call, args=(gateways[index % len(gateways)], build_call(index)), daemon=True
            )
            thread.start()
            self.threads.append(thread)

    def send_call(self, gateway, call):
        sent_s = time.monotonic()
        connection = http.client.HTTPConnection(urlparse(self.cluster.nodes[gateway]["url"]).netloc, timeout=40)
        try:
            connection.request("POST", "/v1/batch", json.dumps(call), {"Authorization": f"Bearer {self.cluster.token}"})
            reply = json.loads(connection.getresponse().read())
        except (OSError, ValueError, http.client.HTTPException):
            reply = {"reason": "no reply"}
        finally:
            connection.close()
        body = reply.get("body", reply)
        result = "answered" if reply.get("status_code") == 200 else body["reason"]
        self.counts[result] += 1
        self.max_latency_s = max(self.max_latency_s, time.monotonic() - sent_s)
        if result == "overloaded":
            self.refusal_times_s.append(sent_s - self.origin_s)
            self.last_refusal = body["message"]

    def wait_for_replies(self):
        self.threads[0].join()
        for thread in self.threads:
            thread.join()

    def describe_results(self):
        description = f"{dict(self.counts)}, at most {self.max_latency_s:.1f} s"
        if self.refusal_times_s:
            description += f", refused from {min(self.refusal_times_s):.0f} to {max(self.refusal_times_s):.0f} s: {self.last_refusal}"
        return description
