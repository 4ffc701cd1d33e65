# A restored copy with string ids could exceed its quota

Found by model-run tests of the operator's tools. The copy of a database at 90% of `max_size_bytes` rejected a new key.

**Cause.** The prefix of each restored record, about 10 bytes, counted toward `size_bytes`.

**Fix.** It no longer counts.

**Tests.** `every_restore_returns_the_original_outcomes_up_to_its_point` compares the sizes.
