# A node without a quorum refused its metrics to a monitor token, so the alerts for a lost quorum could not fire

- **Found by** a model-run comparison of the manual's pages.
- **Symptom.** With two of three nodes stopped, the third answered a monitor token's `/metrics` with 503. `KuroshioShardHasNoLeader` and `KuroshioRestartIsBlocked` then had no series.
- **Cause.** The route needed a token lease, and only a shard with a quorum grants one. `kuroshio dev` hid this, because it serves `/metrics` without a token.
- **Fix.** After 2 s without a lease, `/metrics` has only the gauges of readiness, leadership and awaited nodes, and the refusal of a status names the node's problems. `/readyz` already tells
  anyone those, so a revoked token gains nothing. It is half of the fix for [the retired admin token](isolated-image-serves-status-to-retired-token.md).
- **Cost.** The other series of that node pause until it has a lease.
- **Test.** `node_without_a_quorum_shows_its_health_to_tokens_and_its_status_to_its_key`.
