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
An unknown field stayed final at first. It is [now `unknown` too](../bugs/fixed/malformed-read-gives-false-not-committed.md).

## Tests

| Option | Result |
|---|---|
| A Cargo feature with a further operation, message and format | Rejected. It puts test code in 7 crates, and still needs a second build |
| The same as `scripts/next-version.patch` | Chosen. Its build from nothing took 45 CPU minutes, so CI only verifies that it applies. The test passed with it in 34 s |
| `testing.emulate_next_version`, which changes only the number | Chosen for CI: the same test in 28 s, without a second build |

500 upgrade seeds of the simulator passed. The simulator does not model the handshake, so only the test on real processes covers the empty disk.
`scripts/check-upgrade.py` from `08ba9a9b` found 63,903 events and 400 outcomes equal after 37 killed starts.

## Latency

`scripts/measure-faults.py PROGRAM --faults rolling-upgrade --nodes-per-region 4 --rate 15000 --fault-s 45 --recovery-s 5` restarts 12 pinned nodes with
`emulate_next_version`. Builds shared the 32-core host, and the steal time was 73, 55, 20 and 26 s. The figures are the per-second p99 above the RTT, in ms.
No run had an error or a wrong answer. The second run only restarted the nodes, because the script failed to set the switch.

| Build | Median | Worst | Seconds above +25% | Afterwards: median; worst |
|---|---|---|---|---|
| Before | 44 | 586 | 17 of 34 | 35; 94 |
| Before | 58 | 440 | 24 of 33 | 34; 69 |
| With hedging and the announcement | 36 | 87 | 12 of 35 | 33; 41 |
| With hedging and the announcement | 36 | 77 | 15 of 33 | 31; 38 |

The worst seconds came from requests that were in flight to an ingress when it ended. A stopping node now announces that to other regions, and relays for one more RTT and 150 ms.
By itself, that lowers the p99 of such a second in the simulator from 482 ms to at most 255, at an RTT of 235 ms.

**The worst seconds still miss the target of +25%.** Their cause is not isolated. The 44 to 50 leadership changes of a run are the likely one, and the host's noise alone gave seconds of 76.
