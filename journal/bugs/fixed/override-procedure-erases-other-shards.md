# The runbook's step after `force-recovery` destroyed the databases that only the absent nodes held

- **Found by** model-run tests of the operator's tools.
- **Cause.** The runbook said to erase each absent node, but the override resumes only shards with a running replica.
- **Fix.** The command names the shards that still have no leader, and then forbids the erasure. The runbook follows its last line.
  The nodes' own disks are the only copy, so an operator who erases them regardless still loses them.
- **Test.** `absent_nodes_are_kept_while_a_shard_may_need_them`.
