# Transfers did not wait for a cluster that was down at their start

Found by model-run tests of backup and restore. `backup` and `restore` failed at once, whatever `--timeout-s` said.

**Cause.** Each region was tried once.

**Fix.** The [shared connection](follow-pinned-to-region.md) repeats its first search for `--timeout-s`, unless the token or
the configuration is refused.

**Tests.** `backup_waits_for_a_cluster_that_is_down_at_its_start`.

**Costs and limits.** A wrong address prints retries for that long.
