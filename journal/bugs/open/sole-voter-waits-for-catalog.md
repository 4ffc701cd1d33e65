# A restarted sole voter serves nothing during an outage of the catalog

- **Open.** Found by a model-run comparison of the manual with its earlier promises.
  `tests/known-issues/sole-voter-waits-for-catalog.py` shows it.
- **Cause.** It is a cost of [detecting old disks](../../decisions/watermarks.md): only the catalog can tell a sole voter from an image of a machine
  whose shard has since gained voters and commits. `force-recovery` resumes it.
- **No safe fix is known.** In the script, every other node is stopped. The restarted machine and its image from before a growth then have equal disks and receive equal packets, so any rule
  that resumes one resumes the other, whose commits fork the shard. A stored promise never to grow would make the image harmless, but a region of one node could then never gain a second.
