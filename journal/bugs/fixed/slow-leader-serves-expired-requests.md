# A leader with slow id lookups spent them on requests whose callers had timed out

- **Found by** simulator seeds 43361 and 87953 at `a56f3969`. About 1,000 cancellations did not finish in 120 s: about 3 per second were answered.
- **Cause.** A database always takes 256 bundles, and the jobs that look up their ids wait in a queue that ignored deadlines. These
  leaders ran 35 lookups per second, so each waited for 7 s and ended about 5 s after its deadline. The retry then needed the same lookup.
  The first guess, that the gateways' queues send requests too late, was wrong: they arrived with 2 s left on average.
- **Fix.** Before a waiting job starts, its requests whose copies are all past their deadline end with `timeout`. They have no sequence number
  yet. The same applies to `lookup` calls and feed reads, which share that queue.
- **Result.** Both seeds pass at `a56f3969` with this change, after 49 and 21 virtual seconds. With a capacity of 33 lookups per second,
  1,000 retrying callers get 22 to 27 answers per second. Before, they did not finish in 120 s.
- **Rejected, not built.** A limit on waiting lookups that follows their measured rate would also throttle bundles that need none.
- **Tests.** `leader_with_slow_id_lookups_answers_retries_before_their_deadline`, `waiting_id_lookup_is_dropped_once_every_copy_has_expired`.
