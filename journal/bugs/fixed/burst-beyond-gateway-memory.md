# A burst of single calls beyond a gateway's memory share was refused

Found by a model-run comparison of the manual's pages.

- **Cause.** A gateway refused each body for which it had no memory, although the body could have stayed in its socket.
- **Fix.** On HTTP/1.1, a body above 8 KiB with a declared length [waits for its memory](../../decisions/memory-wait-queue.md) before it is read, for up to 10 s.
- **Failed attempt.** With a reservation of the body alone, the router's smaller budget filled first, and refused 47 of 60 commits. A queued body now counts 2.5 times.
  Exempting it in the router was rejected, because the router keeps a request after its client has disconnected.
- **What remains.** [Batches and HTTP/2](../open/multiplexed-burst-is-refused.md).
- **Tests.** `burst_of_large_http_commits_in_a_pause_is_not_overloaded` and `burst_beyond_the_share_waits_in_its_sockets_and_delays_no_small_commit`.
