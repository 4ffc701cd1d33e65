# Both sides of a lost move commit

- **Found by:** reading the code for [a loss of commits](../../decisions/lost-history.md).
- **Symptom:** A move's source resumes from before the move while it cannot reach the target. Both acknowledge commits. Both copies are kept and `status` fails, but the operator must give up one side's commits.
- **Cause:** The source's disks equal those of a correct run without the move, in which it must serve while another region is down.
- **Not fixed:** Only a wait for every region prevents it. After an unnoticed rollback, that would stop every restart during an outage. After `--accept-data-loss`, it would stop every
  database of the resumed shards in the disaster for which the override exists, because the shards cannot know which ones have moved. [The earlier options](../fixed/commit-reaches-copy-of-lost-move.md) fail too.
- **Second review:** The argument holds if the rollback is unnoticed, or the catalog has lost the move too. It is wrong for an override of the source beside an intact catalog, which does know the databases that have moved.
  Only a gateway with an outdated route then reaches the source, such as one on the resumed disks until it has caught up.
  - A fix exists for that case, and was not built. A database whose `loss_count` is below its shard's has served nothing since the override. It could wait until its leader has a current copy of the catalog that routes it there.
    That needs a signal from the catalog to the pipeline, and keeps an overridden shard stopped while the catalog is.
  - A refusal by the search for stray copies is no fix. It begins once the node's copy of the catalog is current, and the gateways beside it have then stopped using the route.
- **Test:** `one_history_has_the_commits_to_both_sides_of_a_lost_move` and `overridden_source_refuses_commits_if_the_catalog_has_the_lost_move`, both expected failures.
