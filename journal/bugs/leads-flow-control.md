# Leads on flow control

A model-run test of [the credits](../decisions/credits.md) and the SDKs' backlog on processes, by a tester who wrote neither. It found no loss, wrong answer, crash or permanent stall.

## Method

`kuroshio dev` ran two regions of three nodes, with an RTT of 40 ms, `memory_mib = 512` and one worker thread. All nodes and clients shared three cores of a saturated machine, and each case ran once, for 14 to 90 s. So the figures show only large effects.

Each commit checks `count_at_most` on 6,000 rows, which limits a shard to about 1,400 commits/s, and adds 1 to a key that is named after its request id. The clients offer 3,600/s in equal parts, through all nodes:
`/v1/batch`, the TypeScript SDK of `a86b05b0`, and the current one. Both SDKs have a total timeout of 12 s. Two Deno processes send sums without ids, each to its own key. A quiet database with the same leader gets 10 commits/s.
Afterwards the test reads every key, looks up every refused id, and measures the throughput through each node.

## Leads

| Lead | Reproduction | Observed |
|---|---|---|
| **The current SDK gets a small share beside other clients of the same database** | Only the two SDKs, 1,800/s each for 24 s, without faults | The released one committed 42,284, and the current one 7,315. With plain HTTP and faults it was 55,868 to 2,164. Alone, the current one keeps the capacity busy |
| A commit often applies although its call ends as `timeout` | The same run | 1,015 calls of the current SDK, beside its 7,315 acknowledged ones. Alone, with two faults, 4,847 beside 68,466 |
| Large requests are sent repeatedly over a link without loss | Add a value of 60 kB to each commit, and offer 2,400/s for 24 s, with one pause and one kill | The remote gateways counted 35,896 retransmissions, and the local ones 497 |
| Range reads of partitioned databases delay a quiet database | `placement.max_local_database_mib = 0`, three hot databases, and 1,200 counts of their 6,000 rows per second beside 2,400 commits | Without faults, the quiet database had a median of 0.7 to 1.1 s and a maximum of 5.3 s. Without partitions it had 0.05 to 0.08 s and 2.0 s. It got every answer. Of all reads, 10% were answered and 34% ended as `timeout` (with a kill and a pause), against 99.7% answered |

By reading, the first lead arises because a router's queue is fair among gateways, but not among the clients of one. Other clients keep that queue seconds long, so the SDK's delay window falls to its minimum of 16.
Lanes by client connection would remove that. The third may be the repetition of a request that an ingress has refused for lack of memory, every 100 ms. Neither cause was traced.

These come from the code alone:

- Four flows that get no answer hold all credits of their connection, and one suffices once late answers have reduced it. The shard's other databases then wait at that gateway. A target holds forwarded requests until its activation,
  so a source that fails just after the seal of several moves could cause that. Two attempts paused the source at a random time during five moves, but had no quiet database on the target's shard.
- The credits of requests to a node that never answers again are never reclaimed, also after its removal. `check_credits` keeps their entries, and probes the node every 500 ms.
- An SDK call that is refused as `overloaded` keeps its permit. So 16 large calls that a gateway keeps refusing could block the small calls of their flow until the total timeout.

## What held

| Promise | Evidence |
|---|---|
| `overloaded` has no effect | None of 600,011 such calls had a key or a record. Every acknowledged commit had applied exactly once, and no other call more than once |
| A Deno write applies at most once | 16,444 were acknowledged and applied once. Of 150 that threw, 36 applied once |
| No credit leaks | After the load, each router had at most 3 pending requests, and each SDK none. Small commits had 87% or more of their earlier throughput, and 83% with partitions. One measurement that overlapped another run is excluded |
| A quiet database is answered | Between faults, its median stayed below 60 ms beside one overloaded database, and beside six whose bundles each parse 880 kB of documents (maximum 1.4 s). It failed only through a node that was being stopped, and 6 times as `unavailable` while all disks of its region stalled |
| Memory | No node ended by itself. The largest anonymous resident size was 215 MiB |
| Mixed versions | The same checks passed with three nodes of `a86b05b0`, with old and new leaders, through an upgrade and a downgrade of the leader, and through a rolling upgrade and `finalize` at 3% loss |

The faults were kills and pauses of leaders and followers, a pause of the home region, one-way cuts of one link, of a leader and of a region, stalled disks, a failed sequencer, and moves. A move of the overloaded database took 3.2 and 4.3 s.

## Not tested

The Rust SDK (only read), gRPC, `@deno/kv`, feeds, region-survivable databases, nodes with several routers, and more than six senders. The checker was not run against a planted bug.
The measurement of throughput keeps 200 commits in flight per node, so it would miss a small leak.
