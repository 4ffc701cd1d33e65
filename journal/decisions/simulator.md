# The simulator's design

**Problem.** The restart rule had been modelled without membership changes, snapshots or asynchronous fsync, and no test
combined the pipeline, the replica, the router and the log. Tests on real processes explore a few schedules a minute, and
cannot replay one.

## Checks inside and outside

| Option | Result |
|---|---|
| Client histories only | Not built. A lost commit shows only if a client saw it, and long after its cause |
| Histories, and an auditor that reads each replica's log records, replies and store | Chosen. It stopped both faults that lost commits within 0.2 virtual seconds of the wrong election |

The auditor needed one function of the replica (`decode_log_entry`), and no hook in the production code.

Its first version kept a store snapshot per committed entry and hashed it on demand. A profile (68 ms per seed, on a
machine at three times its capacity) was flat, led by allocation at 10%. It now keeps an XOR of item hashes per entry.
That change was not timed by itself: together with a smaller load per seed, a seed took 49 ms.

| Build | CPU for 320 seeds |
|---|---|
| Incremental, no link-time optimization | 15.8 s |
| Fat link-time optimization (a slightly later commit) | 13.9 s, for a build of over 4 minutes. Rejected |
| The same with `MIMALLOC_PURGE_DELAY=-1` | 12.0 s. Left to the environment |

## The fault model took more attempts than the faults

Most failed seeds of the first runs were faults of the simulator, which had let a shard lose a majority.

1. **A bit flip is latent.** The damaged node keeps working, so a leader may meanwhile shrink the shard to two voters, or
   grow it from one. Excusing such runs from the liveness check was rejected, because it could hide real faults. The
   simulator kills the leader before it writes that proposal, which is a legal fault, in under 0.1% of the seeds.
2. **"Repaired" was declared too early,** when the empty replica of a wiped node closed itself although a membership
   still named its lost id. Damage now ends only when the node is a ready voter, or no membership counts on it.
3. **Latent damage also destroys a replica that the node opens later.** Damage is now recorded for every shard.
4. **Faults outlived their end.** A pending restart beside a destroyed node stops a shard, as designed. `end_faults` now
   performs such restarts at once.
5. **A sole voter's disk is a majority.** Two seeds diverged after such a node was rolled back. The replica now detects
   those two cases, but a sole voter needs no witness, so no rule can detect all. Such rollbacks left the random
   schedule, and a scenario keeps the detected cases.

6. **Latent damage also destroys a shard that is founded later.** Seed 19391 flipped a bit on one node, a controller
   then founded a shard there, and a second founder's bit was flipped. A new shard now inherits all unrepaired damage.

One configuration could not serve its load (no speculation, one bundle per batch, a 300 ms round trip: 3 commits/s), and
missed the liveness timeout. The configuration was changed, not the timeout.

## What found the bugs

The first 40,000 seeds found no fault of the pipeline or the log. The faults of the replica all needed a membership
change together with a lost or old disk, or a long isolation. One run in six now concentrates on those. The worst fault
(commits lost after a promotion, see `../bugs/found-by-tests.md`) had survived those 40,000 seeds, and then failed 2 of the next 15,000.

Three further mutations tested the sensitivity, each on 250 seeds:

| Mutation | Seeds that fail |
|---|---|
| The restart rule ignores the reported log positions | 6 |
| The log is truncated before the store is flushed | 35 |
| A voter answers `Recover` without raising its term | 2; the first is a liveness failure |

A fourth, a pipeline that starts before the first entry of its term is applied, failed most seeds and made one run on
without end. A seed now fails at 10 million events.

