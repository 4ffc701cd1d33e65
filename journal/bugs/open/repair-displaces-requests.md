# The repair of a zone gets requests refused on busy nodes

Found by model-run fleet tests: [two runs](../../measurements/fleet-81.md) had 0.9 and 0.8 million refusals, the second beside a move.

- **Cause.** Overload control holds the latency of a saturated node constant, so a snapshot displaces requests without raising the latency that sets its rate.
- **A failed fix.** Late nodes [lowered their bulk rate](../../decisions/refusals-on-busy-machines.md). That stalled the move of a hot database, so 5120ffbb removed it.
- **Possible fix.** Lower the rate for snapshots only, or give moves a floor of their own.
- **Tests.** `snapshot_takes_only_the_lowest_rate_of_late_nodes_and_finishes` and `transfer_starts_at_the_floor_during_a_backlog_and_accelerates_after_it` are expected to fail.
  They check the rate, not the refusals: between late nodes, a snapshot of 16 MiB takes 0.8 s, and the lowest rate would take 4 s.
