# The override accepted an old disk, and did not fence the absent node

- **Found by** model-run tests of known limits.
- **Symptom.** With an old disk, `force-recovery` lost 10 commits without an error. After a correct override, the absent node
  replaced the erased survivor with its own earlier history.
- **Cause.** Nothing showed the age of a disk, and only the survivor's data directory recorded the override.
- **Fix.** The watermarks record both. The command now refuses an old disk without `--accept-data-loss`, and the shard resumes
  whole if the absent node returns. It cannot serve those commits before that, because no running node has them.
- **Tests.** `override_does_not_resume_from_an_old_data_disk`,
  `voter_that_missed_the_override_does_not_replace_the_erased_survivor`,
  `override_resumes_from_an_old_disk_only_if_the_operator_accepts_the_loss`.

[The design](../../decisions/watermarks.md) has the options, costs and limits.