**Weak spots.** A stale read through a lease fails only 2 of 250 seeds, because the read must reach the old leader within
the lease. Independent faults never produced an outdated membership with two damaged disks; a
[compound fault](watermarks.md#the-simulator) does.

## Runs, checks and planted bugs at `230ec7ec`

### One run

1. **Configuration.** The seed chooses 1 to 6 nodes in 1 to 3 regions, and 1 to 3 zone- or region-survivable shards of up to
   5 replicas. It also chooses every batch size, cache, window, segment size and retention, mostly far below production,
   so that snapshots, evictions and refusals occur within seconds. One run in 8 has the catalog, and one in 32 the
   placement controllers. Such a run has up to 13 nodes in 4 regions: nodes join, drain and are destroyed, databases get
   dedicated shards and lose them, and a region may be destroyed and retired. With several regions, an override on a machine image must fail.
2. **Load under faults,** for 4 to 16 virtual seconds. Clients send every kind of operation through random gateways, with
   retries, cancellations and reused ids, while databases are moved, deleted and created again.
   Each run enables its own subset of the faults. Half of them hit a leader, and
   some follow within milliseconds of an election, a membership change or the start of a snapshot.
   One run in 16 also overloads a database, with clients that may retry without backoff.
3. **Recovery.** The faults end, and the run waits for liveness and checks the histories.

One run in 64 instead has a busy and a quiet shard, and one `HungDisk` or `LastingPartition` for 30 virtual seconds. Its log has the
production limits divided by 8,192, so the fault outlasts many truncations. One run in 32 takes every machine back to an image, and then polls the feed from the positions of the lost history.

One run in 32 has only a lasting `PartialCut` between two leaders or their regions.

One run in 32 has a busy leader that is slow or silent, a region of slow nodes, or a shard that saturates its leader.

One run in 32 writes several times what its smallest disk holds, while that node pauses and restarts, and must then delete its database.

### CPU time

A node has `core_count` event loops, and a thread for each job. Each connection, each replica and the local callers are one task.
Tasks run in FIFO order without preemption, and their outputs take effect when their CPU time has passed. Refusals pass through the gateway's `RefusalQueue`.

That time is computed from counted work: messages, bytes, writes, bundles and store rows. `src/node/work.rs` has the costs, and
`cpu_slowdown` multiplies them, so that a few thousand requests overload a node. The model shows where queues form. It does not
predict throughput, and the catalog's and controllers' own computations are free.

### Checks

| Violation | Checked | Requirement |
|---|---|---|
| `quorum durability` | At every commit | A majority of the voters, on each side of a joint membership, has synced the entry |
| `committed prefix` | At every commit | All replicas commit the same entry at each index, and never overwrite it |
| `unique stamps` | At every entry | One process sequences in a term, and each batch directly follows its predecessor |
| `visibility` | At every reply | No outcome, read or feed event depends on an uncommitted sequence number |
| `equal state` | After every start and snapshot, 1 in 16 applies, and at the end | The store's checksum equals that of a reference at the same applied index |
| `record accounting` | With `equal state` | The `request_bytes` of each database equals the size of its stored records |
| `tick length` | At every pause of the event loops | No input can wait for more than 4 ms |
| `history` | At the end | `kuroshio-checker` accepts all calls: real-time order, gapless numbers, outcomes, reads, feed, commit times, lifetimes of keys, retentions |
| `incarnations` | At every call | Copies of a string id that arrive at any later time have one outcome, and a bound update changes no other database of the name |
| `lifecycle`, `catalog` | At every call | Deletion keeps the numbers and removes the keys; a created name resolves on every node; a token of one name never reaches two databases |
| `revocation` | At every call | After a confirmed revocation, no request of the token succeeds, and no earlier one takes effect |
| `failure domains` | After the faults, in runs with controllers | No zone or region has half of a shard's committed voters if the active nodes permit that, and no accepted drain prevents it |
| `fault isolation` | At every commit of a run with one lasting fault | A database with a healthy majority commits within 5 s; during a partial cut, through every gateway within 4 s |
| `log size` | The same | No log directory exceeds three times `max_log_bytes` |
| `leadership` | In a run with a slow or silent leader | A slow node leads nothing after 3 s, and a silent leader stops commits for at most 200 ms. Equally slow nodes and a hot shard cause no election |
| `filled its disk` | Every 500 ms, and at every event beside a foreign file | The free space exceeds the next flush |
| `liveness` | After the faults, each within 120 virtual seconds | Every retry resolves; every shard has exactly its target nodes as ready voters; all copies of the catalog agree |

A panic of the production code, an overflow, a busy loop, a livelock, and a storage error that no fault explains also fail the seed.

### Faults

| Kinds | Effect |
|---|---|
| `Crash`, `GracefulRestart` | The process ends, after a handover or without one. The page cache survives, and connections are reset |
| `PowerLoss`, `PowerLossDuringWrite`, `ClusterPowerLoss` | Unsynced writes are lost or torn in 64-byte sectors, also inside a log operation, a seal, a rewrite or a start |
| `SecondFailure` | A node is down until it is removed. Another voter then restarts or has its disk damaged, also during the first one's promotion |
| `Pause` | The process stops, with or without its clocks |
| `SlowNode` | The cores are 150 to 10,000 times slower than nominal |
| `Partition`, `OneWayPartition`, `LinkFailure`, `ConnectionReset` | Messages are lost, or held and delivered later |
| `PartialCut` | The same between some nodes and one region, in one direction or both; or half of the messages are lost |
| `IntermittentPause`, `SlowLinks` | A node runs only half of the time; the messages of some nodes are 10 to 600 ms late |
| `LossyNetwork` | Up to 30% loss and duplication, reordering, and delays of up to 8 s. The real transport never duplicates, so an `overloaded` call that overlaps a duplication may have an effect |
| `CappedLink` | Each connection from some nodes carries 0.5 to 100 kB/s, and queues up to 3 s by priority |
| `SyncStall`, `SlowDisk`, `LogError`, `StoreError` | An fsync hangs; each takes 10 to 300 ms longer; a sync, write, read or flush fails |
| `HungDisk`, `LastingPartition` | The log's fsyncs, and in half of the cases the store's writes, hang until the faults end; a partition lasts that long. A run has at most one |
| `DiskAtReserve`, `DiskOutOfSpace` | A foreign file leaves 1/32 to twice the reserve; the log cannot grow |
| `BitFlip`, `StoreCorruption`, `EmptyDisk`, `RolledBackDisk` | Synced data is lost. A rollback goes to any earlier image, back to the installed one, and covers the directory, the log or the store. Most also cover the watermarks |
| `StaggeredRestart` | All nodes lose power, one gets an earlier image, and a random half starts seconds after the others |
| `OutdatedMembership` | Two voters are replaced, of which one misses that and the other is then erased. A `StaggeredRestart` with an image of the third follows |
| `ClockJump`, `WallClockStep`, `ClockDrift` | A step of up to an hour in either direction, of one node's time or of most wall clocks; a rate of 0.1 to 5 |
| `MembershipChange`, `LeadershipTransfer`, `ForcedRecovery` | Operator actions. The operator also confirms each restarted survivor of two voters |
| `SequencerPause`, `StageFailure` | One replica's event loop stops; its pipeline fails |
| `EvaluatorPause`, `EvaluatorFailure` | One evaluation job or all of them stall; one never returns |
| `ApplyPause`, `BackgroundJobPause` | Applies, flushes, snapshots or follower reads stall |

Only the faults that lose synced data are limited, to the promised fault model:

- The damaged nodes are a minority of a shard's voters, or one of two. A node is damaged until it has caught up or left the shard.
  A lost learner of two voters has left once its removal is committed. A non-voter that never had a replica loses none.
- A node that has been the catalog's only voter is not rolled back, because such an image names no node that could reveal its age.
- A leader that cannot know of recent damage may propose a membership with more damaged voters than that. It is
  killed before it writes that proposal, and the report counts this as `ProposalOutsideFaultModel`.
- A controller may found a shard on more nodes with latent damage than that. Such a founder is killed before the first turn of its
  replica, so that its start detects the damage. The report counts this under the same name.

### Planted bugs

Each patch in `tools/kuroshio-sim/planted-bugs` names the violation that must catch it. The script applies each
to a copy of the sources under `target/`, so no build of the product contains one. `scripts/test.sh` runs it, in about an hour of
CPU time; `--dry-run` only verifies that every patch applies.

| Bug | Caught by | Seeds that fail, of 250 |
|---|---|---|
| Reply before quorum | `visibility` | 213 |
| A read replica serves before its last page | `history` | 18 |
| A read replica takes its feed for the read index | `history` | 26 |
| A late read never reaches the leader | `fault isolation` | 2 |
| Skipped fsync | A storage error without a fault | About 90 |
| Overlay kept across an epoch | `history` | 23 |
| Early overlay eviction | `history` | 39 |
| Pop overwrites a live key | `history` | 107 |
| A pending lookup is taken as absent | `history` | 125 |
| A key written in advance is taken as absent | `history` | 16 |
| Grouped reads use a later snapshot | `history` | Under 1 |
| A gap ignores later writes | `history` | 2 |
| A rewritten key stays hidden | `history` | 8 |
| Dropped request record | `history` | 222 |
| Trimmed records stay charged | `record accounting` | 122 |
| The scheduler never resumes a database | `liveness` | 6 |
| Stale read after a pause | `history` | 2 |
| A read joins a read index in flight; the row layer omits deletions; a copy returns an overdue key; `min_sequence` is ignored | `history` | Not counted |
| Vote from an old disk | `committed prefix` | 13 |
| Recovery asks no learner | `committed prefix` | 9 |
| Recovery ignores the remote watermark | `committed prefix` | 4 |
| Survivor of two voters asks no learner | `committed prefix` | Under 1 |
| Survivor ignores a newer log | `committed prefix` | Under 1 |
| Feed event before commit | `visibility` | 191 |
| The same on a follower | `visibility` | 53 |
| Unsynced history segment; a segment removed too early | A storage error without a fault | Not counted |
| Recovered history is ahead of the rows | `equal state` | About 40 |
| The log is truncated beyond another shard's flush | `liveness` | Not counted |
| A leader ignores its own disk budget | `filled its disk` | 5 |
| The log relocates no entry | `log size` | 2 |
| Early feed trimming | `history` | 10 |
| A TTL counts from a slow clock; a step of the wall clocks is adopted at once | `history` | Not counted |
| Placement ignores zones | `failure domains` | 4 |
| A parent answers a lookup from its copy of the catalog | `catalog` | Under 1 |
| A page of catalog events omits one | `liveness` | Under 1 |
| A tick has no effective bound | `tick length` | Under 1 |
| A window that refusals have emptied stays closed | `liveness` | Under 1 |
| A failed request keeps its permit and returns no credit | `credits` | 246 |
| A refusal ignores an earlier transmission | `history` | Not counted |
| A string id without an incarnation reaches a later database | `incarnations` | 10 |
| A `PUT` ignores its incarnation | `incarnations` | 10 |
| A token reaches a later database | `catalog` | 13 |
| A new leader ignores the stored token fences | `revocation` | 12 |
| A transfer returns to a slow node; a probe's timeout is ignored | `leadership` | Not counted |
| A peer's request counts as an answer | `fault isolation` | 3 |
| The read of a commit uses the applied state | `history` | 228 |
| A patch drops the expiry | `history` | 21 |
| A rank counts an earlier leaf as one member | `history` | Not counted |
| A rank read sees uncommitted scores | `history` | Not counted |
| A rank ignores unapplied writes | `history` | Not counted |
| A purge removes later writes | `history` | Not counted |
| A claim takes a running lease | `history` | 37 |

The counts are approximate, because most changes of the code change every run. They include seeds that another check stopped first.

### Results and speed

At commit `23c20f34`, seeds 9,100,000 to 9,107,999 pass.
10,000 seeds take about 65 s on 18 threads.
