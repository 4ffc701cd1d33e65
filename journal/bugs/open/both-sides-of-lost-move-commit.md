# Both sides of a lost move commit

- **Found by:** reading the code for [a loss of commits](../../decisions/lost-history.md).
- **Symptom:** A move's source resumes from before the move while it cannot reach the target, and either the catalog has lost the move too or no watermark shows the rollback. Both acknowledge commits. Both copies are kept and `status` fails, but the operator must give up one side's commits.
- **Cause:** The source's disks equal those of a correct run without the move, in which it must serve while another region is down.
- **Not fixed:** Only a wait for every region prevents it. After an unnoticed rollback, that would stop every restart during an outage. After `--accept-data-loss`, it would stop every
  database of the resumed shards in the disaster for which the override exists, because the shards cannot know which ones have moved. [The earlier options](../fixed/commit-reaches-copy-of-lost-move.md) fail too.
- **Partly fixed:** [An overridden source now asks the catalog](../fixed/overridden-source-commits-to-moved-database.md). What remains is a rollback that nothing notices, and one that the catalog shares.
- **Test:** `one_history_has_the_commits_to_both_sides_of_a_lost_move`, an expected failure.
