# While commits are refused, a stale cache makes a transaction that needs no write fail on every call

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/transact-stale-cache-refused-commit.mjs` shows it.
- **Class:** other promise, low severity. Nothing commits. It was an unproven lead.
- **Trigger:** server A reads `["profile"]` as absent in a transaction, and server B creates it. The database reaches `max_request_bytes`.
  A then runs "return the profile, or create it".
- **Expected:** the stored profile, as with a cold cache.
- **Actual:** each of three calls throws `CommitError` with `unknown` and `request_id_quota_exceeded`. The stale item stays in the cache.
- **Cause:** `runTransaction` (`sdk/typescript/src/transaction/run.ts`) throws on an unknown outcome, and neither validates nor evicts the cached items that the run used.
  Using the cache only in the first run, as `transact-stale-cache-conflicts.md` suggests, does not fix this.
- **Repeats:** 2 of 2 runs. `--control` (cold cache) passes.
- **Elsewhere (by reading):** `disk_full`, where reads are promised to work (C42), `permission_denied` and `overloaded`; the Rust SDK's `transact`.
- **Suggested fix:** after an unknown outcome, evict the used keys, which corrects later calls. For the first call, a strong read that shows another versionstamp
  than a checked one proves that the bundle cannot commit later, except for checks of absence; otherwise only `cancel` makes another run safe.
