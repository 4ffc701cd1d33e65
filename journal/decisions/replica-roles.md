# Replica roles and invariants

## Problem

`Replica` had 28 crate-visible fields, and `impl` blocks in 19 files could change any of them. Its role was spread over
`raft.state`, an optional `Leadership`, a recovery flag and an optional removal. Each function of the leader began by unwrapping
the leadership, and four took it out of the replica to satisfy the borrow checker, so that their callees saw a follower.
The replica had one assertion and the storage crate none.

## Options

| Option | Result |
|---|---|
| A type parameter, `Replica<Leader>`, with consuming transitions | Not built. Any step of `raft` can change the role, so every caller up to the host would return an enum of replicas |
| Each role steps `raft` itself | Not built. The step could end the role while its method runs, and the method would continue with the state of an old term |
| **An enum of roles, and a `Context` that the replica lends to the current one** | Chosen. Only `Replica` steps `raft`. A leader that must end its role returns a `StepDownReason` |

`Replica`, `Leader` and `Follower` now have private fields only; `Context` has the 13 that roles share. A pre-candidate stays a
`Follower`, because it keeps its term and still owes that term's acknowledgments. Outgoing snapshots, outages and the
stall history outlive a leadership on purpose, so they are not in `Leader`.

The simulator's report of 1,000 seeds, with every event, call and coverage count, was identical before and after the
change. The random generator was replaced afterwards, because that changes every run.

## Assertions

The replica checks its indexes, terms and role once per iteration, before outputs leave it. The log checks its positions
per frame and per sync. The pipeline checks sequence order per batch and per written row, and each release of charged memory.
All take constant time.

Three candidates were rejected:

- *An acknowledged index is at most `raft`'s persisted index.* False: if a later append truncates the end of a pending
  write, that write raises no persisted index, although its prefix is durable.
- *Terms never decrease along the log.* Startup appends stored entries through the same function, so a damaged file could cause a panic.
- *Overflow checks for whole crates in release builds.* They print no values, and apply to numbers from clients too.

## A gap in the fault model

With the new generator, seed 256 lost its liveness. A shard had two voters and a learner. The learner's disk was erased, and
its removal was proposed but not committed. The simulator counted that node as repaired, because it was neither a voter nor a target,
and then erased the leader's disk. The survivor waited, and must: the leader and the learner could have committed without
it. Those are two damaged disks, where one is promised. A lost learner of two voters now stays damaged until its removal is committed.
