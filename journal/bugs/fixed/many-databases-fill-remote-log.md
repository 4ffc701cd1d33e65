# Many overloaded region-survivable databases got the shard's other databases refused

Found by reading, and reproduced by a model-run test. [Fewer refusals remain](../open/many-databases-delay-remote-log.md).

- **Symptom.** 40 databases were offered 60 commits/s of 200 kB in total, over links of 40 Mbit/s. 38% of the small commits of three other databases got 429, and the rest took up to 9 s.
- **Cause.** Each database could have 1 MiB uncommitted. A database also took the log for stalled, and lifted its bound, when its *own* batch had waited for 2 s behind the others.
- **Fix.** The shard may have only the bytes that it has committed in the last one to two idle commit latencies, of 150 to 500 ms each, and at least 1 MiB. Beyond that it takes a bundle only if its database then
  has at most half of an equal share, and 32 KiB. Bundles count from their admission. Only a time without any commit of the shard is a stall, also within one region.
- **Cost.** After an idle second, a burst of large bundles to many databases grows from 1 MiB with each round trip.
- **Failed attempt.** With the bytes of 0.5 to 1 s, and at least 2 MiB, the light databases still lost up to 40%: their gateway limits a region whose delay exceeds 400 ms.
- **Test.** `many_databases_share_the_bound_of_a_remote_log_and_a_light_one_passes_it`.
