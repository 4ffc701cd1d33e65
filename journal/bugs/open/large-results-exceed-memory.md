# Large results beside a bulk load take a small node beyond `memory_mib`

Found by reading, and reproduced by a model-run test. `tests/known-issues/large-results-exceed-memory.py` shows it.

**Trigger.** Three nodes of 512 MiB have 120 replicas each. 60 callers write bundles of 800 KB, and 12 read results of 80 MB. The peaks were 514 to 575 MiB, in 3 of 3 runs.

No single exception of the manual exceeded the bound. Each of these is one run, with full caches:

| Load on nodes of 512 MiB | Peak, MiB |
|---|---|
| The writes alone, with 36, 120 or 300 replicas per node | 387, 394, 408 |
| 900 connections that each sent a head of 50 KB and a body of 1 MB, over HTTP/1.1 or HTTP/2 | 238, 252 |
| The reads alone, on one node or on three | 314, 460 |
| Writes and reads, with 3 or 36 replicas per node | 452, 497 |

**Cause.** A result counts as at most half of its share, so that an idle node can return any valid one. One of 80 MB therefore counts as 16 MiB at the replica and 13 MiB at the gateway, and a node can have
both roles at once. Also, the minimums of all shares of such a node add up to over 650 MiB.

**Attempt.** With an allocator that returns freed memory at once (`dirty_decay_ms:0`), the peak still reached 512 MiB within 70 s, so the excess is live memory. A limit on the replicas of a node would not
remove it, and counting a result in full would refuse valid reads for good.

**Second attempt, which was undone.** jemalloc's heap profile of the writes alone showed about 300 MiB of live memory: 85 of overlays, 85 of received entries, 35 of own entries, 40 of memtables and 25 of the history's tail.
The program adds 55. That leaves room for one result of 80 MB, and not for two.

- The gateway and the replicas of a node shared 64 MiB for the uncounted parts of results, and the leaders' caches shrank by that part.
- **Cost.** One tenant's result at a gateway [excluded other tenants' reads](../fixed/gateway-result-excludes-leader-reads.md) from the node's replicas.
- **Result.** On a saturated machine, where the gateways refuse most of these reads, four runs peaked at 429, 493, 499 and 520 MiB. Three without the change peaked at 448, 467 and 508, so no gain is proven.

**What remains.** At 520 MiB, a node held 255 MiB of received messages, which fits its entries and two results. The transport allocates a message before any budget sees it. The second is probably
the answer to a repeated or abandoned read; that was not traced.

**Fix.** Send a large result in parts from one snapshot, under the gateway's flow control. That needs new messages.
