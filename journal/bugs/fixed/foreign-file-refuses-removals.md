# A foreign file on one disk made its shards refuse all removals

- **Found by** model-run tests of [the fix for rejected deletes](rejected-deletes-fill-reserve.md), before its release. With under
  a quarter of the reserve free, which is 1 GiB by default, even the first delete was refused.
- **Cause.** The thresholds applied to the free space even if removals had written nothing.
- **Fix.** Until the log has written an eighth of the free space, only minimums for the requests in flight apply: 64 MiB for checks and
  pops, and 16 MiB for the rest.
- **Test.** `removals_are_limited_once_they_have_written_much_or_almost_no_space_is_left` in `crates/kuroshio-budget/src/disk.rs`.
- **Remainder.** The first case left 14 MiB on a small disk. Its pop was still refused, because one large pop or failed check in each shard could end the node.
  With 11 MiB free, the test's strong read of a newly expired key was refused too, which is the cost of [another fix](reads-fill-exhausted-disk.md).
- **Second fix.** Each bundle reserves its own bound from the [disk budget](../../decisions/disk-budget.md), and a log segment is preallocated only if it fits. The minimums fell from 64, 16 and 12 MiB to 16, 8 and 8 MiB, and are half of that with a reserve of 64 MiB.
- **Regression test.** `removals_and_reads_of_expired_keys_succeed_beside_a_foreign_file`, on real processes.
