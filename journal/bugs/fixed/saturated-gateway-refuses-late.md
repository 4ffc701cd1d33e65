# A saturated gateway can take over a second to refuse a commit

**Fixed** by [credits](../../decisions/credits.md), which refuse a call only near its deadline. The text below describes `a86b05b0`.

Found by the simulator, in other seeds of `overloaded_database_fails_no_request_of_its_neighbor_on_saturated_gateways`. It is partly fixed.

- **Symptom.** Clients that ignore credits offer 30,000 commits/s through two saturated gateways. The slowest refusal takes up to 1.2 s.
- **Cause.** The overload begins with the whole excess of its first 0.7 to 1.4 s as a backlog. Refusals get only the spare CPU time, which the new ones need almost entirely,
  so that backlog hardly drains. The later the overload is recognized, the longer every refusal waits.
- **Partial fix.** A gateway now also counts the growth of a flow's backlog before its window had a limit (`growth_before_the_limit_counts_toward_an_overload`).
  The typical maximum fell from 0.85 to 0.65 s, and about one seed in seven fails instead of one in four. Why those still recognize the overload late was not traced.

| Tried | Result |
|---|---|
| Up to 16 refusals per pass while many wait | About 10% sooner, and a neighbor's p99 of up to 155 ms |
| No pacing of refusals | Up to 1.7 s, because admitted requests starve |
| The delay in flight counts toward the wait of 250 ms | No change in the failing seeds |

**Test.** `saturated_gateways_refuse_within_a_second_with_every_seed` is expected to fail.
