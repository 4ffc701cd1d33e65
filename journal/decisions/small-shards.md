# Small shards, and placement by disk space

All figures are from model-run tests. The machine was shared with builds and other tests.

## Problem

On 54 machines of one core and 25.6 GB, with disks 43% full, a lost node was never repaired, and `status` did not say why. Writes were refused meanwhile, because the fullest node
stored 16.5 GB and the emptiest 8.4. Balance moved 509 databases, and the fullest node only grew. The causes, read from the code:

- A receiver needed twice the shard's size above the reserve, and a second copy of the reserve's fixed part. The reserve grew with the data to about 6 GB.
- A shard was a third of a node, because a region had one per node.
- Balance counted replicas and CPU time, and knew a disk only as full or not.

## Decision

| Part | Rule | Instead of |
|---|---|---|
| Reserve | A tenth of the disk, compactions included. Each writer already reserves its own space, so the reserve need not hold all at once. The log takes at most a sixteenth | A tenth plus every compaction's worst case |
| Size | Bytes on disk. The leader scales each database by its shard's ratio of files to rows, and subtracts the share of databases that have left until the files shrink | Rows and feeds, or files with their garbage |
| Projection | Five more minutes of each database's smoothed growth, at most twice its size, and in all at most to 85% of the usable space | None |
| Fit | The size and an eighth, less what has arrived | Twice the size |
| Shard limit | An eighth of the smallest member's disk. At 90% of it a shard gives databases away down to 60%, to shards below 75%. What has no room gets new shards | One shard per node |
| Node balance | Above the mean by 4 points, a node gives a replica away. A growing shard gives databases away instead | Only at a full disk |
| New databases | The controller lists the fuller half of the shards in the catalog, and creations skip them | Round robin |
| Repair rate | At least 32 MiB/s per node while a shard has fewer than three voters | 4 MiB/s |

### The load of a large region

The planner's model has 115 nodes of 25 GB and 40,000 empty databases with Zipf(1) sizes, of which the largest are divided at half the limit. It fills them to 70% in 19 minutes,
and a copy gets 10 MB/s. The model has no garbage. Each row adds to the previous one, in one deterministic run.

| Variant | Fullest node above the mean: during; after | Replicas copied | Data moved |
|---|---|---|---|
| Replicas move whenever a node is too full | 36; 5 | 391 | 66% |
| Growing shards stay, and a departing replica counts until it has left | At least 8 (stopped at 70% of the load) | 28 by then | |
| A growing shard on a full node gives databases away | 8.7 to 10.3; 3.5 | 21 | 80% |
| A shard on a node 8 points above the mean is no target, so a new one is founded | 7.9; 3.5 | 25 | 76% |
| The projection is bounded by the disks (chosen) | 7.0; 3.6 | 25 | 75% |

**The first guess was wrong: moving replicas makes a load less even.** A shard gives no database away during its copy, keeps growing on both nodes, and its old node looked empty enough for
a new shard. The chosen variant ends with 327 shards of at most 2.3 GB, so a node has 8.5 replicas. It moves three quarters of the data once, which is the price of starting with one shard per node.
A load that is known in advance is cheaper with `shards_per_node = 3`.

The model also showed that every round searched the candidates of every replica, because a zone-survivable shard never had the ideal cost. That was 45% of a round. A busy controller now pauses for 20 times its planning, up to one interval.

### Real disks

Processes on one host, each with a `tmpfs`, on 3 cores in all. Incompressible values of 100 kB fill 60% of the disks, and logs and garbage about 10 to 15% more. `repair_delay_ms` and `balance_delay_ms` are 5 s.
The fullest node is then killed. Each row is one run.

| Program, nodes, load | Writes | Disks after the load | Three replicas again | Highest excess during the load |
|---|---|---|---|---|
| `a86b05b0`, 18 of 900 MiB, unthrottled | `disk_full` at 30% | 32 to 59% | 39 of 240 databases lack one after 122 s | |
| New, the same in 100 s | All, also after the repair | 65 to 86%, mean 75; rows 54 to 67% | After 21 s, on five receivers | 30 points |
| New without the two fixes below, 9 of 1,900 MiB in 200 s | All | 68 to 87%, mean 75; rows 52 to 70% | After 23 s | 29 |
| New, the same | All | 67 to 77%, mean 70; rows 56 to 63% | After 21 s | 35 |

