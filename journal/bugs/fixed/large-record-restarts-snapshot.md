# After one large `delete_range`, a snapshot over a slow link started again and again

Found by model-run tests of limited links.

- **Symptom:** at 15 Mbit/s, a replica of a shard with a feed record of 20 MB was not ready after 17 starts and 671 MB.
- **Cause:** the chunk with that record took over 10 s, and the offers waited behind it. Both sides took that for silence, and the recipient also asked the other source for the same chunk.
- **Fix:** while an offer is [in transit](../../decisions/messages-in-transit.md), the source sends `KeepAlive` at the control priority in place of the next one. The record is not divided, because small chunks wait just as long behind the chunks of other shards and moves.
- **Test:** `snapshot_sends_each_chunk_once_although_one_takes_longer_than_the_abandon_timeout`.
- **Cost:** a slow source keeps the chunks that it has begun to send, even if another one would be faster.
