# Rolling upgrades

**Problem.** Nodes of different protocol versions did not connect, so every upgrade stopped the cluster, and none could be undone.

## Decision

A program supports its protocol version and the previous one, and uses only what the catalog's *cluster version* permits.
`finalize` writes three revisions of one record, and collects a report from every node after each (`crates/kuroshio-catalog/src/finalization.rs`).

| Option | Result |
|---|---|
| Each link negotiates what it may carry | Rejected. An entry reaches followers, and later replicas, that its leader has never met |
| Nodes report their version at the start, and `finalize` reads the reports | Rejected. A node can be downgraded after its report. This is the planted bug `activation-without-confirmation`, which 19 of 29 upgrade seeds catch |
| One round, in which each node marks its data directory and then reports | Rejected. A `finalize` that a dead node blocks would forbid the downgrade of all others for 7 s, and of a crashed one until its next start |
| A survey, then that round, then an activation under the membership's fence | Chosen. A joining node fails the fence, and a failed second round is withdrawn |
| The stored copy of the catalog serves as the mark | Rejected. An earlier program discards a copy that it cannot decode |

A revision is a Unix time, because a counter would repeat after the catalog has resumed from old disks, and an old report would then count.
An empty disk has no mark, so nodes also stop offering the earlier version in their handshakes.

An unknown `op` was a final `not_committed`, which a gateway of the next version could contradict by committing the same id. It is now `unknown`.
An unknown field stays final, as it was documented, so a later release adds an `op` and not a field.

## Tests

| Option | Result |
|---|---|
| A Cargo feature with a further operation, message and format | Rejected. It puts test code in 7 crates, and still needs a second build |
| The same as `scripts/next-version.patch` | Chosen. Its build from nothing took 45 CPU minutes, so CI only verifies that it applies. The test passed with it in 34 s |
| `testing.emulate_next_version`, which changes only the number | Chosen for CI: the same test in 28 s, without a second build |

500 upgrade seeds of the simulator passed. The simulator does not model the handshake, so only the test on real processes covers the empty disk.
