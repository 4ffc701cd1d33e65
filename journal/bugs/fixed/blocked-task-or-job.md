# A node with one blocked task or job never ended

- **Found by** reading the watchdog, which observed only [the loops of shards](kb30-blocked-shard-loop.md) and one task.
- **Fix.** It also ends the process when one event loop has neither parked nor advanced its counters for 60 s, or when a replica's job has run for 10 minutes.
- **Cost.** A disk that stalls a job for 10 minutes ends the node. A shorter limit would turn a stall of all disks into a restart of all nodes.
- **Limit.** A task that is never woken looks idle, [except that of a shard](unwoken-shard-looks-idle.md). Compactions and the reclamation of the history have no time limit.
- **Tests.** Those of `watchdog.rs`, which count checks instead of waiting.
