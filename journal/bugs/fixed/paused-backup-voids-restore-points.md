# An overlapping `backup --all` made times unrestorable that the backup had

Found by a model-run test of [the fix of overlapping runs](overlapping-backups-restart-scans.md), which caused it. No release had it.

**Symptom.** After a paused run had continued, `restore --all --time` refused the times around a deletion that another run had recorded.

**Cause.** The paused run stored a `Deletion` that it had built from its own earlier state. It spanned several incarnations, and took precedence over the exact ones.

**Fix.** For the names that another run has changed, a queued `Deletion` is dropped unless it succeeds the stored one, and is reduced to the later incarnations otherwise. The reader's own state is corrected alike.

**Test.** `deletion_is_reduced_to_what_another_process_has_not_stored`.
