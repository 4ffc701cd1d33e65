# On a limited link the leader sent each large entry many times

Found by model-run tests of limited links.

- **Symptom:** at 20 Mbit/s, four commits of 960 kB stalled a region-survivable shard for over 40 s. A follower was sent 34 to 54 MB for a log of 3.8 MB.
- **Cause:** a large entry travels on a stream. The leader's probe, or any small entry, is a datagram and overtakes it. The follower rejected that, and the leader sent the large entry again.
- **Fix:** [the leader tracks large appends](../../decisions/messages-in-transit.md). It ignores a rejection whose first missing entry is in transit, probes only up to such an entry, and skips it when it repeats earlier ones.
- **Test:** `each_entry_takes_the_time_of_one_transfer_although_smaller_ones_overtake_it`.
- **Cost:** an append above 128 KiB that a full send queue drops is repeated up to one round trip later than before.
