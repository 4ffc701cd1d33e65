# Evaluation: overlay, row cache and parallelism

## Problem

One event loop serves a database, so 500,000 adds/s allows 2 µs per bundle and 300,000 purchases/s allows 3.3 µs. An exact
size quota needs the old row of every written key, and a RocksDB hit costs 8 to 10 µs.

All figures are thread CPU time per bundle from `cargo bench -p kuroshio-pipeline`: three runs, with the variants running
side by side, on a 32-core AMD EPYC VM with a load average of 40 to 50. Runs differ by up to a factor of two, so only large
differences mean anything. The store is in memory, so store reads are counted, and their time is not representative.

## Serial against parallel resolution

Fetching is always parallel. The question is whether the evaluation itself should be.

| Purchases per batch | Serial: loop µs | Chains in 4 jobs: loop µs | Chains: job µs |
|---|---|---|---|
| 250 | 2.37, 3.63, 4.04 | 2.74, 4.52, 5.95 | 0.55, 0.87, 1.17 |
| 1,000 | 3.23, 4.23, 5.05 | 2.96, 5.31, 6.91 | 0.59, 1.11, 1.61 |

Evaluation is about 1 µs of the loop's work. Finding the chains and copying their rows costs the loop as much or more,
because it hashes and clones every key again, and the thread hand-off is not even in these figures. A hot key is a single
chain anyway. So `parallel_bundle_count` is off by default. The size quota is the one dependency among all bundles: jobs
ignore it, and the first quota rejection discards their remaining results.

## The overlay is also the row cache

| Cache, purchase over 1,000,000 Zipf keys | Store reads per bundle | Loop µs |
|---|---|---|
| None (only unapplied rows) | 0.88 | 2.78, 3.82, 4.75 |
| 128 MiB | 0.28 | 3.13, 3.54, 4.69 |
| 1 GiB (everything) | 0.00 | 2.37, 3.63, 4.04 |

The cache does not speed up the loop, where cache misses of the CPU replace the bookkeeping of fetches. It saves the
workers 0.88 RocksDB reads, about 8 µs per purchase (an extrapolation).

An ordered map of version lists was rejected without measurement: it costs an ordered insertion and removal per written
key. The overlay is a hash map of the newest versions with an undo log, so a commit touches no key. Ordered indexes are
built only for databases that use ranges. For queues it also remembers which ranges are completely in memory: 600 pops
after a failover read each of 500 stored rows once, and later pushes and pops read nothing.

## What limits the loop

The guess was hashing and encoding. The profile of the purchase shows memory: page faults 11 to 19% of the process, the
slot lookup 9 to 11%, the allocator about 10%, and the release of reference-counted values 6%. Storing keys of up to 32
bytes inside the slot changed the loop from 6.19, 6.33 and 4.40 µs to 5.27, 5.20 and 4.56 µs. The hot key is within its
budget (1.05 to 1.24 µs); the purchase is within it only in the best run.

Not tried: decoding keys and values as slices of the request, prefetching a batch's slots, spreading the work of one apply
(removing ids and undo records) over several iterations, and growing the slot map incrementally.

## Rules and measurements at `230ec7ec`

### Stages

