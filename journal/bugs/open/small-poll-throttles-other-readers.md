# A poller with a small limit throttles other pollers of the same backlog

Found by a model-run test. `tests/known-issues/small-poll-throttles-other-readers.mjs` shows it. No fix has been tried.

- **Symptom.** Two pollers at one position of a distant backlog have limits of 1 and 1,000. The second got one event per round trip in 29 of 30 attempts. That lasted with `worker_thread_count = 1`, and ended within 10 polls with the default.
- **Cause, from the code.** `wait_for_backlog_page` joins any fetch that continues its position, whatever its `limit`. Both replies leave together, so the next polls meet again.
