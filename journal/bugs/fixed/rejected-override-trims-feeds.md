# A rejected override made the quorum skip 2^32 numbers and trim its feeds

Found by a model-run test of the fixes of overrides and restarts.

- **Symptom:** A quorum that had truncated its log admitted the former sole voter, and adopted its term above 2^32.
- **Cause:** `handle_join` compared the replica's committed position with the log only if its index was not truncated.
- **Fix:** It also refuses a position before the log's base that has a higher term than the base, which the history cannot contain.
- **Test:** `quorum_with_a_truncated_log_does_not_admit_the_sole_voter_of_an_override`.
