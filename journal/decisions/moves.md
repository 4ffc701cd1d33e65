# Online moves

## Problem

A database must change shards, also between regions, with its numbers, request records, deadlines and feed intact. Commits
may pause for one round trip plus 250 ms, whatever its size. Jepsen's five findings in Dgraph 1.1.1 all involved moves, so
the design was chosen for having few states, and the simulator checks the moved state byte for byte.

## Decisions

Only the chosen options were built. The reasons against the others are reasoning, not measurements.

| Question | Rejected | Chosen |
|---|---|---|
| Source of the changes | The feed: it lacks outcomes and trims. The Raft log: it mixes all databases and is compacted. A buffer in the leader: a failover after the seal would lose the tail, and force a full copy while commits pause | A move log that each replica's applier derives from the entries. It costs no Raft bytes, and doubles the database's store writes during the move |
| Snapshot | One pinned store snapshot: it dies with its leader, and blocks compaction for minutes | Pages from whatever state is current. All logged writes are unconditional, so the replay repairs them, and the only transfer state is one cursor in the target's descriptor |
| Driver | The requesting gateway or the controller: either needs a takeover protocol and the catalog | The source's leader, which gets the move from the descriptor at the start of each epoch |
| Requests at an importing target | Holding all of them: when a database moves back, a stale route would block for the whole copy. Forwarding all: a request would cross the WAN back and forth until the activation | A forwarded request carries the generation that it expects. The target holds it only if that generation is not active yet |
| Settings and deletion during a move | `conflict`: a rebalancing that the user never asked for would refuse their request | Independent of moves. They are batches like any other |
| Cleanup after an abort | A message from the source: the usual cause of an abort is that the target is unreachable | The target's leader asks the source every 5 s |
| Recreation in another region | Create, then move: a crash in between leaves a visible database in the wrong region | Move the tombstone, then create |

Steps bypass admission control. Otherwise held requests could fill the database's share of memory and keep out the chunk
that releases them. The target applies a move's batches at once, because its usual delay of 100 ms would be part of the pause.

## Measurements

`examples/move_pause.rs`, 2 regions of 3 nodes, 150 ms, 8 ms fsync, 10,000 commits/s on the moving database. One 32-core VM
with one disk, shared with builds and other tests; one run per row. The last column is the p99 of a database with 1,000
commits/s in the target's region, for clients in the source's region.

| Size | Loss | Page rate | Duration | Pause | Other database, before and during the copy |
|---|---|---|---|---|---|
| 1.13 GB | 0 | 48 MiB/s | 27 s | 179 ms | 176 ms, 264 ms |
| 438 MB | 0 | 48 MiB/s | 16 s | 185 ms | 178 ms, 195 ms |
| 438 MB | 0 | 24 MiB/s | 24 s | 189 ms | 181 ms, 177 ms |
| 300 MB | 1% | 48 MiB/s | 20 s | 184 ms | 207 ms, 183 ms |
| 231 MB | 1% | 24 MiB/s | 17 s | 194 ms | 174 ms, 183 ms |
| 32 MB | 0 | 48 MiB/s | 2.6 s | 190 ms | 174 ms, 176 ms |

The floor is the round trip, one commit on each side and one apply: about 175 ms. The first default, 48 MiB/s, raised other
databases' p99, so it is now 24 MiB/s. In the first row a database in the source's region suffered equally, which points to
the one disk that all six nodes shared.

## Can the checks fail?

Seven faults were planted one at a time, and run on up to 400 simulator seeds. Five failed within the first 13: a dedupe filter
or a row cache that is not reset at the activation, chunks written out of order, a page that skips one feed record, and a
sequencer that continues after the seal. Two passed, and neither can change an answer: replaying the row writes of copied feed
records, which the log then overwrites, and forwarding a request again instead of holding it.

## What went wrong

- **Wrong guess: the driver's window limits the copy.** At 1% loss a 1.13 GB move had sent 1.39 GB, and was unfinished, when
  a 75 s limit ended the run: about 22 MB/s, with 4 MB queued in the transport. The transport's one bulk stream has an 8 MiB
  window, and a lost packet holds it for a second or third round trip. Several streams or ingresses would raise the rate; it is
  near the default throttle, so this was left.
- **A page scan deposed the leader.** See `../bugs/found-by-tests.md`.
- **A starved machine.** A 1 GB run without scheduling priority, beside a 32-thread simulation, had leaders stall on their
  disks every few seconds. The move resumed after each failover, but a client's call exceeded 30 s and ended the run. A second
  one, at a load average above 100, had copied about half when its 170 s ended.
