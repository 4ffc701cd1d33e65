# Placement

## Problem

A cluster of 1,000 nodes must grow, repair and balance itself with no master on the commit path. Control traffic per
node may grow with its region, but not with the cluster.

## Election and fence

Only the last option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| A lease in the catalog | Safety would depend on clocks, and every region would renew it across the WAN |
| A fence key in the regional database | It cannot guard the shard records, which are in the catalog |
| The control shard's leader acts, and each write checks and increments a version in the catalog | Chosen. Raft supplies the failure detector, and there is no step that acquires the role |

One version for the whole topology would let a region near the catalog starve a distant one. There is one per region,
plus one for the operator's changes, which every controller checks. The second is why a drained node can be removed
without a race against the controller of another region.

## Liveness

The first version wrote each report with a time to live, so that one read showed the live nodes. It passed every test
on real processes. In 400 simulated runs, one never marked a destroyed node dead: wall clocks had jumped an hour ahead
and back, so commit time stood still and nothing expired. The controller now watches versionstamps change on its own
monotonic clock. A new controller pays two intervals before its first decision.

## Founding at run time

A founder that hears from another before it has seen the shard's record would open as a replica that has lost its data.
Two such founders block the third for ever. So a node with a copy of the catalog opens no replica of a shard that the
copy lacks. A founding also needs every founder, so one that dies blocks it; such a shard is abandoned before any
database is placed on it.

## What grew with the cluster

| Cost | Before | After |
|---|---|---|
| Followers of the catalog's feed | Every node, and a bulk creation crossed the WAN once per node | One relay per region |
| Links of the busiest node, among 252 (measured) | 251: every gateway went straight to the leader of a region-survivable shard | See [the manual](../../docs/operating/placement.md#measurements) |
| Link states polled ten times per second | One for every node | Those in use |

Relaying the feed as an exact copy, with the catalog's own sequence numbers, was rejected: a second relay's failed
check would take a number. Chunks that name their numbers need no exclusion.

## Latency during repair

In the first second of each repair, the p99 beyond the round trip rose from about 25 ms to 101 and 111 ms (two runs,
100 ms round trip). The first guess was the snapshot. The cause was the record that marks the node dead: it shifted every
gateway's ingresses, and requests waited for new handshakes. A new ingress is now avoided until it answers a ping.

With that fixed, snapshots at 32 MiB/s raised the median per-second p99 by 32% (a node) and 15% (a zone), and at 16 MiB/s
by 0% (a node), in one run each on a busy machine. The default is 16. A slow snapshot of a shard with heavy writes would
lose its log and start over for ever, so the throttle ends once an eighth of the log's bound has accumulated.

The first measurement ran on a disk shared with compilers, and its p99 varied from 17 to 137 ms without any repair. It
also copied no snapshot, because a log is truncated only after two flush intervals.

## Balance

Replicas, request rate and size form one weight, and a move must leave its new node below 85% of the old one's load.
With separate rules for count, load and disk, one rule can undo another's move. A balanced region first searched every
candidate for every replica in each round; two lower bounds now skip that search, which cut the planner's unit tests from
15.7 s to 5.3 s.

## Databases among shared shards

The first rule moved databases only off a shard above `hot_requests_per_s`. Disks were never balanced, the shards of added nodes
stayed empty, and a 1-core node saturates below that rate. A leader also knew the sizes only of databases with recent requests; it
now keeps them from the descriptor scan at the start of its epoch.

| Option | Result |
|---|---|
| One weight for rate and size, as for replicas | Rejected by reasoning: a busy, small shard looks equal to an idle, large one, so neither disk nor CPU is balanced |
| One rule per dimension | Rejected by reasoning: one undoes the other's moves |
| Lower the sum of squared load vectors, and halve each pair's difference | Converges, but made 56 moves for 60 databases where 40 suffice: the first target got half and passed some on |
| The same, but stop at the mean | Chosen. At most 42 moves in that case, and at most 750 where 3 added nodes need 600 |

The smoothed rate follows a move with a delay of several intervals. The first rule waited a whole `balance_delay_ms` after each
step for that reason. Now a source is judged by the lower of its smoothed and its latest rate and a target by the higher, so steps
follow each other after two intervals.

Two faults showed only outside the planner's model:

- **Endless retries.** About 2% of the simulator's runs with controllers never settled. It looked like oscillation, but was one
  database whose move log outgrew its bound: each abort was followed at once by the next attempt, 73 times. Attempts now back off.
- **A saturated cluster.** With `balance_delay_ms` at 5 s, 54 nodes at 750,000 transactions/s had a p99 of 0.5 s instead of 105 ms
  (one run each). 994 databases moved, each once and within about 30 s. But replicas moved at the same time for the same imbalance,
  and some moved back. Replica moves now wait for database moves, and a node at 70% CPU receives nothing. That run was not repeated.

## A destroyed region

Only the home region's controller repaired a shard, so after the loss of a region its region-survivable shards, and perhaps the
catalog, stayed at two replicas. Only the last option was built.

| Option | Result |
|---|---|
| The nearest region adopts | Rejected: it may be down too, and every controller would have to watch other regions all the time |
| An operator reassigns the shards | Rejected: the second failure does not wait for an operator |
| The region that holds the leader adopts | Chosen. Raft picks exactly one live region, and that controller learns it from its own nodes' reports, at no cost in a healthy cluster |

An adopter's write checks and increments the home region's version, so the fence needs no new state. It adopts only while the whole
home region is silent, because two controllers with different candidates could otherwise move one replica back and forth.

Retirement does not free the names of lost databases. Their last sequence numbers are unknown, and a node's stale copy of the catalog
is safe only because a name keeps its id.

## The control shard

A control shard without tenants would be repaired in seconds instead of minutes, but would leave one node per region without a tenant
leader. It has 5 voters from 12 nodes on instead, which adds 2 replicas to at least 36, and it is repaired first.

## Deleted data

RocksDB compacts only as writes arrive, so nothing removed the files of a deleted database from an idle node. The store
now compacts the span of deleted ranges once they make up a tenth of a table.
