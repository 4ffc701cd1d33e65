# One wait queue for memory

## Problem

A model-run design review found five ways to wait for memory: for large reads, unary outcomes and batched outcomes in the gateway, and for expanded bundles and
recorded outcomes in the pipeline. Each had its own order, and polled every 2, 10 or 50 ms. Whatever had none of them was refused.

## Decision

A `MemoryClaim` of `kuroshio-budget` is a position in the queue of a `ByteBudget`. It needs only a `Waker`, so tasks, shard loops and the simulator share it.

- **The releasing thread grants.** It reserves the memory for the claim, and then wakes it. A release takes the lock only if the total falls below
  a threshold, which is 0 without claims. So the fast path gains one load.
- **Lanes.** Each holder and priority has its own order, and lanes take turns. `MemoryPriority` names the limits that callers used to compute: 3/4, 9/10, all, and overcommit.
- **Overtaking** [stays](../bugs/fixed/gateway-refuses-large-retries.md): after 1 s, the oldest overtaken outcome may use the last quarter.
- **An outcome waits without holding the same budget.** A batched write moves to the budget of open requests, which replaces the budget of deferred writes.
- **One repetition per stream.** Large reads and outcomes both return their request to a task.

## Rejected

- Waking all waiters on each release lets new requests take the memory first, and a first waiter whose client does not read blocks the others.
- A lane per database would make each release scan thousands of lanes.
- Batches and HTTP/2 bodies [do not wait](../bugs/open/multiplexed-burst-is-refused.md).
- The decoding limiter keeps its semaphores. It limits each token separately, and in a shared budget a small body would wait for a turn of every other token.

## Counts

Limiters are model-counted from the source, as in the review: one for each mechanism that can delay or refuse a commit or a read, and one for all byte budgets of the gateway.

| | `08ba9a9b` | `230ec7ec` | With this change alone |
|---|---|---|---|
| Limiters | 50 | 55 | 53 |
| Of those, in the gateway | 16 | 16 | 14 |
| Ways to wait for memory, and their polling intervals | 5, 3 | 5, 3 | 1, 0 |
| Byte budgets of the gateway | 8 | 8 | 7 |
| Production lines of the gateway, the budget and the pipeline | | 10,758, 714, 14,928 | 10,755, 971, 14,939 |

The five additions are the queue of `transact`, the backlog of large datagrams, the disk admission of bundles, that of entries, and the limit on purges.
The queues of reads and outcomes became one, and deferred outcomes became a case of repeated requests.

**Both targets were missed**: at most 30 limiters, and 600 lines fewer. 39 limiters are outside the gateway, and most bound time or bandwidth. Five in the gateway
make up for what `h2` does not bound, so its version is pinned. The queue, the waiting bodies and the second wait of JSON outcomes outweigh the deleted code.

The protocols, `connection` and `service` no longer import each other in a cycle. The files inside `service` still extend one type.

## Measurements

Model-run, on a 32-core VM that also ran builds.

| | Before | After |
|---|---|---|
| Server CPU per unary HTTP/2 commit, in µs; one node each, both running at once | 54.0, 55.2, 55.0, 51.0 | 54.5, 52.2, 53.5, 51.0 |
| The same in batches of 8 | 21.9, 21.8, 19.5, 19.5 | 21.7, 22.8, 20.2, 18.2 |
| `measure-pinned.py`, 12 nodes at 15,000/s, µs per transaction; one run | 408 | 428 |
| `measure-memory.py`, 512 MiB nodes, highest peak in MiB: `http:262144:10`, `feed`, `pause:60000:10`; 3 s loads, against `230ec7ec` | 248, 249, 276 | 242, 269, 269 |
| `measure-overload.py commits=200000`, the other databases' p99 and refusals; one run | 78 ms, 0 | 84 ms, 0 |

The fast path has less work: a session hashes its token once, a release clones no `Arc`, and a batch takes one lock fewer. The runs show no gain beyond their noise.

Four callers of reads of 1,000 small keys got 429 from an idle cluster of `08ba9a9b`. That no longer showed at `230ec7ec`, whose reservations grow with the result.
Now 32 callers on 512 MiB nodes get none either. `read_of_many_keys_reserves_little_more_than_its_result` covers it.

## Simulation

One seed in 128 retries 24 outcomes of up to 40 kB on two shards, with memory for 2 to 5 of the largest. The simulated host now also honors the replica's waker.
`release-grants-no-claim` and `grant-wakes-no-task` are the planted bugs. With a timeout of 5 s the second passed: the router's retransmission after 1 s polls the
claim again. The slowest retry of a run takes 7 to 37 ms without a bug, so the timeout is 500 ms. The gateway's claims and races between threads are not simulated;
`concurrent_threads_lose_no_wakeup_and_stay_within_the_limit` covers the latter.
