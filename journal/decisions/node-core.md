# One node core

## Problem

The wiring between the router and the replicas existed three times: in the server, in the simulator and in the replica's scenario
tests. The simulator's copy had no request pacing, no message priorities and no reservation of unsent results, so 100,000 seeds said
nothing about them. In the server, every message of every shard, heartbeats included, took the router's one lock
([overload-control.md](overload-control.md) counted 150 waits above 2 ms per second), and a replica was opened, with blocking reads,
under the write lock of the shard table.

## Options

Only the last was built, so the others have reasons and no figures.

| Option | Assessment |
|---|---|
| One state machine with a single owner, in one task | The simplest, and right for one core. On a larger machine that task would be the new lock |
| One single-owner partition per event loop, with its routers and replicas | No locks, but a hot leader's thread would also route its requests and replies, which lengthens the serial section. Every message would need a hand-off |
| A shared core with one router per event loop, and one loop per replica | Chosen. The threads stay as they were, and a host with one thread is deterministic |

## Details that mattered

- Routers are divided by shard, and by region for remote shards. A router judges an ingress by the replies that it sees, so dividing a
  region's shards would make each router suspect a healthy ingress sooner.
- A request that follows a moved database stays in its router, so leader changes go to every router.
- The routers share one memory limit. Equal parts would give a hot database a fraction of what it had.
- A removed replica leaves the shard table only after its last records are in the log's queue. Otherwise a successor could write before them.

The fixed seeds and all scenarios passed on the shared core at the first attempt: the drift had hidden no fault that they reach.

## What failed

The old wiring read the clock under the router's lock. The core takes the time as a parameter, so a thread that had waited for the lock
passed an earlier time than its predecessor, and a difference underflowed. No host with one thread can show that; a review and a run of
`kuroshio verify` on a loaded machine both found it. In a debug build the panic ended only one shard's task, whose last report said that it
was ready. A router's time now never decreases, and a panic ends the node in every build.
