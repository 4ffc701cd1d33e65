# A ranked set that was copied by `list` and `set` gave wrong ranks for equal scores

**Found by** a model-run user who copied a leaderboard to a new database.

**Symptom.** A later equal score ranked before the copied ones, or got `type_mismatch` if its order was equal to one of theirs.

**Cause.** A score took its order from the sequence number alone, and the copied rows had orders from the new database's future. A restore that starts below its source had the same effect.

**Fix.** `RankTree::move_member` raises the order above those of equal scores. It finds them on the path that the insertion reads anyway, so it needs no further row. In any other set, the orders stay as they were.

| Considered | Reason against it |
|---|---|
| Refuse rows with future orders | It forbids the only generic copy of a set, and would have to decode every written node |
| Store the highest order in the root | It changes the format, and every score would write one more row |

**Test.** `equal_score_ranks_last_in_a_set_that_is_copied_from_higher_sequence_numbers`.
