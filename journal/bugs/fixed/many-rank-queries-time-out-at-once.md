# A read of over 512 rank queries and a few keys fails with `timeout` within milliseconds

Found by a model-run test of reads.

- **Symptom.** Beside an unapplied commit, most reads of one key and 600 ranks got 503 `timeout` at once.
- **Cause.** The leader had computed the ranks from its overlay, so the read counted as small and joined a group of reads. Copying the results still counted toward its slice, so it was
  suspended. A group is never resumed, and the suspension was taken for a missed deadline.
- **Fix.** Computed results do not count. A read in a group now has at most 32 store reads, far less than a slice.
- **Regression test.** `read_of_a_cold_key_and_many_ranks_beside_an_unapplied_commit_has_its_result`.
