# The first start after the upgrade accepted a truncated `MANIFEST`

Found by reading [the check of the manifest](torn-manifest-after-power-loss.md), and reproduced by model-run tests.

**Symptom.** `46e4bfa` committed 519 additions (518 on one node) and was killed. Then the last byte of some manifests was removed. Three nodes of `26ebd78` behaved alike.

| Truncated manifests | Before the fix | After it |
|---|---|---|
| Of a sole voter | 503. Its later table files were deleted, and its log was discarded | 503. Both are in `corrupt-TIME` |
| 1 of 3 | 519 | 519, and one quarantine |
| 2 of 3 | 519 | 503, as after any corruption of a majority |
| 3 of 3 | **229, and `status` succeeded** | 503, and three quarantines with every table file |

**Cause.** Earlier releases recorded neither a synced length nor watermarks. The store opened at an earlier flush, and each replica discarded the log that no longer continued it.

**Wrong guess.** The bug was thought to have no fix, because a power loss during a flush leaves the same files in the store. The log differs: it is truncated only after the flush.

**Fix.** A store without a synced length is first opened read-only (`store/unverified.rs`). An applied index below the start of the shard's log is corruption.
If no log starts that late, the replicas replay the lost flush. The check precedes the writable open, which deletes table files and writes a synced length.

**Limit.** An install and a removal clear the store before the log, so a shard whose stored state is `Installing`, or only a tombstone, gives no evidence.
If no other shard does, that replica counts as an old disk.

**Tests.** `truncated_manifest_of_an_earlier_version_is_corruption_and_keeps_the_table_files` and `earlier_version_opens_after_a_power_loss_during_a_flush`.

**Cost.** That one start reads the log twice. With two truncated manifests of three, the shard waits for the operator even if the third replica is complete.
