# A string id from a backup of `08ba9a9b` or earlier does not return its outcome after a restore

Found by a model-run comparison of the manual's pages. `tests/known-issues/earlier-backup-lacks-outcomes.py` shows it.

- **Symptom.** The retry gets `request_id_expired`, whose message says whether the bundle committed. It is not executed again. The guarantees promise the original outcome.
- **Cause.** Those releases stored only the status of each id.
- **No fix is possible for such a backup,** because its files lack the outcome. While the source exists, back it up to a new location with the current release.
