# A new machine beside an old image of a whole machine loses commits

**Open**, and without a fix. Found by a model-run comparison of the runbook, which calls a start with an empty disk always safe, with the replication's limits.
`new_machine_beside_an_image_of_a_whole_machine_loses_commits` is expected to fail.

**Symptom.** Of two voters, one returns to an old image with its watermarks, and the other starts without data and watermarks. The shard resumes from the image.

**Cause.** No copy of the later commits, or of [their watermarks](../../decisions/watermarks.md), is left, so the state equals that after one empty disk, which must resume.
If either node has its watermarks the shard waits: `two_voters_with_an_empty_and_an_old_disk_wait_if_either_has_its_watermarks`.

That argument needs the third node to lack the later commits, or to be unreachable. In a variant in which it had rejoined after the image and kept running, the shard kept every
commit in each of 200 simulator seeds. The survivor does not wait for that node, because a shard must resume beside a dead one.
