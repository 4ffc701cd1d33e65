# Requests can stay on a path with 40% loss for over 3 s

With [credits](../../decisions/credits.md), none of the test's 49 seeds shows it. The cause of that was not traced. The text below describes `a86b05b0`.

**Found by** a model-run review, as the remainder of [the fix](../fixed/requests-return-to-lossy-path.md), whose test has only seed 0.

- **Symptom.** With 8 of 32 seeds, one of the three directions of loss still delays commits in the fourth second, to up to 1.8 s instead of 267 ms. With one seed it does in the fifth. No commit fails.
- **Probable cause.** The latency estimate of the ingress in use takes over 2 s to rise.
- **Test.** `commits_leave_a_lossy_path_within_3_seconds_with_every_seed` is expected to fail. `commits_leave_a_lossy_path_within_6_seconds_with_other_seeds` passes.
