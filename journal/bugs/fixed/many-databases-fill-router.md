# One token's commits to many databases got other tenants refused

Found by a model-run test.

- **Symptom.** One token kept 6,000 commits in flight on 10,000 databases, and half of another tenant's commits got 429.
- **Cause.** The router, the leader's queue and the pipeline had shares only per database. The tests of the fix found more in `FairQueue`: it refused the late requests of every token,
  and it renewed a flow's quantum only when no flow had any left, so a stream of new flows starved a lasting one.
- **Fix.** In all three, a token's other databases count with a quarter of their bytes toward a database's share. A token therefore holds eight times the free memory, and its heaviest
  database is refused first. An equal rule for both levels would refuse the light databases of a backend's token together with its heavy one.
  In `FairQueue` a flow gains its quantum with each round, and a token with less than half of the mean backlog gets longer turns and is not refused for its delay.
- **Cost.** A burst of one token on many databases can use about 90% of these limits instead of all. The router and the pipeline count tokens only above a quarter of their limit.
- **Test.** Each with 1 and 10,000 databases: `full_token_leaves_memory_to_another_token`, `overload_of_one_token_refuses_no_other_token`, `backlog_of_one_token_refuses_no_other_token` and
  `overloaded_token_leaves_room_for_another`.
