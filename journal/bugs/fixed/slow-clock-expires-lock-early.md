# A slow clock and a restart expired a new lock

- **Found by** model-run tests of open leads.
- **Symptom.** With one clock 60 s behind, a lock of 15 s that was acquired during another node's restart lasted 0.1 s.
- **Cause.** The TTL counted from the slower of two clocks, and the commit time jumped forward when the third returned.
- **Fix.** A TTL counts from a time that a quorum had not passed after the request arrived: of two clocks, the faster. A fast clock beside a
  failed voter therefore extends a TTL. See [quorum-time.md](../../decisions/quorum-time.md).
- **Test.** `lock_that_is_acquired_beside_a_slow_clock_survives_the_return_of_the_third_voter`.
