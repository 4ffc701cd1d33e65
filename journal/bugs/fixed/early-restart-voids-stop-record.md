# A node that restarted while another still drained voided that node's stop record

- **Found by** model-run tests. The shards waited for an absent node despite the records.
- **Cause.** `Recover` raised the term of the draining process.
- **Fix.** Stop records [no longer exist](unconsumed-stop-records-fork.md). The wait is [a stated
  limit](../../decisions/restart-limits.md).
