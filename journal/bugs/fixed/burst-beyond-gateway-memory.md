# A burst of single calls beyond a gateway's memory share was refused

Found by a model-run comparison of the manual's pages.

- **Cause.** A gateway refused each body for which it had no memory, although the body could have stayed in its socket.
- **Fix.** On HTTP/1.1, a body above 8 KiB with a declared length [waits for its memory](../../decisions/memory-wait-queue.md) before it is read, for up to 10 s.
- **What remains.** [Batches and HTTP/2](../open/multiplexed-burst-is-refused.md).
- **Test.** `burst_beyond_the_share_waits_in_its_sockets_and_delays_no_small_commit`.
