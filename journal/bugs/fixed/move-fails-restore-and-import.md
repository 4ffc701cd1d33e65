# A move made a restore or an import fail at its end

Found by model-run tests of open leads. Both commands copied everything, and then failed with a conflict on `home_region`.

**Cause.** The load ended with a creation request that repeated its first placement.

**Fix.** It ends with an update of the database that it has just described. An import that is run again with another placement
than the incomplete database has starts over.

**Tests.** `load_finishes_after_a_move_and_fails_after_a_recreation`.
