# Reading the published pipeline

## Problem

The one public description of a sequencer, evaluator and writer pipeline is Deno's post "Deno KV internals" (2023). This
entry works from summaries of that post and of FoundationDB's design documents. The post describes the fault-free
path: a counter orders bundles, a data-flow graph evaluates a batch, later batches read results that are not yet durable,
and a writer persists them. It says nothing on failover, retries, reads, backpressure or measurements, which is where all
five of our promises are decided.

## What we kept, and what we had to add

| Topic | The post | Here, and why |
|---|---|---|
| Order | One counter per database, contiguous within an undefined "epoch" | The epoch is (move generation, Raft term). A number is published only when durable, so a successor continues from the durable end without a gap |
| Speculation | Evicted once storage is certain to return it | "Applied" is not enough: a fetch that took its snapshot earlier would bring back an old row. Point fetches pin their keys, and range fetches hold back eviction |
| Graph | Multiplexers per write, one AND per bundle | A mutation can fail too (type, bounds, too few entries), pops write keys that are unknown beforehand, and the size quota links all bundles. We evaluate whole bundles, and use the graph only to find independent chains ([pipeline-evaluation.md](pipeline-evaluation.md)) |
| Visibility | No effect before the commit | Also no failed check, conflict or `request_id_expired`. The last one was the least obvious: it promises "never executed", so the horizon behind it must be durable before the reply, although no number is taken |
| Negative answers | Not mentioned | `database_not_found`, `not_seen` and an empty feed page can be wrong on a deposed leader, so they wait for a read barrier |
| Retries | No request id | An id stays in the in-flight table until it is applied. An id outside the table is then either in every later snapshot or new, so request records need no overlay |
| Log content | Results | Exact store writes. Followers never evaluate or scan, and replicas are byte-identical, which tests can compare |
| Writes in flight | Not mentioned | Each batch names its predecessor, as FoundationDB's do. An entry of another term is skipped. A wrong predecessor in the right term stops the replica, because its outcomes were already released |

## Decisions on deletion

A retry must not execute again in a database that was deleted and created again. Raising the horizon above all old ids
would do that for UUIDv7s, but one id from a clock that runs a day ahead would block the new database for a day, and it
does nothing for permanent ids. We first kept all request records. A review showed that this was wrong: the new database
answered `"welcome/42"` with the old `committed` and its values, although the effects were gone and the name could belong to
another tenant. A restore under the source's name did the same. Now a deletion removes the records of permanent ids, whose
scope is one database, and keeps those of UUIDv7s only to refuse them. The descriptor's `initial_sequence` marks the
boundary, so no format changed.

The sequencer pauses between a deletion and its apply. The alternative, ignoring stored rows older than the deletion,
would add a test to every read for the sake of about 100 ms on one database.

## Can the oracle test fail?

The test replays each committed entry through a separate serial evaluator and checks every reply when it appears. It
passed on its first run, and on 10,000 further seeds, which says little until it is seen to fail. Twelve planted bugs, one
at a time, against the default 400 seeds:

| Planted bug | First failing seed |
|---|---|
| Reads see speculative rows | 0 |
| Eviction ignores pins | 0 |
| A range fetch does not hold back eviction | 0 |
| A dropped slice of recent ids is forgotten | 0 |
| No horizon test | 0 |
| A maintenance run ignores deadlines written after its snapshot | 0 |
| Strong read without a barrier | 0 |
| An entry of another term is applied | 1 |
| No pause after a deletion | 1 |
| Concurrent results are kept after a quota rejection | 21 |
| The result of a read job fills the row cache | 72 |
| A range read skips a stored row whose value is not in memory | 142 |

Two defects were found by other means. Reading the code showed that a pop behind many overdue rows fetched 64 rows per
repetition, which is quadratic; fetches now grow geometrically. The benchmark overloaded itself while loading cold keys,
because 8 jobs of 32 keys allow only 256 keys per loop iteration; large batches now use jobs of up to 128 keys.
