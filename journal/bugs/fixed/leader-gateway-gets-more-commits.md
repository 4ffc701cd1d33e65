# The gateway on the leader's node gets about twice the commits of another

**Fixed** by [credits](../../decisions/credits.md), which refuse a call only near its deadline. The text below describes `a86b05b0`.

Found by model-run seeds. It is the remainder of a [fixed bug](../fixed/gateways-get-unequal-shares.md), and no caller gets an error.

- **Cause.** The pipeline takes several hundred bundles of a database, so a backlog of that size waits there in FIFO order, and not in the leader's fair queue.
  If the first bundles need cold rows, the local gateway's delay is constant from the start, so its window has no limit, while the other windows shrink.
- **Tried.** The changes in the fixed bug's table. A smaller backlog in the pipeline was not tried, because it shrinks the batches.
- **Test.** `gateways_with_equal_callers_get_similar_shares_of_commits` is expected to fail.
