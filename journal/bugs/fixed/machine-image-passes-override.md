# `force-recovery` lost commits without an error if the survivor ran on an old image of its whole machine

- **Found by** model-run tests, after the fix for [an old data directory](kb3-forced-recovery.md).
- **Cause.** The image has old watermarks too, and only the absent node knew the later commits.
- **Fix.** The override first reads the [remote watermarks](../../decisions/remote-watermarks.md), and refuses an older disk. It prints the remaining risk.
  If the other region does not answer, the command requires `--accept-data-loss` for a restarted voter (`override_without_the_watermarks_of_the_other_region_needs_an_accepted_loss`).
  In a cluster of one region it does not: every override after a restart would need that flag, which also accepts the losses that are known.
- **Tests.** `override_refuses_a_machine_image_whose_age_another_region_knows`, `images_resume_neither_beside_a_new_machine_nor_after_an_override`.
- **Limit.** The first reproduction, a cluster of three nodes, still loses the commits: no running node has any evidence, and that [has no fix](../../decisions/remote-watermarks.md#what-has-no-fix).
