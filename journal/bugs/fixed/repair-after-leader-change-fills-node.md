# After a leader change, a repair sent a replica to a node that could not hold it

- **Found by** a model-run test.
- **Symptom.** The snapshot took the small node below its reserve, and another shard's databases got `disk_full`.
- **Cause.** The planner took a shard's size from its leader's report, and counted 0 until a new leader had reported it.
- **Fix.** The controller remembers each shard's last size. If it has none, a transfer waits for up to four intervals.
- **Cost.** A new controller repairs a shard whose leader sends no report 8 s later, and then without knowing its size.
- **Tests.** `repair_after_a_leader_change_sends_no_replica_to_a_node_that_cannot_hold_it`, `shard_whose_size_is_never_reported_is_repaired`.
