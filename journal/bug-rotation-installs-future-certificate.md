# Nodes reload a client certificate that is not valid yet, so a rotation fails every new client connection

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/rotation-installs-future-certificate.py` shows it.

- **Class:** outage of the whole cluster for new connections; the trigger is rare.
- **Trigger:** `cluster rotate certificates` on a workstation whose clock is over 1 day ahead (2 days here), then the runbook's `distribute`.
- **Expected:** each node keeps its valid certificate, and reports the failed reload.
- **Actual:** the node logs "reloaded the certificates", and clients of all three get "certificate is not yet valid".
- **Cause:** `load_client_key` (crates/kuroshio-node/src/credentials.rs) checks only that the key matches. Nothing reads `not_before`. By
  reading, an expired certificate in `[client_tls]` also replaces a valid one.
- **Repeats:** 3 of 3. The control (correct clock) passes, 2 of 2.
- **Fix:** on a reload, refuse a chain that is not valid at the node's time.
