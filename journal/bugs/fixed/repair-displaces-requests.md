# The repair of a zone got requests refused on busy nodes

- **Found by** model-run fleet tests: [two runs](../../measurements/fleet-81.md) had 0.9 and 0.8 million refusals, the second beside a move.
- **Cause.** Overload control holds the latency of a saturated node constant, so a snapshot displaces requests without raising the latency that sets its rate.
- **A failed fix.** Late nodes [lowered their whole bulk rate](../../decisions/refusals-on-busy-machines.md). That stalled the move of a hot database, so 5120ffbb removed it.
- **Fix.** Snapshots and old entries have a second limit, which late samples and a backlog lower to 4 MiB/s. Moves keep the rate that they had.
- **Costs.** A repair between saturated nodes takes longer. The fleet run was not repeated, and the tests check the rate, not the refusals.
- **Tests.** `snapshot_takes_only_the_lowest_rate_of_late_nodes_and_finishes`, `transfer_starts_at_the_floor_during_a_backlog_and_accelerates_after_it`,
  `late_node_lowers_the_rate_of_repairs_but_not_that_of_moves`.
