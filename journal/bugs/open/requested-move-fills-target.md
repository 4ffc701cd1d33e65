# `db move` of a database that cannot fit makes the target's tenants refuse writes for a minute

Found by a model-run test. `tests/known-issues/requested-move-fills-target.py` shows it. No fix has been tried.

**Severity:** other promise. A sibling of KN-30 (`disks/move-fills-disk-to-reserve`) that needs neither load nor the controller.

**Promise:** docs/operating/moves.md, "The target is a random shard of the region that has a quorum and disk space". C36, other databases are not refused.

**Trigger:** plain use. An idle database with 170 MiB of rows and as much feed is moved to a region whose nodes have 335 MiB above their reserve. By the manual, an `admin` token of that one database may request it.

**Expected and actual:** the move should be refused, or aborted before the reserve. It fills the target's nodes to the reserve and stays there until the stall timeout, so another tenant gets `disk_full` for about 60 s.
The manual's advice for an aborted move is to request it again.

**Repeats:** 2 of 2, with 64 and 66 refusals at one commit per second; the control passes 2 of 2.

**Cause** (read): `Catalog::choose_target_shard` (kuroshio-catalog/src/moves.rs) asks only whether a target is full now, and not for the database's size, as the controller's `has_space_for_database` does.
`admit_move_step` gives chunks the priority `Growth`, the same as the tenants' commits, and `MoveDriver::should_abort` treats `DiskFull` as any stall.

**Fix:** compare the stored bytes with the target's spare space when the move is requested. Refuse chunks at a margin above the reserve, and abort an unsealed move at that refusal.
