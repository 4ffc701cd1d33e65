# A very slow leader executes requests whose callers have timed out

- **Open.** Found by simulator seeds 43361 and 87953, which `tests/known-issues/slow-leader-serves-expired-requests.py` replays.
- **Symptom.** With batches of one to three bundles, about 1,000 closing cancellations did not finish in 120 s. About 3 per second were
  answered, many with outcomes that had been recorded 30 s earlier.
- **Probable cause.** The gateways' queues send a request shortly before its deadline, so its reply is late, and its retry queues
  again. No fix was tried.
