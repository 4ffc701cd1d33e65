# Many overloaded region-survivable databases still get others of their shard refused

Found by a model-run test. It is the remainder of a [partial fix](../fixed/many-databases-fill-remote-log.md), and `tests/known-issues/many-databases-delay-remote-log.py` shows it.

- **Symptom.** Over links of 40 Mbit/s, two of four episodes refused 9% and 22% of the small commits of other databases, which took up to 2.6 s.
  Before the fix both of two episodes refused 38%, with up to 9 s.
- **Probable cause.** The refusals come from their own gateway. The log's minimum of 1 MiB is about 400 ms of that link, the delay at which a gateway limits a region.
  It then takes the delay for its own queue, as `limit_ends_if_the_delay_is_no_queue` shows.
- **Possible fix.** The leader could report how much of a result's delay came from other databases, which needs a new field in its replies.
