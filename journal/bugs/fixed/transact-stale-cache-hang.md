# A stale cache made a correct transaction loop for ever

- **Found by** model-run tests of the clients. A cached link and a fresh one formed a cycle. The loop made no request, so it blocked
  the event loop.
- **Cause.** Reads were validated only after the function had returned.
- **Fix.** Both SDKs also validate after 256 reads, and whenever their number has doubled. A discarded run never resumes: Rust drops
  its future, and TypeScript leaves its promise pending.
- **Rejected.** Returning an error from the read. A function may catch it and loop on, or unwrap it and panic.
- **Test.** `run_that_loops_on_stale_values_is_discarded` in `crates/kuroshio-client/tests/sdk/transaction.rs`, and
  `sdk/typescript/test/transaction-reads.test.ts`.
- **Cost.** Up to one round trip per doubling.
