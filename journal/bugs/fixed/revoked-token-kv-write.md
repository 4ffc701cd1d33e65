# A revoked token committed a KV Connect write at a time of its choice

Found by model-run tests of the guards.

**Symptom.** A client withheld the acknowledgment of the PING, and released its write 700 s after the revocation had returned 200.

**Cause.** Each route authenticated the head and the end of the body, and nothing later. The retries of a write, a lookup of the name, and a
router that waits for a leader had the same gap.

**Fix.** All protocols pass `service/authorization.rs`. A change takes a permit, is authenticated, and keeps the permit until the router or the
catalog call has finished. A node confirms only when no invalid secret has a permit. A query is authenticated when its result is known. The wait
for the acknowledgment ends after 30 s.

| Rejected | Reason |
|---|---|
| Only a check before each submission | A router repeats a submission for 10 s, and a confirmation takes milliseconds |
| Cancel the submissions in the gateway's router | The router of an ingress keeps its own copy until the deadline |
| Send the token's hash to the leader | It enlarges every request, and the leader's queues would need the check too |

**Costs.** One table lookup and one allocation per commit or batch, not measured. A revocation can take 10 s longer while a shard is down. A node reports that it
defers its confirmation, so a dead node still costs only 7 s.

**Limits.** An entry that a leader has appended needs [a barrier on the shards](appended-commit-outlasts-revocation.md). Permits end with their process, so a
gateway that restarts within 10 s of a commit does not wait for a copy at an ingress.

**Tests.** `write_is_not_submitted_if_its_token_is_replaced_before_the_acknowledgment`, and `tests/server/revocation.rs` of the gateway.
`revocation_refuses_exactly_the_unanswered_calls` expected 200 while a commit was in flight, and now ends that commit first.

[Token fences](../../decisions/token-fences.md) have since replaced this mechanism.
