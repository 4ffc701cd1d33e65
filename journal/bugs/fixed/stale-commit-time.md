# A resumed leader used a past commit time

- **Found by** model-run tests of the pipeline.
- **Symptom.** After a pause of 20 s, a lock of 10 s got a commit time 17 s before its request, and a second client acquired it 0.1 s later.
- **Cause.** The leader advanced an old clock reading by at most 2.6 s, and still used it as the present.
- **Fix.** Old and delayed readings give no estimate, and bundles then wait for a heartbeat round that began after their arrival. A bundle with a TTL
  always does. [quorum-time.md](../../decisions/quorum-time.md) has the design and its costs.
- **Tests.** `lock_that_is_acquired_after_a_pause_lasts_for_its_ttl`, `lock_that_expired_during_a_pause_is_absent_for_the_first_commit`.
