# One token's concurrent requests delay another token on the event loops

**Open.** Found by model-run tests of the [fix for large requests](bug-large-requests-block-event-loops.md). `tests/known-issues/json-flood-delays-other-token.py` shows it.

- **Symptom.** Beside 400 connections with invalid commits of 15 kB, another token's median read took about 650 ms, and 2.5 ms beside 4 (development build, 1 loop). None failed.
- **Cause.** The loops run ready tasks in turn, so a token's share of them grows with its concurrent requests.
- **Possible fix.** A run queue per token for the tasks of all protocols.
