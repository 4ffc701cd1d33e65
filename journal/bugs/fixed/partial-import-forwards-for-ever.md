# A target that resumed in the middle of a finished move made the name unusable

- **Found by:** a model-run test of disasters, on real processes.
- **Symptom:** Every request timed out, `status` was healthy, and neither `db create` nor `db delete` worked.
- **Cause:** The target discarded its partial copy and pointed to the source, which pointed back.
- **Fix:** As for [the cycle](kn35-shards-forward-to-each-other.md).
- **Test:** `rollback_at_every_step_of_two_moves_keeps_the_other_commits`, in `rollbacks::target`.
