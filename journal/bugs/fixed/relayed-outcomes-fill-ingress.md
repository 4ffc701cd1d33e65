# The outcomes that an ingress relayed had no memory bound

Found by reading. A router test reproduces it. On real nodes, 300 remote pops of 720 kB over 40 Mbit/s got no local read refused.

- **Cause.** An ingress could [refuse the result of a read](relayed-results-refuse-local-reads.md), but charged that of a commit beyond the limit of its result budget, which local reads need too.
- **Fix.** It discards an outcome above 4 KiB that exceeds the gateway's share, and answers `unavailable` with `Shortage::Queue`. The gateway then holds the request and
  repeats it, which returns the recorded outcome. The first transmission stays unsettled, so a later refusal does not exclude an effect. A gateway of `3fea47d4` does the same.
- **Regression.** At first the gateway gave such commits up once their backlog grew, as in an overload: in a model-run test, 115 of 300 remote pops of 720 kB ended as `unavailable`.
  It now repeats a write that may have an outcome until its deadline. A gateway of `3fea47d4` still gives up, and its client repeats the request id.
- **Cost.** The leader loads such an outcome again.
- **Tests.** `gateway_repeats_a_commit_whose_result_exceeded_its_share_at_the_ingress`, `growing_backlog_of_discarded_outcomes_ends_no_commit` and `refusal_after_a_discarded_result_excludes_no_effect`.
