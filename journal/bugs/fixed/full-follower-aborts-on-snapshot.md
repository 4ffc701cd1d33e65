# With two full disks, the follower begins a snapshot and aborts

Found by a model-run test of the [handover from a full disk](full-quorum-loses-leader.md), which exposed it.

- **Symptom.** Foreign files filled two of three disks. The first node handed over its shard and lagged. 10 s later it got a snapshot, and a flush ended the process with `ENOSPC`.
- **Cause.** An install deletes the old data without a reservation, because that frees space. On a disk without any space, the flush that follows cannot be written.
- **Failed attempt.** Skipping only the first write did not help: the abandonment of the install deletes the same tables.
- **Fix.** A follower with an exhausted disk ignores the offer. It keeps its data, and takes the snapshot once it has space. A disk that fills during an install is not covered.
- **Test.** `follower_with_an_exhausted_disk_begins_no_install` in the replica fails without the fix.
