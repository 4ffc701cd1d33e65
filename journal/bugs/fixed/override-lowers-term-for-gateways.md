# A running gateway ignored a shard that the override had resumed in a lower term

- **Found by** model-run tests of the [override from a minority](current-disk-ends-old-voters.md), which caused it.
- **Cause.** A router never accepted a view with a lower term than it had seen.
- **Fix.** After 1 s of queries without a result, it accepts any node's report of its own leadership.
- **Failed attempt.** Accepting it only while no leader is known: a router keeps a leader that died while no request was pending.
- **Test.** `leader_of_an_earlier_term_is_adopted_only_after_a_silence`.
