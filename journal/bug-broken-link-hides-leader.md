# With one broken link inside a region, a gateway cannot reach that leader's databases

**Open.** Found by model-run tests of the core. `tests/known-issues/broken-link-hides-leader.py` shows it.

- **Symptom.** The gateway answers 503, while its `/readyz` is 200. The other nodes commit.
- **Cause.** A router relays through a member that still names the leader only if that member is in another region.
- **Failed attempt.** A relay through a member of the same region (a52ec89) was reverted (4f9d2dd). Three fault scenarios lose a reply by breaking
  this link, and the relay removed their fault.
