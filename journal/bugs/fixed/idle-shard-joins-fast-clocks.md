# On an idle shard, two clocks that were fast up to 2.6 s apart formed a quorum

- **Found by** comparing the leader's time estimate with `docs/concepts/guarantees.md`, which allows that only within a second.
- **Symptom.** One follower's clock was a day ahead and was corrected. 1.2 s later its messages were lost, and the other's clock jumped ahead.
  The leader refused a current id as `request_id_expired`. No key expired early, because only the confirmed time passes a deadline.
- **Cause.** The estimate combined a reading from before the quiescent interval with one from after it.
- **Fix.** A reading that is ahead of the leader's clock does not count once another is an election timeout newer. Correct clocks are not affected.
- **Test.** `clocks_that_are_fast_more_than_a_second_apart_expire_nothing_on_an_idle_shard`.
