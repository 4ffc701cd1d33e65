# A leader with a slow clock returned an expired key if the third voter was distant

- **Found by** comparing the wait of a strong read with `docs/concepts/guarantees.md`.
- **Symptom.** In a model-run simulation, the leader's clock was an hour behind, and its round trips to the followers were 20 and 150 ms.
  A strong read returned a key 225 ms after its deadline.
- **Cause.** After a quiescent interval, the leader and the near follower confirmed the barrier. The read waited at most 50 ms for the third clock.
- **Fix.** The timeout is removed. While the quorum time is not current, the read waits for the end of a clock round, as a bundle does.
  A read with a current quorum time still takes one round trip to the nearest quorum.
- **Remaining.** With one slow clock, the time is that of the distant voter's reading, which is half a round trip old, and a commit time may lag it
  by one round trip. With a slow near follower, a read 5 ms after the deadline returned the key.
- **Test.** `strong_read_waits_for_a_distant_voter_only_if_the_nearer_clocks_disagree`.
