# Many overloaded region-survivable databases get others of their shard refused

Found by reading, and reproduced by a model-run test. `tests/known-issues/many-databases-delay-remote-log.py` shows it, and `many_databases_share_the_bound_of_a_remote_log_and_a_light_one_passes_it` its cause.

- **Symptom.** 40 databases were offered 60 commits/s of 200 kB in total, over links of 40 Mbit/s. 38% of the small commits of three other databases got 429, and the rest took up to 9 s.
- **Cause.** Each database may have 1 MiB uncommitted. A database also takes the log for stalled, and lifts its bound, when its *own* batch has waited for 2 s behind the others.
- **Failed attempt.** A bound for the whole shard, of the bytes of 0.5 to 1 s and at least 2 MiB. The light databases still lost up to 40%: their gateway limits a region whose delay exceeds 400 ms.
- **Undone attempt.** `0e775ab7` bounded the shard by its commits of one to two idle latencies, and at least 1 MiB, and let small bundles pass. The refusals fell to 0 to 22%, and the latency to 2.6 s.
  But a model-run test then got a plain bulk load refused on an *unlimited* link: at an RTT of 150 ms, 622 and 438 commits of 60 kB, against none before. The backlog waited in the leader's queue while the bound grew,
  which counted as an overload. That is worse than the bug, which needs a slow link.
- **Possible fix.** That bound, with a wait for its growth that does not count as an overload. The leader could also report how much of a result's delay came from other databases.
