# One batch of rejected patches blocks a shard's loop, and ends two of three nodes

Found by a model-run test of mutations.

- **Symptom.** 800 bundles that ended as `patch_failed` stalled the other databases for 7.6 s on flat documents, and ended two nodes on deep ones.
- **Cause.** That of [the valid patches](patch-batch-ends-node.md). A rejection has no writes and no output, so nothing ended its batch. The same held for rejected scores and
  range operations, and for the evaluations that are repeated after a fetch.
- **Fix.** The evaluator charges its work as it goes, so [the turn](../../decisions/bounded-turns.md) counts every attempt. The slowest commit of another database took 0.1 s.
- **Regression tests.** `turn_evaluates_few_maximal_patches_whether_or_not_they_commit`, `turn_evaluates_few_rejected_bundles_of_scores`,
  `turn_evaluates_few_large_range_deletions` and `bundle_above_the_maximum_of_work_is_rejected`.
