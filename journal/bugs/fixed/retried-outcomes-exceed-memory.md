# One batch of retries loads all recorded outcomes at once, and takes a node to over twice `memory_mib`

Found by model-run tests of storage. One batch of 200 retries with outcomes of 4.8 MB took a node of 512 MiB to over 1,000 MiB.

**Cause.** `find_records` copied each outcome without a reservation. First executions stopped only at 128 MiB per database.

**Fix.** Retries, cancellations and lookups reserve each outcome above 4 KiB in the budget of read results, and [wait](retry-refused-as-overloaded.md) if it is full.
A scan of records leaves the event loop after 1 MiB. First executions wait for the node's expansion budget (`database/expansion.rs`).

**Cost.** A bundle that expands by more than 3 MiB can wait for such bundles of other databases.

**Tests.** `recorded_outcomes_beyond_the_result_budget_wait_until_it_has_room` and
`evaluation_of_large_outcomes_waits_for_the_apply_of_earlier_ones`.
