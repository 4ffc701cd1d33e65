# Some of Deno's write errors lack their cause

**Open.** Found by model-run tests of the clients. `write_beyond_the_size_quota_reports_its_cause_over_http2` shows it.

- **Symptom.** A write without `$request_id` that exceeds the size quota, or meets a wrong stored type through another region, throws an unspecified error.
- **Cause.** The gateway [sends the status 200 first](../../decisions/kv-connect.md), so that Deno cannot re-send the write. `AtomicWriteOutput` has no field for a cause.
- **Possible fix.** A new field in the protocol and in Deno. A write with a request id always gets the cause.
