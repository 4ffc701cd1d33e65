# The catalog's tree of peers

## Problem

972 one-core VMs never became ready. Every node seeded the catalog, read it from the one leader, sent its lookup misses there, and
fell back to it whenever the regional relay had a gap or was silent. The simulator passed 999 nodes because work is free there.

`scripts/measure-catalog-scale.py` reproduces this with the catalog and control replicas limited to 15% of a core. With 288
processes on one busy machine, the creation of databases failed with 503. With 972 on 9 VMs, none was ready after 100 s.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Put snapshots into the relay database too | The control shard's leader then sends 108 copies, and a region without its quorum still falls back to the catalog |
| Gossip | Needs no ranks, but a lookup miss needs a path to the leader, and each node would open connections to its whole region |
| A tree that each node derives from its topology | Chosen. It replaces the relay database, needs no quorum, and carries lookups upward |

- **Two roots.** A removed node does not know of its removal, and an empty disk knows only the founding nodes. So a copy is taken only
  if a second peer with a copy answers and no answer names the source as removed. Two removed nodes that run while no other peer
  answers can still vouch for each other, and a node with a stolen key can then forge the copy. After a theft, rotate the authority.
- **Empty pages are the heartbeat.** A parent that is alive may be cut off, for example by its removal. It therefore answers a poll
  only when its own source has answered.
- **Pages are ranges of keys.** Byte offsets into one export could resume only at the same peer.

## What the tree alone did not fix

In the simulator, the catalog received 12 requests during a founding, with 12 and with 108 nodes per region. On real processes:

| State | Result at 972 nodes | Cause |
|---|---|---|
| The tree | None ready after 70 s | 573 nodes were connecting to the leader |
| Detours through 3 neighbors instead of all, and rarer random checks of the catalog | None after 45 s; 584 connecting | A wrong guess at the main cause. Probes timed out during each node's first 48 handshakes, so about 90% of the nodes became roots. Over 70% of the leader's time was P-384 arithmetic: the keys were documented as P-256, but used the library's default |
| P-256, and 250 ms per rank of continuous isolation before a node becomes a root | Ready in 25 s. The bulk creation failed twice | A window of 4 MiB congested the link to the slow leader |
| Windows from 128 KiB that follow their duration | Created in 105 s | Reconciliation also took the slow call's records for abandoned |
| No reconciliation while the number of pending records changes quickly | See [the figures](../measurements/earlier-scale.md#start-and-bulk-creation) | |

Each row is one run. Before the node core, the scheduler and the tick, the founding took 10.3 s, or 29.4 s with the P-384 keys of an
older cluster. After them it took 21.4 s, for an unknown reason. In that run the budget of read results refused 63 of the roots' requests
during the bulk creation; they were repeated.

## Other places where many nodes call one

| Place | Decision |
|---|---|
| Finishing a pending change after a lookup | Goes up the tree, and equal requests are joined |
| Reconciliation | Already 3 nodes per interval. The others no longer copy the pending set |
| Reports, confirmations, the clock correction and the leader queries for them | Left: each stays within one region, at about 57 commits/s on a control shard |
| The status page's survey | Left: one node asks all, only while someone looks. At 972 nodes the first survey missed 9 while it opened its links, and the second none |
| `kuroshio dev` | Left: it polls one node at a time |
