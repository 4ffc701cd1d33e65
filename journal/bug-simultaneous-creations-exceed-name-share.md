# Creations that start together exceed a token's share of database names

**Open.** It remains after [the check per group](bug-concurrent-creations-take-all-names.md). `share_of_names_includes_those_that_the_copy_lacks` shows it.

- **Effect.** Each concurrent call can add up to 10,000 names too many. Enough of them leave no name for other scoped tokens, until `memory_mib` is raised. The admin token can still create databases.
- **Cause.** A gateway counts the names in its copy of the catalog, which lacks the groups in flight.
- **Why it stays.** An exact count needs a reservation in the catalog that is released after a failure. The counter of database ids cannot serve: failed and duplicate
  creations advance it too, so retries during an outage would use up the names permanently.
