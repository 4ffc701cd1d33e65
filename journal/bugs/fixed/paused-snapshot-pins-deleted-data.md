# A snapshot that was paused at the disk reserve never ended, so deleting the database freed nothing

**Found by** model-run tests of storage.

**Symptom:** a node returned with a disk too small for a database of 300 MiB. A minute after that database's deletion no store had shrunk, and the
other shards still answered `disk_full`.

**Cause:** the paused learner kept answering offers. Its sources therefore kept their views, which retain the deleted data of their whole nodes, and the
learner kept the partial copy that filled its disk.

**Fix:** a recipient that is paused, or whose write has hung for 20 s, answers no offer, so the existing timeout of 10 s releases the views. A paused one
then deletes its copy and reports `Suspended`. A plain backoff would either fill the disk every minute or delay the recovery, so the next attempt also starts
when the shard's size, which heartbeats now carry, or the available space has changed.

A new test showed a second cause: a deleted range was compacted once, and then forgotten, even if a view still saw it. It now waits for such views.

**Cost:** a pause of 10 s loses the progress of the snapshot. The test of a pause that resumes now pauses for 9 s instead of 33 s. A snapshot that makes
progress still retains deleted data on its sources until it ends.

**Tests:** `paused_snapshots.rs` of the replica, and `deleted_range_leaves_the_disk_after_a_snapshot_that_outlasts_many_rounds`.
