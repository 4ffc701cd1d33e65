# The batching stream and the SDK's retries

## Problem

One database must take 500,000 small commits/s through a few gateways, and the load generator must produce them on a few
cores. The goal was about 1 µs of gateway CPU per commit, with no batching delay.

## Design

- **Gateway.** One state machine per stream submits each batch in one call and drains one result queue. Only feed requests
  and uncached database names get a task.
- **Requests stay encoded inside a batch.** This is identical on the wire to nested messages. With the generated type, one
  invalid string would fail a whole batch, and 4 MiB of empty list elements would decode to hundreds of MiB.
- **The byte budget is released per request.** One reservation per batch is cheaper, but one request to an unreachable
  region would hold its whole batch's bytes for 10 s. Rejected by reasoning, not measured.
- **SDK.** Callers insert into one locked state machine, and the connection takes whatever is queued when it can write. A
  driver task behind a channel would add a wake-up in each direction; it was not built.
- **Heartbeats instead of HTTP/2 keepalive for failover.** A keepalive timeout closes the connection, so a short one turns a
  scheduling delay into a loss of every reply in flight. A silent gateway keeps its stream and can still complete its calls.
- **A retry budget.** With backoff alone, the refused backlog of a 30 s deadline retries once a second, which is up to 30
  times the excess load (by calculation).

## Measurements

A temporary program, not kept: the SDK and a gateway in one process, one thread each, over loopback, with mimalloc, 4,000
closed-loop callers and a stub cluster that answers at once. CPU is thread time per commit. The 32-core AMD EPYC machine
had a load average of 60 to 90, so these figures are pessimistic and rates were not comparable. Three alternating runs:

| Batch limit | Bundle | Gateway | SDK, with its caller |
|---|---|---|---|
| 1,024 requests, 64 KiB of results (kept) | one add | 1.85 to 1.99 µs | 2.93 to 3.33 µs |
| | check, add, set of 100 bytes | 2.80 to 3.00 µs | 4.03 to 4.27 µs |
| 256 requests, 256 results | one add | 1.87 to 1.96 µs | 3.34 to 3.63 µs |
| | check, add, set of 100 bytes | 2.73 to 2.84 µs | 4.32 to 4.50 µs |

The guess that smaller batches would gain by staying in the CPU cache was wrong. A lone commit took 50 to 230 µs at p50.

At top scheduling priority, with a load average of about 40, one stream carried 222,000 to 428,000 adds/s with one SDK thread,
which was the bottleneck. Three SDK threads on one client gave 280,000 to 414,000 adds/s at 4.3 to 6.1 µs each, so a load
generator should use one client per thread. 500,000/s on a single stream was not reached.

The gateway misses the 1 µs goal. Its profile is flat: allocation, protobuf decoding, two `postcard` encodings of the bundle
(for the hash and for the request), and the decoding and encoding of the reply. The remaining option is to transcode between
protobuf and `postcard` without building the types. That would duplicate the schema by hand to save perhaps 1 µs of a 35 µs
budget, so it was not done.

## Rules and parameters at `230ec7ec`

### Choice of the gateway

Give the client the URLs of all nodes of its region. Calls rotate over them, except that a database has a preferred gateway: its
leader, or the node whose link to the home region ends at its leader. Replies name that gateway, and the
client remembers it for up to 400,000 databases. This saves the hop between two nodes, whose cost [grows with the region](../measurements/earlier-scale.md#node-count).

- Per 100 ms, a gateway gets by preference at most 32 calls plus twice its even share, so a hot database is still spread.
- The polls of a change feed stay on one random gateway, because each gateway fetches a feed once for all its subscribers. A database's
  concurrent polls are spread in groups of 8. They avoid a gateway for 5 minutes after it has refused one or let it time out.
- A database on a [dedicated shard](../../docs/operating/placement.md) has no preferred gateway, nor has a local database in a region of under 4 nodes.

New calls avoid a **slow gateway**. After every 64 calls to a gateway, at most 10 times per second, the client requests `/healthz` from it and from another
at once. It adds the header `kuroshio-penalty-ms`, with which a node reports a delay that its clients cannot measure. A gateway that is 20 ms slower three times
in short succession is avoided until it has been as fast for about 5 s. At most a third of the gateways, or one of two, are avoided. Retries and feed polls may use any.

### Retries and failover

All attempts of a call carry the same request id, and a reply to any of them completes the call.

| Event | Reaction |
|---|---|
| A connection breaks | Its calls move to other gateways at once. It is opened again in the background |
| A gateway that owes replies sends nothing for `silence_timeout` | Its calls move to other gateways, and it gets no new ones until it sends again |
| No reply within `attempt_timeout` | The request goes to the next gateway. Polls of `watch_changes` get 5 s more. Administrative changes get 10 s more while their gateway answers probes |
| The database is [overloaded](../../docs/internals/overload.md) | Its calls of that class, new ones too, wait in the client for credits. Once that backlog has grown for `overload_timeout` and needs as long to drain, its excess is `Unknown` with `Overloaded`, or with `Unavailable` if an earlier attempt may take effect. Other databases are not affected |
| Another retryable refusal | The request goes to the next gateway after a random backoff that doubles from 20 ms to 1 s |
| `total_timeout` passes | `Unknown`, with the reason of the last refusal or `Timeout` |

After silence, a timeout or `Unavailable`, the client requests `/readyz` on the gateway's connection. The check fails on a 503, if the
stream reports an unready node, if the connection receives nothing for half of `attempt_timeout` (at least 1 s), or if the stream has been
silent for `connect_timeout`. It is then repeated every second, and calls try the other gateways first. A new connection replaces the old one
if it gets a better response, as behind a load balancer that has excluded the node. An administrative call leaves the old connection
no earlier than 1 s for every 4 KB of its request after its start, or two thirds of `total_timeout`, because a slow upload delays the probe.

Retries after a timeout or refusal draw from a budget, so that they do not multiply an overload: a burst of 10,000, then
`min_retries_per_s` plus one for every ten answered calls. A call that drew from it and is answered gives one back. A database
leaves 5 retries to the others for each that it owes, up to 500.

Requests of 4 KiB or more, feed polls and reads of ranges or several keys are not sent again while their stream is busy with a transfer,
for up to two thirds of `total_timeout`, nor to a gateway that still owes them a reply. The exception is a gateway that has carried a similar
amount quickly in the last 30 s: it gets the call after `attempt_timeout`. Raise `total_timeout` if your link needs longer
for one call. A page of `watch_changes` may take any time. Each such stream holds about 4 KiB on a gateway; beyond half of its
[memory for requests](../../docs/reference/configuration.md#memory), polls are refused and retried, which delays their events.

| `ClientConfig` field | Default |
|---|---|
| `attempt_timeout` | 2 s |
| `total_timeout` | 30 s |
| `overload_timeout` | 700 ms |
| `connect_timeout` | 5 s |
| `silence_timeout` | 300 ms, plus the time that opening the stream took |
| `min_retries_per_s` | 1,000 |
| `max_pending_call_count` | 1,000,000; further calls are `Unknown` with `Overloaded` |
| `allow_plaintext` | `false`: an `http` URL must be a loopback address, so that the token never crosses a network unencrypted |
| `authority_pem` | None: `https` URLs use the system's root certificates |
| `transaction_cache_bytes` | 64 MiB |
| `max_transaction_run_count` | 20 |
