# A burst of batched or HTTP/2 calls beyond a gateway's memory share is refused to clients without an SDK

**Open.** It is the remainder of a [fixed bug](../fixed/burst-beyond-gateway-memory.md). `tests/known-issues/multiplexed-burst-is-refused.py` shows it.

- **Cause.** A batch, an `Exchange` stream or an HTTP/2 connection carries the calls of many databases. If the gateway stopped reading it, one stalled
  database would block the others. So it reads the calls, and refuses those that it cannot hold.
- **Same kind, by reading.** A chunked body does not wait, and neither does the memory by which decoded mutations exceed their text.
- **The SDKs are not affected.** This entry used to say that they give up after `overload_timeout`. Such a refusal names no credits, so they retry it with a backoff until
  `total_timeout`. `burst_beyond_the_memory_of_a_gateway_in_a_pause_completes_whole` and `sdk/typescript/test/memory-bursts.test.ts` show that.
- **Possible fix.** An HTTP/2 body could wait under a small initial stream window, which costs every large upload a round trip. The calls of a batch would need
  their memory before the batch is read. Neither was built.
