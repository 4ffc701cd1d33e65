# One wait queue for memory

## Problem

A design review found five ways to wait for memory: for large reads, unary outcomes and batched outcomes in the gateway, and for expanded bundles and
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
