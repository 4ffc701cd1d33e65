# After an upgrade, nodes reported that the catalog had lost changes

Found by model-run tests of [the reconciliation after a loss of commits](../../decisions/lost-history.md), which caused it. No release had it.

**Cause.** A catalog of an earlier release has no digest, and its last sequence number was taken as 0. A strong read by a node whose copy
was behind then looked lost, so all nodes replaced their copies.

**Fix.** While the catalog has no digest, only a copy that has one shows a loss. Strong reads are checked from the first commit on.

**Test.** `strong_read_ahead_of_the_copy_is_no_loss_before_the_first_digest`.
