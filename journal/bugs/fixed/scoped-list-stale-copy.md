# A scoped token's list showed a deleted database and old settings

Found by model-run tests of the guards.

**Symptom.** A node that was cut off answered 200 with the state from before the partition, and 503 to the admin token.

**Cause.** The list took exact names, and the name that equals a prefix, from the node's copy of the catalog.

**Fix.** One strong read fetches all those names. The same mistake refused a new region as invalid in a creation or move, which now asks the catalog first.

**Cost.** Every list needs the catalog.

**Tests.** `scoped_list_comes_from_the_catalog`, `region_that_the_copy_lacks_is_invalid_only_if_the_catalog_lacks_it`.
