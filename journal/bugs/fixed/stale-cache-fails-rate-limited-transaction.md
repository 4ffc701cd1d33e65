# With `fetch` or behind a proxy, a stale cache failed a transaction on a rate-limited database

- **Found by** a model-run test of [the fix for a proxy's copies](proxy-copy-applies-after-refusal.md), which caused it.
- **Symptom.** `transact` threw an unknown outcome for a call that needed no write, as in [the earlier bug](transact-stale-cache-refused-commit.md). A program could find the cause of a refusal only in the message.
- **Cause.** A refused call that may take effect ends as `unavailable`, which replaced the original reason. Both SDKs also had the bug without a proxy, after one attempt without a reply.
- **Fix.** The error and the unknown outcome keep that reason in `refusal`, and `transact` uses it. It still runs again only after a recorded cancellation. The Rust SDK no longer probes a node's readiness after each such refusal.
  The bindings of string ids, the checker and the benchmark need the promise of no effect, and so still use `reason`. No command or example depends on either reason.
- **Cost.** None on the wire: only the client sets the field. An `unavailable` with which a node itself replaces a refusal does not have it.
- **Tests.** `sdk/typescript/test/proxies.test.ts`, `rate_limited_commit_of_a_stale_run_is_repeated_after_an_unsettled_attempt` and `crates/kuroshio-client/tests/sdk/proxies.rs`.
