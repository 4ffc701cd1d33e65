# The first commits of a TypeScript client with a slow clock get `request_id_expired`

Known from [the design](../../decisions/ordinary-clients.md).

- **Trigger.** The client's clock is slow by more than the database's `request_retention_ms`.
- **Cause.** The SDK takes the time of its UUIDv7s from the gateway's `Date` only after such a refusal.
- **Not fixed.** A request for the time would add a round trip to each process's first commit, and spread one gateway's wrong clock to its clients.
  A repetition under a new id is unsafe, because the refusal does not prove that no copy committed.
- **Test.** `tests/known-issues/slow-client-clock-expires-first-id.py` is expected to fail.
