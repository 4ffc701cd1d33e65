# Some of Deno's write errors lack their cause

**Open.** Found by model-run tests of the clients. `write_beyond_the_size_quota_reports_its_cause_over_http2`, `remote_write_beyond_the_size_quota_reports_its_cause` and `remote_sum_of_a_wrong_type_reports_its_cause` show it.

- **Symptom.** A write without `$request_id` that exceeds the size quota, or meets a wrong stored type through another region, throws an unspecified error.
- **Cause.** The gateway [sends the status 200 first](../../decisions/kv-connect.md), so that Deno cannot re-send the write. `AtomicWriteOutput` has no field for a cause.
- **Possible fix.** A new field in the protocol and in Deno. A write with a request id always gets the cause.
- **Undone attempt.** `dff7981e` compared the write's growth with the free space before the headers. In a model-run test it refused 6 of 300 writes that fitted in every state, because it combined two states.
  After that was fixed, it still refused to replace an expired row that was not yet removed, which no read shows. A wrong refusal is worse than a missing cause. `expired_row_can_be_replaced_at_the_quota` guards that case.
