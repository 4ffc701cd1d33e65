"""the status page must not show false health. It needs `chromium` on PATH and playwright-core in .test-tools.

With --control, every trigger is left out.
"""

import json
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from known_cluster import Cluster, create_request_id, run_test, wait_until


def test_status_page(is_control):
    with Cluster(regions=2, rtt_ms=20) as cluster:
        browser = subprocess.Popen(
            ["node", str(Path(__file__).with_name("status_page.mjs")), shutil.which("chromium")],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        cluster.processes.append(browser)
        name, failures = "us-east-3", []

        def read_page(token=None):
            command = {"open": {"url": cluster.nodes[name]["url"], "token": token}} if token else {}
            print(json.dumps(command), file=browser.stdin, flush=True)
            return json.loads(browser.stdout.readline())

        def send_bundles(path, checks):
            results, end_s = [], time.monotonic() + 7
            while time.monotonic() < end_s:
                bundle = {
                    "request_id": create_request_id(),
                    "checks": checks,
                    "mutations": [{"op": "add", "key": ["n"], "amount": 1}],
                }
                results.append(cluster.send_request(name, "POST", f"{path}/commit", bundle)[1].get("status"))
                time.sleep(0.003)
            return results

        path = cluster.create_database("game", "us-east")
        read_page(cluster.token)
        results = send_bundles(path, [] if is_control else [{"key": ["n"], "at_least": 1}])
        rate = int(
            re.search(r"Commits per second\s+([\d,]+)", read_page()["summary"], re.IGNORECASE)[1].replace(",", "")
        )
        if rate > 0 and "committed" not in results:
            failures.append(f"{rate} commits per second, while 0 of {len(results)} bundles committed")

        results = send_bundles(
            cluster.create_database("limited", "us-east", max_commits_per_s=None if is_control else 1), []
        )
        if "unknown" in results and not re.search("refus|limited|overload", json.dumps(read_page())):
            failures.append(f"no sign of {results.count('unknown')} refusals in {len(results)} commits")

        if not is_control:
            cluster.signal_node(name, signal.SIGSTOP)
            start_s = time.monotonic()
            wait_until(lambda: read_page()["health"] != "Healthy", 30, "a change of the page", 0.2)
            if (healthy_s := time.monotonic() - start_s) > 6:
                failures.append(f"Healthy for {healthy_s:.0f} s while the serving node is paused")
            cluster.stop_nodes(name)
            config_path = cluster.cluster_directory / "nodes" / name / "node.toml"
            reserve_mib = (shutil.disk_usage(cluster.directory).total >> 20) + 1
            config_path.write_text(
                config_path.read_text().replace("disk_reserve_mib = 64", f"disk_reserve_mib = {reserve_mib}")
            )
            cluster.start_nodes(name)
            cluster.wait_until_ready(name)
        time.sleep(5)
        reason, page = cluster.add_to_counter([name], path, 0)[1].get("reason"), read_page()
        if reason == "disk_full" and re.search(rf"{name}\s+us-east\s+\w+\s+ready", page["nodes"]):
            print(
                f"the node with a full disk has the state ready; the page's headline is {page['health']!r}: {page['problems']!r}"
            )
            if page["health"] == "Healthy":
                failures.append("Healthy while commits get disk_full")

        read_page(cluster.token + ("" if is_control else "\u200b"))
        time.sleep(1)
        if "Cannot get the status" in (error := read_page()["error"]):
            failures.append(f"a token with U+200B looks like an outage: {error[:50]!r}")

        if not is_control:
            cluster.create_database("west", "us-west")
            cluster.stop_nodes(*cluster.list_nodes("us-west"))
            read_page(cluster.token)
            time.sleep(10)
            if not re.search(r"\b1\.[123]\b", read_page()["problems"]):
                failures.append("no problem names the shards 1.1 to 1.3 of the dead region us-west")
        browser.stdin.close()
        browser.wait(20)
        print("expected: no false or missing statement\nactual:", "\n  ".join(["", *failures]) or "none")
        return int(bool(failures))


run_test(test_status_page)
