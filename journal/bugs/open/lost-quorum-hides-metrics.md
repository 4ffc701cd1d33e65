# A node without a quorum refuses its metrics to a monitor token, so the alerts for a lost quorum cannot fire

Found by a model-run comparison of the manual's pages. `tests/known-issues/lost-quorum-hides-metrics.py` shows it.

- **Symptom.** With two of three nodes stopped, the third answers a monitor token's `/metrics` with 503. `KuroshioShardHasNoLeader` and `KuroshioRestartIsBlocked` then have no series.
  Only `KuroshioNodeIsDown` fires, after 2 minutes, and it names another section of the runbook. The status page uses the same token.
- **Cause.** `run_admin_request` requires a token lease for every token except the admin token, and only a shard with a quorum grants one. `kuroshio dev` hides this, because it serves `/metrics` without a token.
- **Fix, not built.** Without a lease, answer every caller of `/metrics` with only the gauges of readiness, leadership and awaited nodes. `/readyz` already tells anyone which shards have no leader,
  so a revoked token gains nothing. It is half of the fix for [the retired admin token](isolated-image-serves-status-to-retired-token.md).
