# Leads about moves after a rollback

Model-run tests of disasters left these suspicions. [Lineages](../decisions/lineages.md) describes the changes.

| Lead | Verdict |
|---|---|
| A resumed move activates the rows of a later incarnation under an earlier revision | It needs chunks of two histories, which the target now refuses. Not reproduced separately |
| The driver repeats a `Release` without a backoff if an unsealed source has an active target | True by reading. The move is now aborted at once |
| An unused copy blocks every move to its shard | Fixed for a copy without commits of its own, which is freed: `resumed_source_without_a_commit_is_freed_although_it_has_expired_a_key`. It stays true for the rejected copy of a selection |
| `select-copy` cannot switch back to a lower incarnation | True by reading. The copy now gets a new incarnation, and the rollbacks of a creation select both copies |
| Numbers repeat after `db create` of a missing database | True by reading, if the database had skipped numbers on an earlier shard. Not changed: positions and versionstamps name their history, so only a bare number is accepted again |
| The catalog loses a move to a retired region, and never confirms a deletion | True by reading. The route now follows the pointer to the lost shard, for which a deletion needs no answer. Not reproduced |
| A home on machine images from before a departure and a return serves its old state, although the catalog has a higher `move_count` | Seen once by a model-run test, with unreachable watermarks. Not changed: it is the only copy, as after any rollback that no watermark shows |
