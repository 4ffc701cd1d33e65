"""Commits, fails a check, reads and polls the feed with the client of `openapi-python-client`."""

import io
import json
import sys

from kuroshio_client import AuthenticatedClient, models
from kuroshio_client.api.default import commit_bundle, describe_database, get_changes, read_entries, run_batch
from kuroshio_client.types import File

address, token, database = sys.argv[1:]
client = AuthenticatedClient(f"http://{address}", token)
key = ["gold", 16_777_217]


def commit_deposit(request_id: str) -> object:
    checks = [models.VersionstampCheck(key=key, versionstamp=None)]
    mutations = [models.AddMutation(op=models.AddMutationOp.ADD, key=key, amount=2**40, max_=2**35, clamp=True)]
    return commit_bundle.sync(database, client=client, body=models.Bundle(request_id, checks, mutations))


outcome = commit_deposit("first")
assert isinstance(outcome, models.Committed) and outcome.results[0].value.int_ == 2**35, outcome
outcome = commit_deposit("second")
assert isinstance(outcome, models.Rejected) and outcome.failed_checks[0].entry.key == key, outcome
assert isinstance(commit_deposit(""), models.InvalidRequest)

request = models.ReadRequest(keys=[key, ["absent"]], ranges=[models.ReadRequestRangesItem(prefix=["gold"], limit=5)])
reply = read_entries.sync(database, client=client, body=request)
assert reply.entries == [reply.ranges[0].entries[0], None], reply

for prefix, expected_count in [("gold", 1), ("absent", 0)]:
    page = get_changes.sync(database, client=client, after="0", prefix=json.dumps([prefix]), omit_empty=True)
    assert len(page.events) == expected_count, page

assert describe_database.sync(database, client=client).incarnation == 0

lines = json.dumps({"database": database, "lookup": {"request_id": "first"}}).encode()
response = run_batch.sync_detailed(client=client, body=File(io.BytesIO(lines)))
assert json.loads(response.content)["body"]["status"] == "committed", response
