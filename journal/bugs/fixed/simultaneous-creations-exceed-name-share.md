# Creations that started together exceeded a token's share of database names

- **Found by** a review of [the check per group](concurrent-creations-take-all-names.md). Each concurrent call could add up to 10,000 names too many.
- **Cause.** A gateway counted the names in its copy of the catalog, which lacks the groups in flight.
- **Fix.** Each bundle that inserts names adds their number to a counter, which nodes copy. A scoped token's addition has a bound: the counter in the gateway's copy, plus the names that
  are free in that copy. A bundle beyond it is planned again with a later copy, like one that has lost a compare-and-swap. A failed bundle adds nothing, so nothing needs a release.
- **Rejected.** The counter of database ids: failed and duplicate creations advance it too. A count of the gateway's own groups: it misses those of other gateways.
- **Tests.** `simultaneous_creations_use_exactly_the_share_of_names`, `share_of_names_includes_those_that_the_copy_lacks`.
- **Costs.** One more mutation per 100 names, and a new record in the catalog's copy. Near the limit, a gateway whose copy lags for about 10 s answers `unavailable`.
