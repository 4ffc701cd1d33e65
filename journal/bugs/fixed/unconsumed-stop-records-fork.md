# Stop records on former machines let old disks resume, and commits were lost

- **Found by** model-run tests of [an attempt](../../decisions/restart-limits.md) to resume without one voter after a graceful stop.
  No release has it.
- **Symptom.** After a graceful stop, two nodes moved to new machines, committed, and returned to the former ones. A strong read then
  gave 1 instead of 101, and `status` was healthy. One such machine sufficed after a truthful `--confirm-current-disks`.
- **Cause.** The former machines, memory included, were exactly as they are when the third node is simply lost. So no local evidence
  separates the two cases.
- **Fix.** The attempt is reverted. An age limit only narrows the case. It would be safe as a lease, for which every start without a
  record waits, but that delays each start after a crash or reboot by as long as the record is of use.
- **Tests.** The shard waits, and
  `graceful_stops.rs` does so for old disks.