- **1 GB at 1% loss** needed no change once it ran at high priority on tmpfs: a pause of 194 ms at an earlier commit, then 181, 180
  and 176 ms, in 60 to 64 s. In every run the slowest request to the other remote database took 424 to 448 ms, which suggests one
  retransmission; the cause was not investigated.

## Rules and measurements at `230ec7ec`

### How it works

The catalog numbers the moves of a database and permits one at a time. That number, the *generation*, is in every message
and in both shards' descriptors, so a delayed or repeated message has no effect.

| Step | Source | Target |
|---|---|---|
| Begin | Records the writes of every later batch in a replicated *move log* | Forwards requests to the source |
| Copy | Returns pages of its records, each from its current state | Writes them in order |
| Follow | Returns the move log | Replays it over the pages, which yields an exact state |
| Seal | Sequences number N, which names the target. It then forwards every request | Holds the forwarded requests |
| Activate | Returns its last batches and its descriptor | Continues at N + 1 once they are applied |
| Release | Frees everything but a pointer to the target | |

The node of the source's leader drives these steps, and seals once the target acknowledges the log within about one round
trip. It then writes the new route to the catalog. Until that reaches a gateway, its requests pass through the old shard.

| Failure | Result |
|---|---|
| Either side fails over or restarts, at any step | The move continues from the target's last durable chunk |
| The catalog is unavailable | A move that has begun completes. `GET` shows the new home once the catalog is back |
| The requesting gateway crashes | Within a few seconds, another node hands the recorded move to the source |
| No chunk is acknowledged for 60 s before the seal, as when the target is at its [disk reserve](../../docs/operating/runbook.md#full-disk), or the move log exceeds 16 GiB | The source aborts. The target learns this from the source and frees its copy |
| The target's shard or region is unavailable after the seal | The database is unavailable until it returns: a seal is irrevocable |
| The source's shard or region is lost between the seal and the activation | The database is unavailable until it returns, because only the source has the last batches |
| The source's shard or region is lost after the activation | Within a few seconds, another node asks the target and writes the new route |
| The source's region is [retired](../../docs/operating/runbook.md#retiring-a-destroyed-region) before the activation | The database is lost, and the target frees its partial copy |
| The target's region is retired | An unsealed source aborts and keeps the database. After the seal the database is lost and the source frees it, because the target may have acknowledged later commits |

The code is in `kuroshio-pipeline` (`database/moves.rs`, `export.rs`), `kuroshio-catalog` (`moves.rs`) and `kuroshio-moves`.

### Limits

| Item | Value |
|---|---|
| Rate at which a node copies pages | Its [bulk rate](../../docs/internals/replication.md#the-bulk-rate), which it shares with repairs; at most `tuning.move_mib_per_s` (24) for all its moves. The move log is not throttled |
| Moves that a node transfers at once | 8. Others wait, while their move logs grow. A move whose target fails gives up its slot |
| Unacknowledged data of one move | 1 to 16 MiB, in chunks of 512 KiB at the transport's bulk priority. A router at its memory limit still accepts them. A move has at most two thirds of the [memory for chunks](../../docs/reference/configuration.md#memory): 10 MiB on the smallest node |
| Throughput of one move at 150 ms and 1% loss | About 22 MB/s. A database that writes faster never catches up, and its move is aborted |
| Extra disk on the source | The move log: the database's writes since the move began |
| Old homes through which a request is forwarded | At least 3 in other regions. A gateway whose copy of the catalog is older gets `unknown` |

The metrics `kuroshio_move_transfers`, `kuroshio_move_transferred_bytes_total`, `kuroshio_moves_completed_total` and
`kuroshio_moves_aborted_total` are reported by the node of the source's leader.

### Measurements

```sh
kuroshio dev --regions 2 --rtt-ms 150 --fsync-delay-ms 8 --loss-percent 1 &
cargo run --release --example move_pause -- .kuroshio/cluster.json 1024 10000     # MiB, commits/s
```

A database of 1.13 GB moves at 10,000 commits/s, with 1% loss each way. Six nodes ran at high priority on one busy 32-core AMD
EPYC VM, with their data on tmpfs, at commit `f9dbaf3`. The pause is the time between the last answer of the source and the first
of the target, for clients in the source's region. The other database is in the target's region, with the same clients.

| Run | Duration | Pause | p99 of the moving database, before and during the copy | The same for the other database | Its maximum during the copy |
|---|---|---|---|---|---|
| 1 | 62.5 s | 181 ms | 26 ms, 25 ms | 186 ms, 177 ms | 436 ms |
| 2 | 61.0 s | 180 ms | 23 ms, 20 ms | 175 ms, 173 ms | 424 ms |
| 3 | 59.6 s | 176 ms | 19 ms, 21 ms | 170 ms, 174 ms | 439 ms |
