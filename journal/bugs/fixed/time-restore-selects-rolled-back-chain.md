# After a loss of commits, `restore --time` returned the rolled-back state

Found by model-run tests of backup and restore. The backup had 20 commits up to T. After a loss and a new scan, the restore of T had 10.

**Cause.** The latest chain whose first point preceded T was selected. A chain that is scanned after a loss starts at the last surviving commit, which precedes the lost ones. `restore NAME` and `--all` also had separate rules.

**Fix.** One module, `selection.rs`, serves both commands. A chain that does not continue an earlier one of its name, by time or by sequence number, is valid only from its first time bound. A `--sequence` that two histories have
is refused. `restore NAME` no longer returns a deleted predecessor while the name's new database is unscanned, and warns of lag and of a loss.

**Rejected by reasoning.** Preferring the earliest chain still answers wrongly between its end and the loss. Limiting every repeated scan to its own start would refuse valid times after a trimmed feed.

**Limits.** A backup that begins after a loss knows only the surviving history.

**Tests.** `both_commands_restore_the_state_of_the_source_or_fail` generates creations, commits, deletions, trims, losses and unfinished scans, and compares every time, sequence number and end with a model. It failed for each of six rules of the selection when that rule was removed.
