# Lookups of a large outcome block the shard while an erasure is unfinished

Found by a model-run test of access and limits.

- **Symptom.** After a pop of 500 entries and an unrelated erasure, batches of lookups of the pop delayed other tenants by 7 to 10 s.
- **Cause.** Each lookup or retry of an unapplied record decoded and filtered it again, outside every turn. The filter decoded a key again for each nested `"$claim"` prefix.
  A lookup of a stored record ran the filter inline, as one point read. In a recreated or restored database, every lookup also decoded the whole outcome for its sequence number.
- **Fix.** The copies of a request share one filtering until the next erasure starts, and it is a step of [a turn](../../decisions/bounded-turns.md). A key is split once. A stored record of
  over about 100 bytes is filtered in a job. The sequence number is read from the start of the record. Another tenant's slowest commit took 235 ms.
- **Cost.** During an erasure, most lookups take a job.
- **Regression tests.** `turn_filters_few_unapplied_outcomes_for_an_unfinished_erasure`,
  `lookups_share_the_filtering_of_an_unapplied_outcome_and_filter_a_stored_one_in_a_job` and `turn_copies_few_large_values_and_outcomes`.
