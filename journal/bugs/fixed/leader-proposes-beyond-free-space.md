# A leader proposed entries that did not fit on its disk

Found by the simulator at `5f0a32d9`, in 7 of 40,000 seeds: 12148, 16515, 20128, 20291, 32879, 33359 and 35498.

**Symptom.** A foreign file left a few KiB. The leader then wrote the bundles that it had stamped before, and used the space of its next flush.
On a real disk that ends the process.

**Cause.** A follower compares each append with its credit, but the leader proposed every pending entry as long as any credit was left. It relied
on admission, which precedes the foreign file, and which trims and expiry skip.

**Fix.** The pipeline returns an entry only if four times its size fits in the credit of `DiskPriority::Log`. That replaces the leader's check, and one computation
of the credit per turn. The pipeline's own reservation no longer counts against its entries.

**Rejected.** Publishing each stamped bundle to the node's budget at once. The simulator's foreign file would then leave that space, but a real one does not.

**Tests.** `stamped_bundle_waits_while_a_foreign_file_has_taken_its_space`. With only this fix on `5f0a32d9`, the seven seeds pass.

**Limits.** An entry that waits also delays the later ones of its shard, including the deletion of a database. It has to exceed 256 KiB for that, or the
disk has under 2 MiB free.
