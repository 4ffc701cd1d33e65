# A running gateway ignored a shard that the override had resumed in a lower term

- **Found by** model-run tests of the [override from a minority](bug-current-disk-ends-old-voters.md), which caused it.
- **Cause.** A router never accepted a view with a lower term than it had seen.
- **Fix.** While it knows no leader, it accepts any node's report of its own leadership.
- **Test.** `leader_of_an_earlier_term_is_adopted_only_while_none_is_known`.
