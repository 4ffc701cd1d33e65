# A move from a slow source never reached the end of its log

Found by the simulator at `5f0a32d9`, as seed 14175.

**Symptom.** A move stayed about 650 batches behind for 290 s, and was neither sealed nor aborted. It first looked like a move that needed a few seconds more than
the liveness timeout; a run with a timeout of 400 s refuted that.

**Cause.** Writes to the target are pipelined, but reads of the source are sequential. So a move carried at most one chunk per latency of the source, which was about 100 ms.
With the seed's chunks of 256 bytes, that equaled the rate of the writes. With the default of 512 KiB, such a source limits a move to 5 MB/s.

**Fix.** After a read of over 50 ms, the next chunk of the log is four times as large. It stays below the size of an ordinary chunk, and the small chunks near the seal are unchanged.

**Rejected.** Concurrent reads, because each starts at the cursor that the previous one returns. Larger chunks for every move, because each is one entry of the target's shard.

**Tests.** `slow_source_is_asked_for_larger_chunks_of_its_log`. With this fix on `5f0a32d9`, the seed passes. The gain was not measured on real processes.

**Limits.** The ceiling is four times higher, and remains. A database that writes faster is [aborted](../../../docs/operating/moves.md) once its log has 16 GiB.
