# Timeouts for messages that are slower than any timeout

## Problem

Every retransmission timer between nodes measured the time since a message was queued. On a link of 10 to 50 Mbit/s, a message of 1 to 20 MB
outlasts each of them, and its copies delay the next message further.

## Options

| Option | Result |
|---|---|
| Timeouts that grow with the size | The router had one, for 2 MB/s. It knows neither the rate nor the backlog |
| Probes on the same stream as the data | Snapshots had them. They prevent copies, but the receiver hears nothing meanwhile |
| Small pieces of large records | Not built. It changes each format, and does not help behind another shard's backlog |
| The sender sees whether the transport still references the buffer | Chosen. `TransitTracker` needs no callback, and every path that loses a message also releases it |

A reference alone proves no progress: QUIC holds the data for a dead peer for 8 s, and a stream of a low priority could starve. So the router also
pings the peer of a request in transit, a requester needs periodic announcements, and each stream has a minimum share.

## Timers

| Timer | Now |
|---|---|
| Retransmission of a request | Restarts with each message of the peer while the request is in transit |
| Retransmission and deadline while a result is in transit | Suspended by `ResultFollows`; copies of the request are ignored |
| Suspicion of an ingress | Moves no request whose result was announced in the last 600 ms, and queues no second copy for one peer |
| Deadline of a client's large request | Withdraws a request that is still queued, and awaits one whose transfer has begun |
| Deadline of a move's step, 15 s | Restarts like the retransmission |
| Stall of a move, 60 s | An advanced cursor of the target also counts as progress |
| Probe of a follower, and its report of a gap | Neither repeats entries that are in transit |
| Abandonment of a snapshot, and overdue requests | Suspended while an offer waits behind chunks; the source sends `KeepAlive` |
| Catalog pages from a peer, 3.5 s | Unchanged: a page has 96 KiB and precedes tenants' traffic |
| Catalog pages from its shard | Routed results, as above |
| Heartbeats, votes, recovery, status surveys | Unchanged: small, and of the first two priorities |

Datagrams still precede all streams, so the router extends a deadline by at most 5 min.

## Failed attempts

With a fixed deadline, 40 clients with commits of 960 kB at 20 Mbit/s got 20 outcomes and 105 timeouts in 35 s: the link carried each request just as
it expired. Awaiting a transfer that has begun gave 38 and 84 (one run each).

A share of the writes to quinn was not enough for a stream: quinn sent the written bytes of a lower priority only after all 32 MiB of a higher
one. A stream now also gets the highest priority for the bytes of its share.

## Costs

A message of 16 KiB or more costs two or three small allocations, and a replica's result of that size takes a router's lock. Beside a bulk
transfer, a large entry or result gets four fifths of the stream bandwidth instead of all.
