# A queue stopped for good when one claim took two entries of the same name

- **Found by** model-run tests of mutations. A name was in an ended lease and in the queue again, and every claim of several entries got `key_exists`.
- **Cause.** All entries of a claim got one `END_MS`, so equal names had equal keys. A rejection changes nothing, so the next claim met the same entries.
- **Fix.** An entry takes the next `END_MS` that is free for its name. Two other rejections recurred in the same way. A claim now ends before the entry that would
  exceed 1 MiB, if it has `min_count` entries and at least one. It passes keys above 2,022 bytes, and reports them as `result_too_large` only when it would
  otherwise return too few entries or none.
- **Rejected.** Longer keys for leases: every interface, both SDKs and backups have the limit of 2,048 bytes. Shortening the name would lose it.
- **Cost.** The lease of the nth entry of a name is at least n - 1 ms longer. A key above 2,022 bytes still needs a `pop`, and each claim visits those before its entries,
  within the bundle's 10,000 keys. A `pop` above 1 MiB is still rejected: programs take a short result for the end of the queue, and can lower `count`.
- **Tests.** `tests/claims.rs` of `kuroshio-pipeline`. The checker's generator now sets a recurring name in its queues.
