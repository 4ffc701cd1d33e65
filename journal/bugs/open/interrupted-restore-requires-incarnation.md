# After an interrupted restore, a plain HTTP retry of a string id gets `incarnation_required`

Found by [model-run fault tests](../../measurements/backup-and-hedging-fault-runs.md).

- **Effect.** The commit has no effect, and the client does not learn its recorded outcome until it adds the `incarnation` that the error names. After an uninterrupted restore under a new name, it needs none.
- **Cause.** The next run deletes the incomplete database and creates the name again, which raises the incarnation.
- **Not fixed.** Keeping the incarnation needs a deletion that does not raise it, or a restore that empties the incomplete database. The first weakens the protection against delayed requests. Neither was built.
- **Test.** `tests/known-issues/interrupted-restore-requires-incarnation.py` is expected to fail.
