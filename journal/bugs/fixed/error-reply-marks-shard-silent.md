# An error reply left a healthy shard marked as silent

- **Found by** model-run tests of the core: during its home region's outage, a region-survivable database was refused for seconds.
- **Cause.** Only a successful result ended a silence. After a `rate_limited` nothing was pending, and the full share of the region's
  silent shards admitted no request that could succeed.
- **Fix.** A request that the shard answers with an error no longer counts toward its silence. A silent shard without a pending request
  always gets one, and its silence ends after 1 s without any.
- **Rejected.** Counting an error as an answer to all requests: a leader with a stalled disk still enforces rate limits.
- **Cost.** The router records each request's arrival in an ordered map, which the shard's next result clears.
- **Tests.** `shard_that_answers_with_an_error_is_not_silent`, `silent_shard_without_a_pending_request_gets_one_request_and_later_all`.
