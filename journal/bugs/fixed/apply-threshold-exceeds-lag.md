# A follower never caught up when its apply threshold exceeded its permitted lag

- **Found by** simulator seed 9011903 at `24c2366`. A node's own configuration cannot have these limits.
- **Cause.** Above `max_apply_lag_bytes` the follower acknowledged nothing, so its backlog reached no threshold, and it advanced once
  per apply interval.
- **Fix.** The threshold is at most that lag.
- **Test.** `follower_applies_before_its_lag_withholds_acknowledgments`.
