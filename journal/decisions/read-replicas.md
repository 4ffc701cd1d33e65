# Read routing and read replicas

## Problem

On one-core nodes, `title.toml` held 8,000 transactions/s. Its leader served every read, and sent 3,850 bytes per transaction, while three nodes of its region had no work.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who measures the load | The leader, which sees no read once they have left it. A request count, which equates a get with a count of 10,000 rows | The routers, by sampling results in proportion to their size. An unsampled read costs one addition and two lookups in an empty map |
| Who names read replicas | The placement controller and the catalog: a commit per change, and state to repair | The router of the leader's node. Reports rebuild its state in 0.5 s, and a rendezvous hash keeps the nodes across failovers and moves |
| Routers of other regions | Links to all read servers: up to 16 cold links per gateway and database, and a refusal would cost a round trip between regions | They spread reads over the ingresses that they have. In a small region those are the read servers; in a large one, the relays spread the encoding for the WAN over all nodes |
| The tree | One of its own, with a second fetcher and window | The feed's relays. They now also carry purges, which hide rows before the public feed removes them |
| A fuzzy load | Merging by versionstamps needs tombstones | After each page, the events up to that page's number, and none beyond it |
| The read index | The position after the barrier: the wait for the feed would follow that for the barrier | The position before it |

Only the chosen options were built. The applier derives all row writes from the feed record, so the feed has every row, also those of ranked sets, claims and expiries.

## What failed

All runs are single and model-run, without LTO, on 2 regions of 6 pinned nodes with 2 cores for the load, on a host with 2 to 4 runnable threads per core. The load
generator itself was 78 to 318 ms late at p99, so they show where the work goes, and prove no latency. No run had a wrong answer.

| Version | Offered per s | Result | Cause, and the change |
|---|---|---|---|
| Busy from 150 ms/s | 16,000 | No read left the leader | It answered only 2,500 reads/s, and only answers are measured. A hot leader now has an eighth of the threshold |
| Pages of 512 KiB, each after the previous replay | 16,000 | Copies grew by 5 MB/s, and served nothing after 41 s. One ingress relayed 7,900 of 13,000 requests/s | Pages of 2 MiB that overlap with the replay; remote routers spread their reads |
| With those | 20,000 | All answered. Three read replicas served 10,600 reads/s at 53 to 68% of a core. A follower had 88%, the leader 64% | A third of a follower's time is RocksDB. Routers now prefer read replicas, and the pool does not demote pages |
| With that | 28,000 | 17,900/s. No copy caught up in 60 s | Feed and pages came from saturated followers, and each replay took longer than the last. They now come from the leader while a follower's reads take 30 ms |
| With that | 28,000 | 24,600/s, mostly before the copies served. They caught up after 35 s of overload, at 8 MB/s | Open: one page per replica is in flight, and each takes 250 ms on a saturated voter |

In the simulator, a fixed timeout of 50 to 100 ms sent the reads of saturated servers to the leader, which refused callers with a fixed concurrency. The timeout now follows the
server's latency, and a read that the leader refuses goes to a read server once more.

A planted bug that served a copy before the last page's number would be harmless, because the first read index is taken after that page. The planted one serves before the last page.

## Rules and parameters at `230ec7ec`

### When reads leave the leader

Each router of the leader's region samples the results of its reads, and estimates their CPU time: 10 µs per read, 1 µs per row that it returns or counts, 100 µs per
rank, and 1 µs per 128 bytes. Twice per second it reports the databases with noticeable work to the leader's node. That node adds the reports, and names the read servers.

| `[read_offload]` in `node.toml` | Default | Meaning |
|---|---|---|
| `busy_us_per_s` | 100,000 | The work from which a database is busy. An eighth suffices on a [hot leader](../../docs/operating/placement.md) |
| `server_us_per_s` | 150,000 | The work per read server. Read replicas supply what the followers lack |
| `max_replica_count` | 14 | The most read replicas of one database. 0 disables them |

A read replica is dropped when the work has been a third lower for 5 s, and frees its memory 10 s later. One that is silent for 2.5 s is replaced. Hot leaders hold none.
A new leader chooses nodes in the same order, so read replicas survive a failover. `GET /v1/databases/NAME` lists those that have caught up, as `read_replicas`.

| The router is | A new read goes to |
|---|---|
| On a read replica, or on a follower of a database without one | Its own node, unless another is 15 ms faster |
| Elsewhere in the region | The read server with the lowest product of its unanswered reads and its squared latency. That of a follower counts eight times |
| In another region | One of its ingresses other than the leader, by the same rule |

All of this is only a hint. After a refusal, or 50 ms beyond twice the server's usual latency, the leader gets the read. If the leader refuses it, a read server gets it once more. A server that has answered nothing in that time gets no reads for up to 1 s, and then one at a time.

### A read replica

The code is in `crates/kuroshio-read-replica`. A read replica has no vote, no file and no record in the catalog, so its loss costs no answer and no commit.

1. It takes a read index as its start, and follows the [feed](../../docs/internals/feed.md) from there.
2. It reads pages of 2 MiB from the read servers, or from the leader while those are saturated. After each, it applies the events up to that page's sequence number.
3. It holds each strong read until its *next* request for a read index. Only the leader answers that, after a read barrier.
4. Once the copy has reached the index, it answers with the same code as a voter.

| Case | Rule |
|---|---|
| Eventual read | Answered at once, if the copy has `min_sequence` and has reached a read index of the last 2 s |
| TTL | The copy uses no clock of its own. A strong read of a key that is overdue at the index's time goes to the leader |
| Revoked token, removed node | Each read index carries the shard's fences. A fenced read goes to the leader, which refuses it |
| Deletion, restore, trimmed feed | The copy is bound to one incarnation. It is discarded, and loaded again |
| Commits that the shard has lost | The position of each page and index must be an event of the copy, or the copy is discarded |
| Move | The copy stays, and follows the new shard |
| A read of more than 8 MiB of rows | It goes to the leader |
