# A slow node that started before its peers accepted an expired token

Found by a model-run test of the [first fix](../../decisions/node-clock.md#outvoting-a-wrong-clock), before its release.

- **Symptom.** After a restart of the whole cluster, a node that started 4 s early applied half of 80 commits of an expired token.
- **Cause.** The timeout of the start counted as a comparison.
- **Fix.** The replicas run after the timeout, but tokens with an expiry wait for a majority's answers.
- **Test.** `node_that_starts_with_a_slow_clock_never_accepts_an_expired_token`.
