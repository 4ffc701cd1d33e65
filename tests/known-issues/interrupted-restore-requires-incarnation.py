"""After an interrupted restore, a plain HTTP retry of a string id gets `incarnation_required`. `--control` restores once."""

import os

from restore_harness import IS_CONTROL, Cluster, report_result, run_test, wait_until


def interrupt_restore(cluster, location):
    """Kills a restore that has created its database, and waits for a page that is a named pipe."""
    page_path = max(path for path in location.glob("*/*") if not path.name.startswith("receipt-"))
    page = page_path.read_bytes()
    page_path.unlink()
    os.mkfifo(page_path)
    process = cluster.start_command("restore", "copy", "--from", location)
    wait_until(lambda: cluster.call_api("GET", "/v1/databases/copy")[0] == 200, 60, "the incomplete database")
    process.kill()
    process.wait()
    page_path.unlink()
    page_path.write_bytes(page)


def test_retry():
    with Cluster() as cluster:
        location = cluster.directory / "backup"
        bundle = {"request_id": "welcome/44", "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]}
        cluster.create_database("game")
        cluster.require_api("POST", "/v1/databases/game/commit", bundle)
        cluster.require_command("backup", "game", "--to", location)
        if not IS_CONTROL:
            interrupt_restore(cluster, location)
        cluster.require_command("restore", "copy", "--from", location)
        status, reply = cluster.call_api("POST", "/v1/databases/copy/commit", bundle)
        return report_result("HTTP 200", f"HTTP {status} {reply}", reply.get("reason") == "incarnation_required")


run_test(test_retry)
