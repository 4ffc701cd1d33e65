# The `Exchange` streams of one token stalled a node's event loops

Found by a model-run test, in which a burst on 7,000 connections of a read token triggered the watchdog.

- **Symptom.** Beside a burst of JSON commits on 1,000, 2,000 and 7,000 streams, another token's slowest read took 4.2, 3.7 and 2.0 s (1 loop).
  It now takes 0.4, 0.4 and 0.3 s. These repetitions did not reach the watchdog's limit.
- **Cause.** A stream decoded its batches without `DecodingLimiter`, so a token's share of the loops grew with its streams.
- **Fix.** Each batch takes permits, with at least 64 bytes per call. Small batches add up until they exceed 1 KiB. A batch that must wait is reserved.
- **Cost.** The excess of a burst waits in the budget of open requests instead of the sockets, so more streams end with `overloaded`:
  936 instead of 97 of 1,000, for 360 MB with `memory_mib = 512`. At 30,000 transactions/s, `kuroshio bench` showed the same CPU time and p99.
  At 100,000 on 2 loops, the median commit took 25 instead of 11 ms and the p99 116 instead of 291 ms (one run each, on a busy machine).
- **Test.** `concurrent_streams_of_one_token_do_not_delay_another_token`.
