# The checkpoint driver and the fetcher

A third of the customer's data is in databases that fit on no machine. This entry covers the part of [partitions](../../docs/internals/partitions.md) outside the owner's pipeline:
the crate `kuroshio-partitions`, the catalog's hidden records, and their checks. All tests and figures are model-run.

## Starting point

A Python model of the protocol had overlapping drivers, duplicates, splits, old snapshots, lagging replicas and rollbacks. It had no violation in 10,000 seeds (62,307 checkpoints, 37,700 splits).
Its seven planted bugs failed these numbers of 1,500 seeds: an unchecked read 1,371, an incomplete base 773, an unchecked map 127, counted ids 109, an unchecked range 70, an unchecked split 22, and an unchecked cursor 2.
A first spike flushed without a cursor, and completed over a partition's lost commits.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The map | Disjoint ranges with gaps. A gap is empty in the base | Start keys that cover everything. The conversion, a cut before appended keys and the removal of an empty partition would be three mechanisms, and the last would widen a neighbor's range |
| Its version | Random | A counter, which repeats after a rollback as the counted checkpoint ids did |
| A partition's parent | Part of its name, which begins with `~` | A field. `DatabaseRecord` keeps its encoding, and lists end before `~` |
| The rest of the name | The checkpoint id and a hash of the range | A random id. Each failed attempt and each new leader would leave orphans. With equal names, a later driver resumes the copy at its cursor |
| Who freezes | The owner, which knows the sizes and the erasures | The driver, which would have to poll every large database |
| Cut keys | A merged scan of the partition and the frozen buffer, only if their sizes together exceed the limit | The partition's size alone. A conversion needs several partitions at once, and a buffer can overfill one |
| Orphans | The driver deletes them after its drop, which proves that no map can name them | A periodic scan, which needs every owner's status and its own delay |
| Deletion and moves of the parent | The catalog's reconciliation, every 3 s on about three nodes | A part of the request, which a crash would leave unfinished |
| A lost catalog record | The partition stores its name, and its leader records it again | The operator's `select-copy`, which would show the partition as a database that can be deleted |
| The safety delay | 30 s per GiB of the setting, within 1 to 30 s | Always 30 s. The owner holds the writes of three delays, which a small disk cannot |
| A silent shard | Fetches fail at once, and a separate probe ends that | Letting one fetch through as the probe. It would stop later bundles for 250 ms each time |

The router hedges only relays. So the fetcher sends a second request with `prefers_follower` after 8 ms, at most once per 10 requests, with a burst of 100. A queue model gave a p99 of 68 ms for
hedged fetches after the stamp, against 102 ms without hedges. No ablation was run on real processes.

## Checks

- `kuroshio-partitions/tests/model` runs the production driver and fetcher against shards in memory. 200 schedules have 144,000 accepted reads, 61,000 refused ones and 1,200 deleted partitions, and half of them lose commits.
- 52% of the simulator's seeds offload every database. 1,000 seeds had 11,876 drops, 1,736 splits, 109 removed partitions, 995 moves and 491 deletions of parents, and 219,000 fetches, of which 2,481 were unavailable.
  The audit folds the frozen buffers into a reference, and the history checker covers the buffers themselves. The special runs of `run.rs`, such as the rolling upgrade and the small disks, have no partitions yet.
- The checker permits an empty bundle without a request only for a database of which a fetch has failed. `verify` cannot see that, and permits it for every database with partitions.
- Nine planted bugs are found: five by a simulator seed below 130, and four, which need a loss of commits or a very old snapshot, by the model.

## What failed

- A partition above the limit was never split while the buffers were empty, because its free size saturated at 0. A scripted test found that, and 200 random schedules did not.
- A parked read keeps its result's reservation. With the simulator's budget of 12 KiB, the fetch on the same node could then never reserve its first step, which was half of that. The step now is at most an eighth, and a
  refused fetch tries another replica. The two still share one budget, so a result near a node's whole budget can starve its own fetch.
