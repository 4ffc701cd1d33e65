# A removed replica hid another problem of its node from `/readyz`

- **Found by:** a model-run test of [the wait of a removed replica](retired-replica-reports-an-override.md), of which it is a regression.
- **Symptom:** A node had been replaced in a shard that spans regions, and could not reach its leader. After SIGTERM, its `/readyz` stayed 200.
- **Cause:** A node serves if it has as many problems as replicas that wait for other regions. The removed replica counted among those, but no longer had a problem.
- **Fix:** Only a replica with a problem counts.
- **Test:** `removed_replica_excuses_no_other_problem`, a unit test of that condition.
