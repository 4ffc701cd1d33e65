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
| Links of the busiest node, among 252 (measured) | 251: every gateway went straight to the leader of a region-survivable shard | See [the manual](#rules-and-measurements-at-230ec7ec) |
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

## Rules and measurements at `230ec7ec`

### Failure domains

After the loss of any one domain, a majority of each shard's voters must remain. That takes at least 3 domains.

| Shard | Domain |
|---|---|
| `survive = "zone"` | A zone of its home region |
| `survive = "region"` | A region |
| The catalog | A region if 3 regions have nodes, and otherwise a zone. With 2 regions, a notice says that the loss of one can stop it |

Each leader applies the rule to its current voters. A violation is a problem in `kuroshio status` and on the status page, and
raises an [alert](../../docs/operating/runbook.md#too-few-failure-domains). A notice appears in `init` and the status, and leaves the cluster healthy.

| Case | Result |
|---|---|
| A plan has a region with several nodes in 1 or 2 zones | `init` refuses it |
| The same with `allow_fewer_zones = true` under `[config]`, or in each `node.toml` | A notice. `kuroshio dev` sets it below 3 nodes per region |
| A region was founded with one node, and still has one | A notice. If that is the cluster's only node, `add-node` and `add-region` are refused |
| A zone's name has no letter or digit, or differs from another of its region only in case, spaces or punctuation | `init` and `add-node` refuse it. Such spellings in an existing cluster count as one zone |
| An added region has several nodes, in 1 or 2 zones | It accepts databases. The cluster is unhealthy until it has 3, unless `allow_fewer_zones` is set |
| A drain would reduce a region from 3 zones to 2 | Refused |
| A zone has no running node with free disk space | Drains wait for it. So do new shards, unless all of its nodes are dead |
| A zone or region is down for `repair_delay_ms` | Its replicas are replaced in the others. If only 2 remain, the cluster is unhealthy until it returns and the replicas have moved back |
| Fewer than 3 regions have nodes | A creation with `survive = "region"`, or a move to that mode, gets 400. The cluster is unhealthy while such a database exists |

### What the controller does

In order of priority:

| Condition | After | Action |
|---|---|---|
| A node sends no report and its shard's leader does not hear it, or its log has stalled | `repair_delay_ms` | Replaces its replicas: those of the control shard and the catalog first, then those of the least healthy shards. Gateways stop using it as an ingress |
| A node sends no report, but still reaches other regions | `repair_delay_ms` | Moves its leaderships there, and replaces its replicas |
| No node can replace a failed replica, and a draining node is still a voter | At once | Keeps the draining node instead, until another node can replace it |
| A node drains, or a shard has too few members | At once | Replaces or adds a replica |
| A member that is not yet a voter has no spare disk space, or its leader does not reach it | `repair_delay_ms` | Replaces it, if possible by the voter that it was to replace |
| The region has fewer than `shards_per_node` shared shards per live node | At once | Founds shards |
| Its shared region-survivable shards average a quarter of a hot database's cost or of `large_database_mib` | `balance_delay_ms` | Founds another, up to one per node |
| A replica shares a zone or region with another, or is in a farther region than necessary | `leader_delay_ms` | Moves it |
| A database is [hot](../../docs/operating/placement.md#hot-databases) | Seconds | Frees its leader's node, and gives it the largest nodes |
| A database on a shard with others has `large_database_mib` | At once | Moves it to a dedicated shard |
| A dedicated shard's database is below a quarter of the hot cost and half of that size | 10 × `balance_delay_ms` | Moves it back. The shard stays vacant for the next one |
| Two shared shards differ in cost or in stored bytes by a third of the mean | `balance_delay_ms` | Moves up to 64 of the busiest and largest databases, and repeats that without a further delay |
| Moving a replica or a leadership leaves the new node below 85% of the old one's load per core | `balance_delay_ms` | Moves it |
| A node's free disk space is within `disk_reserve_mib` of its [reserve](../../docs/operating/runbook.md#full-disk) | `balance_delay_ms` | Moves one of its replicas, which may be that of another region's shard, if necessary to a farther region |
| A shard's preferred leader, which is in the home region, is healthy and does not lead | `leader_delay_ms` | Transfers the leadership |

- A condition must hold in every round of its delay.
- A shard has 3 members. The control shard of a region with 12 or more nodes has 5, unless that would put 3 in one zone
  of a region with 3 zones.
- A shard's load on a node is 1, plus 2 per hot cost, plus (for a replica) 1 per `large_database_mib`. The failure
  domain always decides before the load.
- Repairs and drains start together, each on the eligible node that receives the fewest. A node receives, and leads, at most 3 at a time.
  A transfer for spread or balance waits until neither its leader nor its receiver has another.
- A node receives a replica only if it has space for it and for the growth of its reserve: as much again, which for a repair or drain is at most 4 GiB.
  The controller's move of a database needs three times its stored bytes on every member of the target. Unfinished transfers and moves count.
  A node that has lost a replica because it was full or unreachable is the last choice, and gets none for balance, for 10 × `balance_delay_ms`.
  That time doubles up to 5 times.
- Stored bytes are a database's size and its feed. A difference between shards below 1/24 of the hot cost and of
  `large_database_mib` (171 MiB) moves nothing. A database moves only if that lowers the sum of the shards' squared loads by a
  margin, so a steady load reaches a fixed point.
- A hot leader, or a node that uses 70% of its cores, gets no replica, leadership or (as a leader) database for balance. A database's move
  restarts the delays for moving replicas and leaderships off its shards' nodes.
- Each [move](../../docs/operating/moves.md) takes one sequence number of its database. An aborted one is repeated after `balance_delay_ms`, which
  doubles up to 5 times.

| `[placement]` in `node.toml` | Default | Meaning |
|---|---|---|
| `interval_ms` | 2,000 | Between reports, and between rounds. A node is silent after 3 intervals |
| `repair_delay_ms` | 30,000 | Raise it above the longest planned restart, so that a restart copies nothing |
| `leader_delay_ms` | 10,000 | |
| `balance_delay_ms` | 60,000 | |
| `hot_cpu_percent` | 10 | The share of a core at which a database is hot |
| `hot_requests_per_s` | 20,000 | The rate at which it is hot whatever its CPU time |
| `large_database_mib` | 4,096 | |
| `snapshot_mib_per_s` | None | An upper limit of what one replica's catch-up takes of the [bulk rate](../../docs/internals/replication.md#the-bulk-rate) |

### How it works

| State | Where | Changes |
|---|---|---|
| Regions, nodes, shard members | The [catalog](../../docs/internals/control-plane.md) | Only when something moves |
| Health and load | A system database on the region's shard 1, the control shard | Every interval |
| Each node's copy of the catalog | Its disk, from a [tree of peers](../../docs/internals/control-plane.md#a-nodes-copy) | Two nodes per region reach the catalog's leader |

- **Election.** The leader of the control shard is the controller.
- **Fence.** Each of its writes checks the version of the membership, and checks and increments that of each region whose
  records it changes. A write commits only if it was planned from current records, so a stale or second controller is harmless
  and no lease is needed.
- **Crashes.** The catalog records each target before a shard hears of it. The shard's leader then adds a learner
  and [exchanges it for the old voter](../../docs/internals/replication.md#membership) by itself. A new controller continues from the records.
- **Founding.** A new shard's founders are bound to the disk ids that they last reported, so an empty disk never
  founds it. It gets databases only once every voter has caught up with its leader. A founding that takes 30 s (or `repair_delay_ms`, if
  longer) is abandoned, and another shard is founded. While all founders run, that time doubles with each founding that the same nodes have failed.
  If the founder of an added region's control shard fails during the founding, drain and
  remove it, and another node takes over.
- **Discovery.** The controller sends the addresses of running nodes to each node of its region that does not report. So a node with
  an old or empty disk finds the cluster even if every node that it knows has left.
- **Other regions.** A controller reads their reports only while one of its region-survivable shards needs a node, or one of
  its nodes leads another region's shard or holds one on a full disk.
- **Adoption.** While no node of a region has reported for `repair_delay_ms`, each of its region-survivable shards is repaired by
  the controller of the region that holds the shard's leader. When the home region returns, its controller takes the shard back.

| Down | Effect |
|---|---|
| The controller's node | Another member of the control shard takes over, and the delays start again |
| The control shard is too slow to read or to commit reports | The controller skips the round. After three in a row, the delays start again |
| The quorum of the control shard | Nothing is repaired or balanced in that region, and `kuroshio status` says so. The other shards keep committing |
| The quorum of the catalog | Nothing new is repaired or balanced. Existing databases keep committing, also across restarts |
| A region | Region-survivable databases keep committing. After `repair_delay_ms`, they and the catalog get a third replica in the next nearest region, or a second one in a remaining region |

### Measurements

All processes ran on one 32-core AMD EPYC virtual machine that other jobs kept saturated, which inflates CPU time and
latency. Each row is one run. [Repairs](../measurements/earlier-scale.md#repair) were measured on separate machines.

### Idle cost per node

`scripts/measure-idle-cluster.py target/release/kuroshio N` with 9 regions. Each cell is the median, then the maximum. The
busiest nodes are those of the control shards.

| Nodes | Connections | Control messages/s | Raft messages/s | CPU, % of a core |
|---|---|---|---|---|
| 27 | 26, 26 | 1.3, 5.7 | 6.5, 14 | 0.7, 1.0 |
| 90 | 46, 51 | 1.4, 20 | 2.4, 16 | 0.7, 1.1 |
| 252 | 49, 74 | 1.5, 44 | 2.5, 27 | 0.8, 1.4 |

A node has 3 links to each other region and about as many from it, whose keep-alives are most of the CPU time. Idle shards are
[quiescent](elections.md#rules-and-parameters-at-230ec7ec). A region's nodes report at the same wall-clock time, so their reports share fsyncs.

### Adding nodes under load

One region of 6 nodes with default settings held 1,214 databases of 1.6 to 390 MiB, 3.7 GiB in all, at 18,000 transactions/s.

| Event | Result |
|---|---|
| After loading, the shards held 501 to 894 MiB | 4 moves, to 501 to 705 MiB |
| 3 nodes were added | The first move began after `balance_delay_ms`. 120 s after the addition, 331 moves later, each new node led 91 to 125 databases (569 to 698 MiB), and each old one 129 to 183 (238 to 407 MiB) |

### 1,000 nodes in the simulator

`cargo test --profile simulation -p kuroshio-sim --test placement -- --ignored` founds 999 nodes, creates 60,000 databases
and destroys a zone of 37 nodes. With a `repair_delay_ms` of 10 s, every shard has 3 replicas again 28 virtual seconds later.
The run takes 7 minutes and 27 GB.
