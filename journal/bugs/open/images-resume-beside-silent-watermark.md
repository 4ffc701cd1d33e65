# Voters on machine images resume while the region of their watermark is silent

- **Found by:** reading the code for [remote watermarks](../../decisions/remote-watermarks.md).
- **Symptom:** All voters of a shard start on images of their machines, and the other region does not answer for 5 s. They serve without the later commits. `status` reports the loss once that region answers.
- **Cause:** Their disks and every packet that they receive equal those of a region that restarts after a power loss at the time of the images, during an outage of the other region.
  No rule can resume in that run and wait in this one.
- **Not fixed:** Waiting for the watermark makes a region's restart depend on another region, which `isolated_region_waits_for_the_other_only_after_the_restart_of_a_quorum` and
  `isolated_region_recovers_beside_a_lost_voter` exclude. The age of the disk is no evidence either: a long power loss gives the same age, and a recent image a small one. A further keeper only adds a region that must be silent.
- **Test:** `voters_on_images_do_not_resume_while_the_region_of_their_watermark_is_silent`, an expected failure.