| Stage | Source | Behavior |
|---|---|---|
| Admission | `budget.rs` | A database may hold twice the in-flight memory that is still free on the node. At least 80,000 small bundles fit. A bundle counts until it is applied. Beyond that: `overloaded`. The [scheduler](../../docs/internals/overload.md) bounds its unevaluated bundles and its waiting reads |
| Dedupe | `requests.rs`, `recent_ids.rs` | A copy of an id in flight joins it (up to 64 copies). A filter proves a recent UUIDv7 new without a store read. Any other id costs one lookup. The reply to a duplicate waits for a read barrier |
| Sequencer | `sequencer.rs` | Waits for a [clock round](../../docs/internals/replication.md) if the time is uncertain. Tests the horizon, the rate quota (with a burst of one second) and the disk reserve, then stamps. A batch takes what is queued, up to 1,024 bundles or 1 MiB |
| Fetch | `fetch.rs`, `database/tasks.rs` | Up to 32 batches of a database read their keys at once, in at most 8 concurrent jobs. A key is fetched once for all of them. Up to 32 cached reads run on the event loop; after 8 consecutive misses, only every 8th task tries that. The other keys are [read in rounds](../../docs/internals/storage.md#cold-reads) |
| Resolve | `evaluator.rs`, `overlay.rs` | Evaluates batches in order against the overlay, without waiting for earlier ones to be durable |
| Writer | `writer.rs`, `resolved_batch.rs` | Packs the batches of many databases into entries of about 1 MiB that hold the exact store writes |
| Output gate | `gate.rs` | See below |
| Discard | `pipeline.rs` | Dropping the `Pipeline` drops all speculative state. The waiters are re-sent in arrival order |
| Apply | `applier.rs` | Tests the term and the predecessor, then sorts a run of entries and keeps the last write of each key |

### Threads

A shard's loop deduplicates, stamps and resolves bundles in order. On a node with several event loops, other threads work on the
batches of the same database meanwhile:

- The event loop that receives at least 1 KiB of a shard's requests decodes their commits. Up to 8 small ones of a database share a buffer.
- Jobs fetch rows.
- Jobs encode the entries of 64 or more bundles, and free those bundles. Entries are proposed in order.
- Jobs free the values of applied writes.
- Once the loop has a thread of its own, a task encodes its large appends and routes its replies.

A node with one event loop hands off only store reads and entries above 3 MiB. The keys and values of a bundle are slices of its request, from which the
encoder copies them once, into the entry. Whatever stays in memory after the apply is a copy.

After 4,096 bundles that found every key in memory, a database skips the fetch stage until its next missing key.

### When a reply leaves

| Reply | Released |
|---|---|
| Outcome, `request_id_conflict` | When the request's record is committed |
| Outcome with the commit's read | The gate keeps the released outcome, and runs the read on the committed state. The commit, or a retry's barrier, has already confirmed the leadership |
| `request_id_expired` | When the horizon that it was tested against is committed |
| Status after a change of settings or a deletion | When that batch is committed |
| Strong read, read index, lookup, description, `database_not_found`, empty feed page, `feed_trimmed` | From the committed state, after a read barrier has confirmed the leadership |
| Eventual read, feed page with events | At once, from the committed state, if that has the request's `min_revision` and `min_sequence`. Followers use the same conditions (`state_reader.rs`) |
| `overloaded`, `rate_limited`, `disk_full`, `request_id_quota_exceeded` | At once; they state nothing about speculative data. A cancellation or lookup that had joined the refused request is admitted again |

### Semantics

- **Size.** A row counts its key, its value and 16 bytes until it is removed. A permanent request id, or a UUIDv7 more than a day
  ahead, counts its length, its encoded outcome and 32 bytes. A bundle whose rows grow the database beyond `max_size_bytes`
  is rejected. The sequencer refuses such an id if its record, with up to one entry, could exceed [a margin](../../docs/reference/api.md#request-ids) above the quota.
- **Read before write.** The size needs the old row of each written key. A key that ends with a new versionstamp has none, and is not read,
  unless its sequence number lies between those of keys that bundles have written in advance (`format/stamped_key.rs`).
- **Record limits** (`record_limit.rs`). The stored records of UUIDv7s count toward [`max_request_bytes`](../../docs/reference/api.md#request-ids).
  Until it is evaluated, a stamped bundle counts with the upper bound of its record, and later ones wait if that reaches a limit.
- **Full disk** on the leader or on a reachable follower. Only cancellations, and bundles whose mutations are all deletions or pops, are accepted,
  until they have [used up their part of the reserve](../../docs/operating/runbook.md#full-disk).
- **Disk bounds** (`disk_share.rs`). Pops, checks and range deletions count against the [disk budget](../../docs/internals/storage.md#the-disk-budget) with an upper bound
  until they are evaluated. It follows from the largest key and value that the database has held. While such bounds take half of the space, further ones wait for their stamp, and the databases take turns.
- **Purges** (`format/purge.rs`). The descriptor has the remaining ranges, in which every older row is absent. Later writes into them are indexed, so no scan
  passes a purged row. A maintenance run removes up to 1,000 rows, and the databases of a shard take turns.
- **Range limit.** A bundle visits at most 10,000 live keys. `count_at_most: N` counts at most N of them.
- **Expiry.** A key is absent from its deadline. A system bundle removes it, visibly in the feed, a quarter of its TTL
  later (100 ms to 5 s), together with up to 249 others. A strong read that meets an overdue key first sequences such a
  bundle, or gets `disk_full` if a replica has under 8 MiB unreserved. A system bundle has no changes if its keys were written again meanwhile.
- **Feed.** Deleting a key that has no row produces no change. Events are trimmed by whole batches: within a sixteenth of the
  retention after it ends (100 ms to 60 s), at different times in each database, or down to 15/16 of `max_feed_bytes`. Trimming is one range deletion, and takes no sequence number.
- **Request records** are trimmed in order of id time, so an id that commits late holds back later ones, for at most one
  more retention.
- **The horizon** is the time before which a UUIDv7 without a record never executes. It never decreases, so it follows the clocks only in
  steps of up to a sixteenth of the retention (100 ms to 60 s). Otherwise it passes just the ids that are refused or due for trimming.
- **Deletion** takes a sequence number and removes the rows, the feed and the records of permanent ids. Those of UUIDv7s
  remain until they are trimmed, and a database that is created again answers them with `request_id_expired`.
  They count toward no limit, and maintenance reduces the large ones to their ids at once.
  The new database's feed starts after the deletion's number.

### Bounded work

| Work | Bound |
|---|---|
| Expired rows and tombstones in the store | They are never loaded, and [the store passes them once](compaction.md#rules-and-parameters-at-230ec7ec). A job passes 16,384 expired rows, and slightly more for a read that was interrupted many times. Interrupted reads continue one at a time; a follower redirects them to the leader |
| Expired rows in memory | An evaluation passes 2,048, which later range operations no longer visit, and continues in the next turn |
| Unapplied deletions in the ranges of a read | Above 2,048, the read waits for their apply, which then starts at once, and reads the store alone. The apply also starts once reads have passed 8,192 in total. A read with more than 256 runs in a job |
| Ranked sets | A score or a rank is about 8 point reads. A batch fetches its members, and then their leaves. The leader answers a rank from the overlay, into which a job loads the missing rows; after 6 such loads the read waits for the apply |
| Range operations of one bundle | Each skips what the earlier ones removed. One round of fetches serves all of them |
| Bundles that fetch or produce far more than their size | Above 3 MiB, or 4 KiB while memory is short, the database waits for the node's expansion budget, in the order of arrival. That is half of the memory in flight, and one bundle may exceed it. Shards that span regions have a second such budget. The apply releases the reservation |
| Recorded outcomes | A retry, cancellation or lookup reserves an outcome above 4 KiB like a read result, and waits for that memory until its deadline. The event loop scans 1 MiB of records per bucket, and leaves more to a job |
| Fetched rows | About 2 MiB per round, and 8 to 256 KiB of read-ahead per range. They count as memory in flight until they are applied, and evaluation waits when they reach a quarter of the database's admission limit |
| Removal of expired keys | 250 keys per turn. A run removes 8,000, and more while the database writes keys with a TTL. On a [full disk](../../docs/operating/runbook.md#full-disk) it removes 250, or none |

A bundle is evaluated in one step, so one that removes 10,000 keys holds the shard's event loop for tens of milliseconds. [A turn has one such step](bounded-turns.md).

### Configuration

`NodeBudget::new(memory_bytes)` divides [its memory](../../docs/reference/configuration.md#memory) among requests in flight, read results and the
caches of rows, ids and descriptors. `PipelineConfig` holds the limits above, and three switches:

| Field | Default | Effect |
|---|---|---|
| `speculation` | `true` | `false` makes a database wait until its previous batch is durable |
| `max_small_row_count` | 16,384 | A database with more keys in memory caches a value above 64 bytes only once something has read that key |
| `parallel_bundle_count` | 64; never with one event loop | The size from which a job encodes an entry, or frees applied values. 4 KiB of an entry count as a bundle |

### CPU per bundle

`cargo bench -p kuroshio-pipeline` measures thread CPU time on an in-memory store, without network, Raft or store writes.
The figures are the range of three runs of 1,000,000 bundles on a 32-core AMD EPYC VM that had a load average of about 100.
The loop does not decode, and encodes its entries itself unless the row says otherwise.

| Workload | Leader loop, µs | Applier, µs | Store keys | Entry bytes |
|---|---|---|---|---|
| Add on one key, batches of 250 | 1.9–2.0 | 0.5 | 0.02 | 81 |
| Add on one key, batches of 1 (includes the timer's system calls) | 6.0–6.7 | 1.6–1.7 | 3.0 | 239 |
| Purchase, 1,000,000 Zipf keys, batches of 250 | 3.3–3.7 | 0.7–1.0 | 0.98 | 300 |
| The same, with jobs that take 0.6 µs | 2.8–3.1 | 0.7–1.1 | 0.98 | 300 |
| Four pushes per pop, batches of 250 | 3.3–4.1 | 1.2–1.5 | 0.82 | 489 |
| Purchase, 2,000 Zipf databases, 4 bundles per iteration | 10.8–12.1 | 1.8–2.0 | 4.05 | 437 |
