# A purge of a range leaves the claimed entries of its queues

**Found by** a model-run test of the known caveats.

**Symptom.** After a `purge_range` and an `erase` of a player, the claimed entries of that player's queue are still live rows. A later `claim` returns them.

**Cause.** A claimed entry has the key `["$claim", N, ...prefix, END_MS, ...rest]`, which is outside the range. The erasure removes it from outcomes, but changes no key.

**Why it is open.** No fix was built. A purge would have to find every N that is in use and add a range for each, and filter a queue of which it covers only a part.
That changes the result of an existing mutation, so it needs a cluster version, and the checker's model. The manual names the further range to purge.

**Test.** `purge_and_erasure_remove_the_claimed_entries_of_their_range` in `crates/kuroshio-pipeline/src/tests/erasures.rs` is expected to fail.

## Review

The argument for leaving it: the manual of `3fea47d4` says that leases lie outside the prefix and need their own purge, so a purge that removed them would delete keys that a program expects to stay.
A second model-run reading checked it against that manual, and reproduced the symptom. **It holds for a purge alone, and not for a purge with an erasure.**

- That manual gives the key of a lease, says that a `pop`, read or `delete_range` does not reach it, and limits a purge to "the keys that its range held". So a program may purge a backlog and still acknowledge its claims.
- It does **not** say that leases need their own purge. Commit 0d63338c added that after the release.
- It says instead: "To delete the keys too, commit a `purge_range` and an `erase` in one bundle". And it counts a claimed entry as part of the erased range by its key before the claim. A program that follows it
  expects the values to be gone, and they stay readable. The test has exactly that bundle.

**Fix, not built.** From cluster version 8, a bundle also purges the leases whose keys before the claim lie in both a `purge_range` and an `erase` of it. A purge alone stays as it is.
One seek per value of N finds the depths in use. A queue that the range covers is one more range. One that it covers in part needs a filter, because `END_MS` precedes the rest of the key.
The cost is that an acknowledgment of such a lease fails its check, and that the checker's model needs the rule.