- A partition could not be created for a `survive = "region"` database in a cluster with two regions left.
- On a full disk, the control row made every flush a growth, so deletions never reached the partitions. A page that also has a write still waits for space, and later deletions wait behind it.
- `status` ranked a database by the size of its buffers, because placement and the ranking shared one sample.
- After a move of the owner, the old driver followed the forwarding pointer. In an equal term it kept competing with the new one, which was safe and showed only in the log of a benchmark.
- A wrong guess: a split that copies from a partition whose flush has begun should be a bug. No test fails with it, and it is harmless, because every reader of the new map hides the flushed keys. The driver still refuses it.

## First figures

Six nodes with `memory_mib = 512` and the client shared 11 cores of a busy machine, with data in memory. One database had 319 MB, and `rewards.toml` offered 5,000 transactions/s over 300,000 players with values of 1 KB.
Each column has two runs of 30 s, made alternately. All answers were right.

| | Without partitions | `max_local_database_mib = 64`: 9 partitions |
|---|---|---|
| Commit p50, ms | 2.1, 2.3 | 3.4, 3.5 |
| Commit p99, ms | 4.3, 7.7 | 14.5, 19.7 |
| CPU time per transaction on the leader's node, µs | 159, 148 | 188, 194 |
| The same on all other nodes, µs | 311, 292 | 524, 457 |
| Fetches per transaction | | 1.6, 1.7 |
| Bytes flushed per updated byte, without splits | | 1.04, 1.03 |
| Highest sampled age of the checkpoint, s | | 8.3, 8.7 |

The leader's node so spent 18 and 27 µs more per fetch, which includes its own replicas of partitions. Loopback packets are cheap, and nine partitions batch more than 700 would, so this does not settle the cost on separate machines.
At 16 MiB, a database of 85 MB moved between two regions in 11 s under load, and was backed up, restored and deleted. `verify --partitions` passed 100 s of faults in three regions, with 128,845 answered calls.

The move of an owner stops its checkpoints. In an earlier run on 3 cores, the age reached 25 s while the log showed two drivers, probably for that reason.

## What remains

Conversion stays off by default until 1 and 2 are done.

1. **Held seals.** Today the parent and its partitions move to another region independently, up to 64 partitions at a time. While they are apart, a cold key costs a round trip between the regions, and a fetch after the stamp delays
   every later bundle by that. For 700 GB that lasts hours. The plan: delay the parent's `BeginExport` (`begin_export` and `fetch_move_result` in the catalog) until every partition's target has a `MoveCursor::Log`, because an export stops checkpoints.
   A partition's `Transfer` releases its slot and skips `Seal` while its parent's record still has that move. A split meanwhile creates partitions in the old region, which must follow too.
2. **The default.** Convert at half of `Topology::get_shard_limit_bytes`. That value changes at run time and counts compressed bytes, but `BufferConfig` and `CheckpointConfig` are fixed at the start of a node. Pass it with the topology's view,
   as the cluster version is. `max_buffer_bytes` should then follow the disk, and not stay above 256 MiB.
3. **The direct load.** Workers cut a sorted snapshot into ranges, name each partition with the load id as its `checkpoint_id`, and ingest `r`-prefixed records into it. One last bundle writes the name and the control row `(id, complete, range)`.
   `AttachPartitions` then installs the map, `base_id` and the totals, in a database without buffers. Until then, the collection must spare that load's partitions: it spares only those of the frozen buffer.
   `fill_partition` is the same operation with bundles, and should use the ingestion too.
4. **Measurements on separate machines:** the leader's packets per cold key, and the acceptance runs with 4 GB and 100 GB.
5. **Smaller items.**
   - `db show` does not list unavailable ranges. `status` reports a checkpoint that keeps failing, but not one that is merely old, or a mismatched partition of an idle database.
   - The metrics cover only running checkpoints, so they lack the active buffer.
   - Every deleted partition leaves a tombstone in the catalog: about 600 per day for a queue with 7 MB/s.
   - An owner whose shard has ever accepted a loss of commits collects no orphan. An idle database keeps an orphan until its next checkpoint if its driver died after the drop.
   - Each checkpoint writes to every partition, so one full or unavailable shard stops all checkpoints of its parents.
   - Pages and fetches in flight are bounded by count, and not charged to the node's memory.
   - Standbys in another region need the waits that the design names, and the model has none of them.
