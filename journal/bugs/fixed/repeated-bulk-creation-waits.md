# A repeated creation of 20,000 databases took 41 s while a region with 1% of them was down

Found by model-run tests of [the reconciliation after a loss of commits](../../decisions/lost-history.md), which caused it. No release had it.

**Cause.** Each window of 1,000 descriptions waited 2 s for the same shards.

**Fix.** A shard that answers nothing in one window is omitted from the later ones, so each delays a request once.

**Test.** `repeated_bulk_creation_waits_for_unavailable_shards_once`.
