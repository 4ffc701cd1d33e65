# The promise check of `cb015e0d`

A model that wrote none of the program listed the promises of the brief and the manual, recorded clients of real processes under faults, and checked the records against a
serial model written from the API reference. **No record violated a promise.** The recorder and the checker are not part of the repository.

| Commit | Runs | Calls | Sequence numbers | Faults | Violations |
|---|---|---|---|---|---|
| `5f0a32d9`, a first pass | 7 | 967,879 | 398,839 | 215 | 0 |
| `cb015e0d`, the source of all counts below | 8 | 1,270,709 | 522,646 | 216 | 0 |

The clusters had 3 regions of 3 or 5 nodes, 1% loss, and an RTT of 60 ms, or 150 ms in one run of each commit. They had `memory_mib = 1024`, a repair delay of 7 s, and thresholds
that offload the reads of any database. The builds were optimized, and shared 32 cores with a load average of up to 320. So the runs show neither speed nor peak load.

After two later fixes, one run each passed at `70eb1723` (196,305 calls) and `c478712e` (188,026). In the first, one corruption was not rejected as expected, because it had copied an empty event.
It now copies an event with a request's marker, and the same record then passed.

## Promises

| Promise | What the checker requires | Checked |
|---|---|---|
| An acknowledged commit is durable | The final feed has every number that any client saw, and the final state equals the model | 441,760 commits |
| Strict serializability | Each outcome and event equals the model at its number. Numbers respect real time, and none is skipped or used twice | 574,229 outcomes |
| Nothing is visible before it is durable | Each read equals the model at its number in the final history. A strong read includes every number that was shown before it began | 190,292 strong reads, 57,166 of them in commits |
| `min_sequence`; an SDK never goes backward | The state is at least that new | 113,635 eventual reads, 74,927 with a bound |
| A request id takes effect at most once | Each bundle writes its id, which appears in one event. Retries, lookups and cancellations agree through all interfaces. Another bundle gets no outcome | 32,176 commits whose callers got only `unknown`; 11,299 cancellations |
| An answer is never false | A rejection has no change. An id that got only `overloaded` or `rate_limited` has no event and no record | 44,506 refused ids |
| The feed has no gap, and is the same everywhere | Each stream equals the filtered final feed. A page that does not advance is current | 1,598,822 events, and 220,476 states of `kv.watch` |
| Patches, ranked sets, claims, purges, values of 4 to 253 KB | They equal the model. No TTL or lease is short | 17,983, 38,158, 15,368, 2,301 and 1,979 commits; 107,070 rank queries |
| Erasures | An outcome lacks a value if its erasure was acknowledged, and only if one was sent | 1,546 erasures, 9,567 erased outcomes |
| Token fences and scopes | After a 200, the token gets no answer, and no later number is its commit or reaches its streams | 235 revocations and rotations, 12,446 later calls; 10,153 calls outside the scope |
| Deletions and incarnations | No row is read after its deletion, and no delayed copy applies in a second incarnation | 97 deletions |
| Moves and restores | A moved database passes all other checks. The restore of a backup that followed it through the faults equals its rows | 120 moves, 8 restores |
| `transact` | Increments are serial, results are current, and a failed call has no effect | 9,760 calls in both SDKs |
| A stock Deno KV write applies at most once | As for other bundles; a failed check has no effect | 86,710 calls of Deno and `@deno/kv` |
| A rolling upgrade gives no SDK an error; every restart recovers unaided | No call with the default timeouts fails. All nodes are ready within 90 s of each episode, and none exits or reports corruption | 8,050 SDK calls in 2 upgrades |

The calls went through the TypeScript SDK (335,715), the Rust SDK (324,284), HTTP (136,879), unary gRPC (129,257), `Exchange` (105,044), HTTP batches (103,010), KV Connect and
the command line (9,678). The rest were feed polls and calls beside revocations.

## Faults

Up to two faults overlapped. Beside them, proxies held the SDKs' requests or replies for 150 ms to 8 s, and delivered held requests even after the client had closed its connection.

| Kind | Count |
|---|---|
| Power loss of one node, a region or all: also three times in a row during recovery, during flushes, during a catch-up from an empty disk, and until the node's replicas were replaced | 48 |
| SIGKILL, SIGTERM | 22 |
| Pauses of 100 ms to 10 s: leaders, read servers, ingresses, and nodes that run half of the time | 48 |
| Cuts of up to 12 s: a node, a region, two regions or nodes from each other, a leader from its voters, one way | 68 |
| Old disks, stalled disks, failed stages, busy leaders, and one clock that is 20 s wrong | 28 |
| An upgrade to `next-version.patch`: a power loss and a refused `finalize` with mixed versions, a downgrade, the finalization, and a power loss of all nodes | 2 |

For a power loss, a preloaded library records what each sync makes durable, and the data directory is rebuilt from that. Unsynced names and bytes are lost, except that a third of the losses keep
random unsynced pages of the log. Syncs take 20 to 80 ms just before, so that writes are in flight.

## The mechanisms were active

| Mechanism | Evidence |
|---|---|
| Power loss | 27,426 discarded pages, 7,034 of them in the log; 466 flushes and 77 installed snapshots |
| Speculation | 1,032 discarded bundles |
| Follower reads | 241,975, of which 80,139 were confirmed by a read index |
| Read replicas | 139,322 reads on 469 copies |
| Feed relays | 1,393,651 received events, and 233 failures of a relay |
| Detours; hedges of the routers | 18,053 and 75,673 requests |
| Hedges of the Rust SDK | 26,894. In 332, the SDK reported a refusal beside a copy that might take effect, and that copy committed |
| Hedges of the TypeScript SDK | 12,831, and 202 of that kind |
| The next version | In each upgrade, 8 nodes wrote entries of format 2 |

The SDKs have no counter of hedges alone. So a hedge is an id that reached a second proxy within 280 ms of the start of the first one's hold, which is before the silence timeout.

## The check can fail

- The checker rejected each of 24 corruptions of a record with the expected violation, in two records of `cb015e0d`.
- With a TypeScript SDK that reports any refusal as having no effect, a run of `5f0a32d9` failed with 124 refused calls that had committed.
- With syncs of the log that record nothing, a run of `5f0a32d9` failed: the nodes noticed the missing commits, and stayed unready.

## Findings

The program had none. The harness had these errors, each corrected before the last run:

- The model ended a lease exactly at the commit time. The program ends it by the time that a majority has confirmed, which can be earlier, and the manual promises only
  *at least* `lease_ms`. The checker now accepts a lease that outlasts the commit time by up to 100 ms, as it did in 5 claims of both commits.
- The recorder abbreviated some rows of a ranked set as large values, so that three events differed from their streams.
- One corruption could choose an outcome that no later erasure covered, and another made the checker throw.

## Not covered

Peak load, several machines, TLS toward clients, and the SDK on Bun, Deno or an edge runtime. Full disks, flipped bits, wrong clocks of a majority, overrides, and added or removed nodes.
Expired request ids, trimmed feeds and size quotas. `backup --all`, S3 and imports. Revocations that answer 202, and expiring tokens. `kv.watch` of `@deno/kv`.
Keys with parts other than strings were only read, or returned by claims. The upgrade's new operation was not sent.
