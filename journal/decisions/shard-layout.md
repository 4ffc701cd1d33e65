# Shards, and how they use Raft

## Problem

60,000 databases need replication, most of them idle and one at 500,000 requests/s. Some shards span regions, over a
transport that reorders and loses messages.

## Groups and library

A throwaway prototype measured three in-process replicas with an in-memory log, 300-byte effects and Zipf(1.0) over
60,000 databases, on 8 cores of a shared AMD EPYC VM. CPU is the sum of the three replicas.

| Layout | µs per transaction, rounds of 256 | Rounds of 32 | Idle CPU at a 50 ms heartbeat |
|---|---|---|---|
| `raft` 0.7.0, one group per database | 14.7 to 15.5 | 14.9 | 3.6 cores for 60,000 groups |
| `raft` 0.7.0, 8 shards | 0.35 to 0.41 | 1.5 | 2.7 ms/s for 100 groups |
| `openraft` 0.10.2, 8 shards | 2.4 to 2.9 | 16.5 | 162 ms/s for 100 groups |

Cost follows the number of entries, so we chose a few shards per node on `raft`. The price is a release from 2023, and
that moving a database becomes an operation of its own.

## What `raft` does, and what it does not

We drive `raft::Raft` directly, and use it for votes, log matching, progress and the commit index. The following
comes from reading its source; the alternatives were not built.

| Its feature | Why it is unused | Replacement |
|---|---|---|
| `RawNode` and `Ready` | Withholds committed entries until the leader's own fsync, and holds heartbeat replies behind the follower's | The gate reads the commit index. Only votes and acknowledgments wait for an fsync |
| Ticks | Draw from `thread_rng`, and need a periodic wake-up | Deadlines, ordered by rank, on a clock that skips pauses |
| Building appends | Limits messages, not bytes; sends an append for every heartbeat reply while entries are in flight | A window of bytes, one append per loop iteration, retransmission on a timeout |
| ReadIndex | A reused context returns stale reads (reproduced in the prototype) | A heartbeat round number that is unique in its term |
| Membership at apply | Apply is lazy here, and an old disk loses the commit index | Membership at append, one voter at a time |
| Snapshot messages | Hold the whole state | Chunks written in place |
| protobuf on the wire | RUSTSEC-2024-0437; several assertions are reachable from message fields | Our own codec, validated before `step` |

Its defect of a next index at or below the matched one is reachable through a delayed rejection, so we filter those and
clamp the index.

## Reordering between regions

Measured in the scenario tests' virtual time: 3 replicas, 200 ms round trip, 0 to 10 ms of jitter per message, 8 ms
fsync, 10,000 commits at 500/s, one run each. Loss is of whole messages, after the transport's redundancy.

| Commit latency, p50 / p99 in ms | No loss | 0.1% loss | 1% loss |
|---|---|---|---|
| Plain Raft: an early append is rejected | 290 / 411 | 277 / 404 | 269 / 402 |
| Early appends are buffered (chosen) | 217 / 223 | 218 / 278 | 224 / 427 |

At 1% loss the buffer's wait makes p99 slightly worse. A lost append still pauses that follower for one round trip,
because the leader falls back to a probe. Selective retransmission would remove that pause; it is not built, since the
transport's redundancy should keep message loss far below 0.1%.

## Snapshots in place

A staging copy would keep the follower's old state usable, at twice the disk space and a swap that the store does not
offer. We overwrite in place. That is safe because a follower needs a snapshot only after a quorum has committed past it
without it. It keeps voting meanwhile, so an install never costs the shard an election.

## What failed

- **A probe that never ended.** A retransmission carries no entries, so its acknowledgment did not raise the matched
  index, and `raft` kept the follower paused forever. The test with 10% loss found it. Such an acknowledgment now ends
  the probe.
- **A deposed leader that campaigned at once.** This shortens the interruption by a peer's recovery. But a candidate's
  answer to an old append also deposes a leader, before the vote request arrives. It first defeated leadership transfers.
  Then, at a 60 ms round trip, 10 of 3,000 random schedules never committed again: two nodes deposed each other for more
  than 1,200 terms. The immediate campaign now requires a `Recover` within the last election timeout.
