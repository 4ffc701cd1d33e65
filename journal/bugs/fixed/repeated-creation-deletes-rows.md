# A repeated creation deleted confirmed rows, after the catalog resumed from old disks

Found by model-run tests of [the reconciliation after a loss of commits](../../decisions/lost-history.md), which caused it. No release had it.

**Cause.** The catalog had lost a creation that followed a deletion. A creation that came before the leader's comparison saw the live database,
and chose the incarnation after it, which deletes it.

**Fix.** The request records the shard's database, as the comparison would, and then treats it as existing.

**Test.** `repetition_of_a_lost_recreation_keeps_the_rows`.
