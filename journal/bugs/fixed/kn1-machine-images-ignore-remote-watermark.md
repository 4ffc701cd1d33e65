# Voters that all started on machine images lost commits that a reachable remote watermark showed

- **Found by** a model-run test of the documented caveats.
- **Symptom.** A region started on images, and a counter of 110 read as 10. `status` had no problem.
- **Cause.** A round in which every voter answered did not wait for the remote watermark, and a later answer was dropped.
- **Fix.** The first round waits for the other region's answer, or for two failed reads, unless a message proves that no quorum has restarted: a heartbeat of a new leader, or a vote request from the other of two voters.
  After a stop of the whole cluster the control shards wait for each other, so the first region's gives up after one read. A [late answer](lost-watermark-stops-resumed-shard.md) is compared with the log.
- **Rejected.** A wait at every start, which delays each restart while the other region is down. Any running voter as evidence, because a follower that lags proves nothing.
- **Failed attempt.** With 3 s for every read, `isolated_region_recovers_beside_a_lost_voter` exceeded its 10 s. A repeated read now has 2 s.
- **Cost.** The restart of a quorum takes about 0.2 s and a round trip longer. That of a whole cluster of several regions takes 3 s longer, and that of a cut-off region 5 s.
- **Tests.** `voters_that_all_start_on_images_do_not_resume`, `majority_on_images_does_not_resume_beside_a_voter_that_lags`, `isolated_region_waits_for_the_other_only_after_the_restart_of_a_quorum`.
- **Limit.** A shard still resumes if the other region stays silent, as for the first region's control shard when all regions start at once. That loss is reported afterwards. Empty logs do not wait, because every new cluster would.
