# A backup omitted the purges of its feed

- **Symptom.** `kuroshio verify` reported `WrongRestore`: a database that was restored to a point between a purge and the removal of its rows had those rows. No release had the bug.
- **Cause.** Shared feed events carry purges for read replicas, and hide them from subscribers. The gateway wrapped the pages of a backup in the same type, which removed them.
- **Fix.** A page that the shard has selected for one client keeps all its changes.
- **Test.** `purge_of_300_000_keys_spares_later_writes_through_a_failover_a_move_and_restores`, which now restores to the purge's own sequence number.
