# A resumed import did not fence the earlier run

Found by model-run tests of backup and restore. A paused import woke during the last comparison of its successor, which then
reported a verified copy that mixed two snapshots.

**Cause.** The load id was a hash of the source, so both runs could write.

**Fix.** The low 32 bits of the id are random in each run. A resuming run swaps the id with `next_load_id`, which the shard orders
with the bundles. Counting foreign commits instead would leave a gap between the count and the end of the load.

**Tests.** `resumed_import_fences_the_earlier_run`.

**Costs and limits.** One catalog update per resumption.
