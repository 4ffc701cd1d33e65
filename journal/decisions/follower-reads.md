# Strong reads on followers

## Problem

On one-core nodes, `title.toml` held 8,000 transactions/s. Three quarters of its requests are strong reads. They took 37 µs (three keys) and 137 µs
(ten rows) of the leader's core, while the followers were 60% idle. A follower's store also trailed its log by 100 to 500 ms.

## Options

| Question | Option | Result |
|---|---|---|
| Evidence | A lease | Rejected: it trusts clocks |
| | A read index after a heartbeat round | Two round trips, and six messages with three voters. Read replicas and shards of five voters use it |
| | **The request counts as the follower's answer** | It was sent in the leader's term after the reads arrived, which is all that a heartbeat reply shows. With three voters that is a quorum: one round trip and two messages |
| Scope | One index per database | It wakes each database's pipeline. Read replicas need it, because they have no log |
| | **One per shard** | The leader sends its commit position. The follower commits to it, and finds deletions, seals and loads in its own descriptor |
| Time | The leader's estimate | Without a round it has no fresh reading, and a suspended leader's is behind |
| | **The upper bound of the quorum's clocks** | A time that is too late only sends a read to the leader. So one fast clock costs speed for keys with a TTL, and never expires one |
| Recent rows | Apply at once | Rejected without a measurement: long runs are what makes the apply cheap |
| | **A persistent map over the snapshot** | Built only for a database that is read. Values stay slices of the entries, and keys reserve from the budget of read results |
| `min_sequence` | Wait 20 ms for the commit | This was the plan. On a quiet shard the commit index comes with a heartbeat, up to 75 ms later, so a read after one's own write would often time out |
| | **Treat the read as strong** | It needs no timer, and also answers a number above the head |

## What was easy to miss

- A follower may read a state after its read index. With a delayed reply, a revoked token would thus see commits after its revocation.
  The follower therefore redirects a read if an entry after its index adds a fence.
- The job pool limited the threads of eventual reads only, since only those ran on followers. All read jobs of a follower now have that class.
- The planted bug "a read joins a request in flight" survived 300 seeds. Followers answered strong reads in 40% of them, but only 19 each, so two
  rarely met within a round trip. With dense reads around one commit in 24, seed 29 catches it, and seed 89 an overdue key that 200 seeds had missed.
- Routers first measured a database by its answered reads. At 16,000 and 25,000/s from a cold start on a busy host, the overloaded leader answered about 2,500 reads/s,
  and no read was offloaded. At 7,000/s they were.
