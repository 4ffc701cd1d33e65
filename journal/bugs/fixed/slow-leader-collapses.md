# A leader that needed longer than the request timeout for 256 bundles collapsed under overload

Found by the simulator: with random overloads of up to 2 s instead of 1 s, 1 of 1,500 overload seeds failed `liveness`.

- **Symptom.** In 5 s, a sole voter with a thousandth of a core confirmed 416 commits to 16 callers with a timeout of 600 ms, and none to 600 callers.
- **Cause.** One turn took 256 bundles and 1.5 s. The gateway saw only timeouts, which started no limit.
- **Fix.** `TurnBudget` scales a turn to about 100 ms from measured durations. After an answer to an expired request, the timeouts of its flow count as refusals.
  The 600 callers then got 120 commits, all in the last 3 s.
- **Failed attempts.** Withholding the credit of every timeout: the limit ended for lack of answers. With 8 spare bundles, the goodput returned in two of five
  cases. Without a small first turn, the first late answer took 4.6 s.
- **Cost.** A replica's first burst takes up to five more turns. A core that becomes slow later still has one long turn.
- **Tests.** `slow_leader_keeps_its_goodput_under_overload` and `turn_budget_follows_the_speed_of_the_core`.
