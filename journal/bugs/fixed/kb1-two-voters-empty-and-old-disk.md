# Two voters with an empty and an old disk lost commits silently

- **Found by** model-run tests of known limits.
- **Symptom.** The shard resumed from the old disk, was healthy, and issued sequence numbers again.
- **Cause.** The survivor assumed that its own disk was current.
- **Fix.** The watermark of either node stops it, and `/readyz` names the cause.
- **Tests.** `two_voters_with_an_empty_and_an_old_disk_wait_if_either_has_its_watermarks`,
  `empty_and_old_disk_wait_for_the_disk_that_has_the_commits`.

[The design](../../decisions/watermarks.md) has the options, costs and limits.
