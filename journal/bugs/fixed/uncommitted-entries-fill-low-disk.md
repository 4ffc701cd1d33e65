# Uncommitted entries fill the disk of a voter below its reserve

It is the remainder of [this bug](required-backlog-fills-low-disk.md). Found by reading that fix, and shown by a model-run test.

- **Symptom.** A voter with 40 MiB free is paused, so its shard accepts growth again. The other follower's fsync stalls while clients send 54 MB.
  The voter resumes, and exits with `No space left on device`. All 60 bundles commit. Without the stall, it keeps running with 39 MiB free.
- **Cause.** The limits on a backlog apply only while the voter lacks committed entries. The stall keeps these entries uncommitted, so the voter gets them all.
- **Fix.** Every append reserves from the [disk budget](../../decisions/disk-budget.md), committed or not.
- **Regression test.** `uncommitted_entries_do_not_fill_the_disk_of_a_voter`, on real processes.
