# A leader with a full disk kept its leadership

- **Found by** a model-run test.
- **Symptom.** A foreign file filled the disk of the catalog's leader. Every administrative change failed for as long as it lasted, although the other voters had space.
- **Cause.** Bundles were refused and entries withheld before they reached the write queue, where a stall is detected.
- **Fix.** A replica whose disk has under 128 KiB of credit for entries hands over, reports that it cannot lead, defers its campaigns, and is refused as the target of a transfer.
  Without a successor or [a quorum with space](full-quorum-loses-leader.md) it stays, because an election may need space that no disk has. `/readyz` still passes, so that deletions reach a cluster whose disks are all full.
- **The same kind.** A stamped entry whose space a foreign file had taken blocked all later ones. It now counts as a stall, so the epoch ends and the retry gets `disk_full`.
- **Also.** An idle shard learned only after 2 s that a follower had space again. It now keeps its heartbeats while a member refuses growth.
- **Tests.** The simulator's scenarios in `full_disks.rs`.
