# A Deno write beyond the size quota threw without its cause

Found by model-run tests of the clients.

- **Cause.** The gateway [sends the status 200 first](../../decisions/kv-connect.md), and `AtomicWriteOutput` has no field for a cause. Only types were checked before the headers, and only in the home region.
- **Fix.** That check also compares the write's growth with the free space, from a `Describe` and a read of the written keys. Where it would cross regions, it runs from a rejection of the database until a write passes it.
- **Cost.** One `Describe` per database and second, or per write if less than 256 MiB are free. The check cannot see an expired row that is not yet removed, so at the quota it refuses to replace one.
- **Remainder.** [The first rejection across regions](../open/kv-write-error-lacks-cause.md).
- **Tests.** `write_beyond_the_size_quota_reports_its_cause_over_http2`, `quota_check_refuses_only_the_writes_that_the_shard_would_reject` and `remote_writes_after_a_rejection_report_their_cause`.
