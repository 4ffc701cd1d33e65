# Where one request waited

## Problem

Metrics give means per shard. In the [runs at full size](../measurements/full-size-before.md) they could not say whether the slowest 1% of the commits waited in a router, in the leader's queue, for the
store or for the quorum. Following requests through all processes needed a patched build and one clock.

## Options

| Question | Options | Choice |
|---|---|---|
| Who joins the times | A collector of each node's records, or the result itself | The result. Each hop adds its own duration, so no clocks are compared, and the time between two hops is the difference of their totals |
| How a request asks | A field of `ShardRequest`, a wrapper in `Operation`, or a variant of the envelope | The envelope. A field would change every message of cluster version 8, and a wrapper every decoder of operations and the bundle's hash |
| How a result carries the times | A variant of `Response`, or a prefix | A prefix with the tag 2, which no `Result` has. It also fits errors, and a timeout is the most useful trace. A router removes it before it inspects the result |
| How an SDK asks | A field of each request, or metadata of the stream | Metadata, which earlier nodes ignore. So one benchmark runs against both releases |

None of the rejected options was built. When no request is traced, the cost is a test of one flag or one byte at each hop, and 8 bytes in a pending request. It was not measured.

## Limits

- The resolution is a turn of an event loop. The wait for a turn counts as `lan`.
- A router's queue time ends at its first transmission. After a retransmission or a change of leader, the lost time counts as `wan` or `lan`.
- A read on a follower has no `quorum`: its wait for the read index counts as `evaluation`. A read replica adds no times.
- A stream reports no `gateway` time, and none for a large read. The benchmark shows the remainder as `client`.
- The benchmark's traced clients are separate from its others, so they have shorter backlogs in the SDK under overload. Only answered commits are sampled.
- The TypeScript SDK has no option for it.
