# A client of one node's address gets errors during a rolling restart

- **Open.** Found by a model-run comparison of the manual's pages. `tests/known-issues/restart-refuses-direct-client.py` shows it.
- **Cause.** No process listens between the exit and the next start. The SDKs and load balancers use another node.
- **Not tried.** A listening socket that the supervisor holds. It is a new feature, and does not cover a reboot.
