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
