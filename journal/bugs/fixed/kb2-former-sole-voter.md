# A former sole voter led again on an old disk

- **Found by** model-run tests of known limits.
- **Symptom.** The first node of an added region, on a disk from before the others joined, gave stale strong reads and
  acknowledged commits that were lost.
- **Cause.** A sole voter had nobody to ask, and elected itself at once.
- **Fix.** It now respects its watermark, asks its target nodes, and lets the catalog confirm that it has none. A leader refuses a
  replica whose committed entries it lacks.
- **Tests.** `first_node_of_a_region_does_not_lead_alone_on_an_image_from_that_time`,
  `sole_voter_waits_on_an_old_data_disk_and_resumes_on_the_current_one`.

[The design](../../decisions/watermarks.md) has the options, costs and limits.