**The target of 10 points is missed during these loads,** and by one point after the load on the smallest disks. One sampled peak was a blob collection, which had copied 470 MB. That size does not shrink with the disk.

Two things that the model lacks showed here. A node that had given data away looked empty while its blob files still held it, and received more: garbage above the mean now counts against a receiver.
And the first horizon was five balance delays, which a test with a short delay turned into no projection at all.

### What more shards cost

12 one-core nodes with an 8 ms fsync on 11 cores, `uniform.toml` with 1,080 databases and local clients. The controller founded the further shards. Three alternating pairs; packets include the clients'.

| Shards per node | Idle, ms of CPU per s | 250/s per node: packets; µs per transaction | 1,000/s per node |
|---|---|---|---|
| 1 | 7.0, 8.4, 7.8 | 8.0, 8.2, 7.6; 648, 729, 719 | 3.2, 3.2, 3.1; 211, 234, 261 |
| 3 | 7.7, 8.9, 8.6 | 9.2, 8.2, 8.1; 733, 784, 749 | 4.8, 4.8, 4.4; 287, 292, 288 |

At the job's rate an append has its own packet either way, and the cost is 4 to 13% of CPU time. At four times that rate it is 10 to 36%. So only data founds shards.
Among equally full nodes, a new member is one that already shares exactly one shard with the leader: 676 links between a leader and a follower lay on 434 pairs of 60 nodes. More sharing would leave a repair fewer sources. That preference was not measured by itself.

## Removing a shard

An empty shard still forwards, grants token leases, and may get a creation from a gateway with an old copy of the catalog.

| Option | Result |
|---|---|
| Record the removal once the catalog shows no database | Unsafe. A delayed creation is acknowledged and then deleted. Members that are cut off from the catalog keep granting leases, which a revocation no longer fences |
| Each write of a database's record checks that its shard is open | Stops the creations, but not the leases |
| Seal the shard with the highest floor of token fences | Nodes that take a lease from it would adopt that floor |
| Seal it in its membership, then read the catalog (chosen) | The seal is a bit of the members' revision, so it is replicated and in snapshots without a new format. The catalog names a shard before anything reaches it |

A removed shard counts as lost for moves and for the reconciliation of copies, which already handle a shard that never answers. The simulator's growth run fills nine nodes, destroys one, and empties them under
faults, with clients on old routes. It catches three planted bugs: ignored tombstones, an ignored seal, and a missing founding.

## Returning nodes, silent zones and absent founders

- **Readmission.** A returned node used to delete its copy at once, because the shard no longer targeted it. It now keeps it while the shard lacks a voter, and the controller exchanges the two nodes if the leader's log reaches back far enough and
  is shorter than the rest of the snapshot. The first version took a replacement that replays the whole log for complete, which only real processes showed. Two learners in a race would need no estimate, but could both be promoted, which gives one zone half of the voters.
- **Zones.** With two or more silent nodes that are most of a zone, a repair that would leave the zone waits 30 minutes, and then needs space for all of the zone.
- **Founders.** Founding an initial shard under a new id has the races of a removal, and no leader that could be sealed. So the other founders use the existing override instead, once no record names the shard and its remote watermarks are empty.
  Nothing can show that the catalog never had a leader, so it still waits for the operator.

## What remains

- A blob collection copies up to 1 GiB, or an eighth of the blobs, before it frees anything. With large values that dominates the fullest node during a load.
- Moves leave 128 MiB above the reserve, so on disks under 2 GB shards stop dividing at about 75% of use.
- The floor of the repair rate was not measured on saturated one-core machines, and nothing here ran on real disks of 25 GB.
- All databases of a shard are taken to compress equally, and sizes omit the memtables.
- A revocation that meets a sealed shard is unconfirmed for about 8 s. A Deno KV watch that must read its keys again keeps its first route, and ends if that shard has been removed.
- Removed shards keep their records and their remote watermarks.
