# Some of Deno's write errors lack their cause

**Open.** It is the remainder of [the check of the quota](../fixed/kv-quota-error-lacks-cause.md). `first_rejected_remote_write_reports_its_cause` shows it.

- **Symptom.** Through another region, the first write without `$request_id` that exceeds the size quota or meets a wrong type throws an unspecified error. So does the first beyond the quota of a
  region-survivable database, and one that loses a race with another write. The next write through that node gets the cause.
- **Cause.** The gateway [sends the status 200 first](../../decisions/kv-connect.md), so that Deno cannot re-send the write. A check before that would add a round trip between regions to every write.
- **Possible fix.** A new field in the protocol and in Deno. A write with a request id always gets the cause.
