# A list that waited for a validation saw later writes of its run

- **Found by** model-run tests of [the validation during a run](transact-stale-cache-hang.md), before its release. A `listValues`
  after 256 reads missed keys that the run deleted after the call.
- **Cause.** The TypeScript SDK took the snapshot of the writes when the read started, and the validation delayed that. Rust cannot
  write during a read.
- **Fix.** The call takes the snapshot and copies its arguments at once.
- **Test.** "a list that waits for a validation does not see later writes" in `sdk/typescript/test/transaction-reads.test.ts`.
