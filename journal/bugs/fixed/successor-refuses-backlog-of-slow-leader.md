# The successor of a slow leader refuses calls that the former leader has received

**Fixed** by [credits](../../decisions/credits.md), which refuse a call only near its deadline. The text below describes `a86b05b0`.

Found by a model-run review of `slow_leader_keeps_committing_and_recovers`, which had forbidden this in one seed.

- **Symptom.** The leader's CPU becomes 20 times slower under 2,000 commits/s. After its replacement, hundreds of 8,000 calls can end as `unavailable`, and about 2,000 as `overloaded`.
  The answers are correct, and a retry under the same request id resolves them.
- **Cause.** The successor gets the backlog of about a second at once, and refuses a part of it. A call whose first transmission is unanswered may still take effect.
- **Frequency.** 6 of the seeds 0 to 23 have such errors, and 10 have refusals. Without the [change of the slowness rules](../fixed/saturated-leader-is-judged-slow.md), 3 and 7 do.
  So that change did not introduce it, and the sample is too small to show whether it became more frequent.
- **Tried.** Nothing yet.
- **Test.** `slow_leader_causes_no_error_other_than_a_refusal` is expected to fail.
