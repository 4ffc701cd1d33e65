# A replaced machine confirms a revocation through a stale DNS record

**Open.** No fix was attempted.

- **Found by:** a model-run test on real processes, repeatedly and with a passing control.
- **Symptom:** If a stale DNS record resolves to a replaced machine that runs again, a revocation answers 200 although the cut-off successor still accepts the token.
- **Cause, by reading:** `probe_process_id` and the connector trust the first address that answers.
- **Test:** none in this repository.
