# Until `cluster finalize`, one of two voters that crashes waits for a learner beyond a cut link

The remainder of [a fixed bug](restart-beside-cut-link-stops-shard.md). `recovery_needs_no_link_to_a_learner_before_version_8` in the simulator's `cut_links.rs` shows it.

- **Trigger:** The voters are A and C, the link between A and B is cut, and C leads. While B catches up as a learner, A crashes and restarts.
- **Effect:** The shard has no leader until the link returns.
- **Cause:** The recovery of one of two voters needs every learner's answer, because only the learner may know of its promotion. The relay that carries it is a message of version 8.
- **Not fixed.** These options were only reasoned about:

| Option | Why not |
|---|---|
| Relay below version 8 | Nodes of `3fea47d4` cannot decode the message, and may still run or return |
| Do not wait for the learner | If both voters start on old disks, the commits since its promotion are lost |
| The leader removes the learner | That entry needs the acknowledgment of the voter that waits |

**Ended with protocol 7.** No node runs it or joins such a cluster any longer, so the expected failure was deleted.
