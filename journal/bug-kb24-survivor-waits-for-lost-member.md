# A survivor with every commit waits forever, and the override has no effect

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/kb24-survivor-waits-for-lost-member.py` shows it.

- **Class:** hang, with permanently unreadable data. Two of three disks are lost within about 1.3 s, which is outside the fault model (W4).
- **Trigger:** C loses its disk. The leader A loses its own after B has received C's removal, and before B knows it to be committed. B never restarts.
- **Expected:** a strong read returns 20, at the latest after the override.
- **Actual:** none. With A and C running on new disks, `force-recovery` refuses them as `--absent`. With both stopped it exits with 0 and prints "no longer waits",
  but the replica, whose voters are A and B, still lists both in `waiting_for` 10 s later.
- **Cause:** `holds_every_commit` (crates/kuroshio-replica/src/replica/recovery/survivor.rs) needs an answer with C's former id, and ignores `waived_nodes`.
- **Repeats:** 3 of 3. The control (A loses its disk 3 s later) resumes unaided. The order in which C is ready again before A's loss was not reproduced.
- **Elsewhere:** B's shards that had not yet received the removal stay candidates of three voters (KB-25).
- **Fix:** no automatic one in general, because A and C may have committed without B. An operator's is possible: let `holds_every_commit` skip waived nodes, and
  add an override that accepts data loss and continues from one replica of three.
