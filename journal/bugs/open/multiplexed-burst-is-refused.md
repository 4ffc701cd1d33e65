# A burst of batched or HTTP/2 calls beyond a gateway's memory share is refused

**Open.** It is the remainder of a [fixed bug](../fixed/burst-beyond-gateway-memory.md). `tests/known-issues/multiplexed-burst-is-refused.py` shows it.

- **Cause.** A batch, an `Exchange` stream or an HTTP/2 connection carries the calls of many databases. If the gateway stopped reading it, one stalled
  database would block the others. So it reads the calls, and refuses those that it cannot hold. The SDKs retry them for `overload_timeout`.
- **Same kind, by reading.** A chunked body does not wait, and neither does the memory by which decoded mutations exceed their text.
- **Possible fix.** The SDKs could hold a call that a gateway refused for memory until one of their calls in flight is answered, without counting
  that time toward `overload_timeout`. The refusal would have to name its cause in both protocols.
