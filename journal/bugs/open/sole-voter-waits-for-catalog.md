# A restarted sole voter serves nothing during an outage of the catalog

- **Open.** Found by a model-run comparison of the manual with its earlier promises.
  `tests/known-issues/sole-voter-waits-for-catalog.py` shows it.
- **Cause.** It is a cost of [detecting old disks](../../decisions/watermarks.md): only the catalog can tell a sole voter from an image of a machine
  whose shard has since gained voters and commits. `force-recovery` resumes it.
- **No safe fix is known.** In the script, every other node is stopped. The restarted machine and its image from before a growth then have equal disks and receive equal packets, so any rule
  that resumes one resumes the other, whose commits fork the shard. A stored promise never to grow would make the image harmless, but a region of one node could then never gain a second.

## Review

A second model-run reading checked this against `recovery/rollback.rs`. **The argument holds.** A sole voter waits for the catalog only if it knows no other target node, and after a growth
to three voters its image is a damaged minority, which the fault model covers. Three options that the argument omits fail too:

| Option | Why not |
|---|---|
| A promise not to grow before a time | Durability would depend on a clock, and a growth would wait as long as the longest outage to be survived |
| A record in memory that outlasts the process, as in `/dev/shm` | A former machine keeps it after the node has moved and grown. That [lost commits](../fixed/unconsumed-stop-records-fork.md) before |
| Never grow a shard, and move its databases to new ones | The image then commits as [a move's source](both-sides-of-lost-move-commit.md) |

The bug needs a sole voter. In a region of three nodes without the catalog, a scoped token committed 0.3 s after the restart of one node, and 3.4 s after that of all three.
