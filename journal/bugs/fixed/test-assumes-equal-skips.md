# A test assumed that all shards skip equally many numbers

**Found by** `scripts/test.sh` on a fresh machine, in `restore_refuses_the_positions_of_a_source_that_has_skipped_numbers`. `earlier`, `game` and `later` had the sequence numbers 1799608552696596, 1799604257345300 and 1799604266552299.

**Cause, from those numbers and the code.** The test had already asserted that `game` skipped 2^32. `earlier` was restored 0.38 s after `game`, and was 2^32 + 0.38 s ahead of it, so its shard had skipped twice.
Each voter adds 2^32 to its term when it accepts a loss. One that has already adopted another voter's raised term adds it again. The run was not reproduced.

**The skip is right.** The runbook promises a multiple of 2^32. A voter cannot tell a concurrent override from an earlier one whose history is lost too, and after that one it must skip again.

**The assertion was wrong.** It required `later` above the current number of `earlier`, which nothing promises after `earlier` has skipped numbers of its own. It now requires `later` above `game`, and above the
first number of `earlier` plus the skip of `game`. With equal skips, that is the former assertion. The test also requires that `later` refuses the positions of `earlier`.
