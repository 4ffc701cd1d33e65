# Redundancy between regions

## Problem

At 1% loss each way, 2% of round trips lose a packet. Any recovery by retransmission therefore puts p99 at two round
trips. Without copies, 1.96% of echo requests were unanswered. The design must repair loss without feedback, also
for outages and for 64 KiB values, at a low cost in packets.

## Method

`examples/echo_benchmark.rs` of `kuroshio-transport`, 150 ms RTT, no retries, 15 s of warm-up and 30 s measured. Small
messages: 6 nodes, 200 requests/s per link and direction, 300 + 60 bytes. Large: 2 nodes, 100 requests/s each, 64 KiB.
All variants of a table ran at the same time, on a 32-core AMD EPYC VM shared with builds and other benchmarks.

The tables show one run at `nice -n -20`. Three runs at normal priority, at load averages 50, 65 and 105, were worse. At 50,
adaptive p99 was 10 to 28 ms for small messages, and the ranking was the same. At 65 and 105, p99 was 23 to 640 ms with or
without loss, which measures CPU starvation; at 105, adaptive links left up to 0.4% of small and 4.8% of large requests
unanswered. Nothing was measured on an idle machine: the no-loss row shows the remaining noise.

## Fixed against adaptive

Each cell: p99 excess in ms, unanswered requests, bytes per request.

| Loss | Fixed, 1 copy | Fixed, 2 copies | Adaptive |
|---|---|---|---|
| None | 6.0, 0%, 810 | 6.0, 0%, 1,195 | 5.9, 0%, 812 |
| 1% | 7.6, 0.015%, 810 | 7.3, 0%, 1,196 | 7.5, 0.019%, 897 |
| 3% | 9.8, **0.20%**, 813 | 10.4, 0%, 1,199 | 9.6, 0.005%, 1,198 |
| 20 ms outages | **none, 1.2%**, 809 | 24.9, 0.007%, 1,193 | 24.2, 0.012%, 1,211 |
| 40 ms outages | not run | not run | 27.4, 0%, 1,581 |

One copy fails p99.9 at 3% and p99 under outages. Two copies always work here, but send 33% more bytes and 8% more
packets than adaptive at 1% loss. **Adaptive is the default**, and starts at two copies.

The receiver records which transmission delivered each unit. That is the residual loss of every lower copy count,
so neither a loss rate nor an outage length has to be estimated. Feedback takes two bits of each datagram header.
Limits: a link needs 2,500 units before it drops to one copy, a link without reverse traffic never adapts, and
the first outage after a long period without loss is only partly repaired.

`min_copy_count = 0` reduced a link without loss from 812 to 428 bytes per request, but CPU only from 127 to 118 µs.
It is off because a gap is counted as lost only after 1 s, and until then every loss costs a retry.

## Copies against parity, 64 KiB requests

Each cell: unanswered requests, kB per request.

| Loss | One full copy | Parity (`2 + k/8` fragments) | Adaptive: parity, then full copies |
|---|---|---|---|
| 1% | 0.40%, 136 | 0%, 79 | 0.017%, 79 |
| 3% | 4.5%, 136 | 0.11%, 79 | 0.016%, 117 |
| 20 ms outages | 0.94%, 136 | 1.9%, 79 | 0%, 157 (p99 26.2 ms) |

A copy fails if any one of 51 fragments is lost twice; parity tolerates any 8 losses. Parity is both smaller and more
reliable under independent loss, at about the same CPU (797 against 830 µs). It does not survive an outage, because the fragments leave within a few
milliseconds, so later copies repeat all fragments.

Parity across small messages was not built. With one message per packet and 5 ms between packets, a parity group
would take longer to fill than the latency budget allows (an estimate).

## Rules and measurements at `230ec7ec`

### Network

Nodes exchange best-effort messages through `kuroshio-transport`. A message arrives at most once, unmodified,
with the authenticated id of its sender. It may be lost or reordered, and the layers above retry.

Each node listens on one peer port, for both TCP and UDP. The transport requires Linux. Set `net.core.rmem_max`
and `net.core.wmem_max` to at least 4194304; the node logs a warning if its receive buffer is smaller.

| Traffic | Protocol | Cost of a lost packet |
|---|---|---|
| In a region | TCP | A TCP retransmission |
| Between regions, up to 1,088 KiB | Redundant QUIC datagrams | Normally 3 to 10 ms; 22 to 29 ms after an outage |
| Between regions, larger or bulk | QUIC streams | A round trip |

A message above 128 KiB also takes a stream behind a backlog of 4 MiB, and for 30 s after its link has lost heavily or met a bottleneck.
Otherwise smaller messages overtake its datagrams.

### Priorities

| Priority | Messages | In a region | Between regions |
|---|---|---|---|
| Control | Heartbeats, acknowledgments, votes and routers' probes | The primary connection, whose failure is reported | Datagrams |
| Replication | Log entries, the catalog's traffic and status surveys | The primary connection | Datagrams, or its own stream |
| Normal | Tenants' requests and results. Those of at most 2 KiB go first | The primary connection | Datagrams |
| Large | Requests and results above 128 KiB | Its own connection | Datagrams, or its own stream |
| Bulk | Snapshots, and chunks of moves | Its own connection | Its own stream |

The first three priorities share each write, in this order. On a saturated link a lower one still gets about a fifth. In a region, a message
also overtakes one that is partly sent, and the socket accepts only 128 KiB of unsent data, so a backlog stays where it can be overtaken.
Packets that a slower router has queued cannot: 64 KiB occupy a path of 100 Mbit/s for 6 ms.

A node keeps the primary connection to every node of its region open, so that `status` sees a failed link. The others are opened on first use.

### Authentication

Both protocols use mutual TLS 1.3 with the cluster's certificate authority. A certificate names one node:
`node-INDEX.region-REGION.kuroshio.internal`. A connection is refused if the certificate names another node or
has another issuer, or if the peer does not offer the ALPN protocol `kuroshio/7`. At 256 pending handshakes of TCP, or 1,024 of QUIC,
a new one replaces the oldest of the address that has the most.

New credentials apply to later handshakes. To replace the authority, first put both authority certificates in
every node's `authority_file`. Certificates do not expire, and the key exchange is not post-quantum.

A node refuses the certificates of the removed nodes in its copy of the catalog, and keeps their ids with its [watermarks](../../docs/internals/replication.md#watermarks), which outlive the data disk. Until it has a copy, as after a start with an
empty disk, it serves no other node's requests.

The refusal tells a removed node of its removal. It then fails `/readyz`, ends its streams, and answers `unavailable` to scoped tokens and for every database.
A replaced machine that returns does the same: of two processes of one node, the peers in its region accept only the one at its peer address.
While that address is silent, refuses connections or cannot be resolved, they accept no process other than the last one that they knew.
A peer that does not know the address yet checks the process when it learns it.

### Congestion

The congestion controller ignores random loss. It reduces its window after three consecutive round trips with a
standing queue or more than 10% loss. When bandwidth is short, copies are dropped first. If more than 48 KiB still
wait after 100 ms, the link reports `is_congested`, and messages older than 1 s are dropped.

A queue together with heavy loss reduces the window within 150 ms, and the link then continues at the measured rate. While a link has a measured bottleneck, the
gateway [queues](../../docs/internals/overload.md) the new requests that would lengthen its send queue beyond 40 ms, and `is_congested` needs three times that.

Streams use at most half of the window and 8 MiB per round trip, and datagrams precede stream data in every packet.
On a saturated path both still share the queue of the bottleneck router.

### Failure detection and limits

| Event | Detected |
|---|---|
| Process ends, same region | When the kernel closes its connection |
| Host or path fails, same region | After 3 s without a TCP acknowledgment |
| A leader of the same region is paused or unreachable | By a [liveness probe](../../docs/internals/replication.md#liveness-probes). Each node has a thread for them, and a TCP connection to each node whose shards it has followed |
| Peer is silent, other region | After RTT + about 300 ms under continuous traffic; otherwise after about 8 s |
| Peer restarts, other region | By a stateless reset, one round trip after the next packet (keep-alive: 3 s). Its key is in `data/reset-secret`, which a start creates |

| Limit | Value |
|---|---|
| Message size | 256 MiB |
| Send queue, per peer and class | The [share of all send queues](../../docs/reference/configuration.md#memory), and at most 32 MiB for normal messages; 1 MiB while that share is used up. Further messages are dropped |
| Wait for a connection | 3 s; a new connection between regions takes two round trips |
| Delay between connection attempts | 10 to 250 ms; an unanswered attempt lasts 0.5 s (TCP) or 3 s (QUIC) |
| Idle connection that is not kept warm | Closed after 60 to 120 s |

A node resolves a peer's DNS name when it learns of the peer, and for every connection attempt. If a lookup fails or takes over 100 ms,
the attempt uses the last known addresses. They are kept in memory, so only a starting node and a new peer need DNS.
Until it can resolve them, a starting node has no connection to the peers in its region.

### Emulation

`Emulation` limits and drops the packets that a node sends to other regions, and delays those that it receives from them,
in-process. A packet is never early, and is late by at most one [tick](../../docs/concepts/architecture.md#ticks) of the receiver.

| Field | Meaning |
|---|---|
| `rtt_ms` | Round-trip time to each region, up to 1,000; each side adds half |
| `loss_percent` | Percentage of packets dropped |
| `loss_burst_ms` | 0 for independent loss; otherwise the length of outages, which total `loss_percent` of the time |
| `bandwidth_mbit_per_s` | Optional limit from this node to each region, with a 100 ms drop-tail queue |

### Measured figures

```sh
cargo run --release -p kuroshio-transport --example echo_benchmark -- \
    --regions 2 --rate 3600 --warm-up-s 15 --duration-s 30 --loss-percent 1
```

Echo at 150 ms RTT without retries, 300-byte requests and 60-byte replies. One run at `nice -n -20`, on a 32-core AMD EPYC
VM that ran other work. Without priority the tails are longer; see [the journal](transport-redundancy.md).
That run batched its events every 500 µs, as a busy node does; the command handles each event at once.
The 64 KiB rows use `--nodes-per-region 1 --rate 200 --request-bytes 65536`.

| Loss each way | Latency minus RTT in ms, p50/p99/p99.9 | Unanswered | UDP payload bytes per request |
|---|---|---|---|
| None | 1.4/5.9/9.5 | 0% | 812 |
| 1% | 1.4/7.5/11.9 | 0.019% | 897 |
| 3% | 1.4/9.6/25.0 | 0.005% | 1,198 |
| 1% in 20 ms outages | 1.4/24.2/29.6 | 0.012% | 1,211 |
| 1%, 64 KiB requests | 1.3/9.7/16.4 | 0.017% | 78,595 |
| 1% in 20 ms outages, 64 KiB requests | 1.3/26.2/32.9 | 0% | 157,006 |

With 27 nodes at `--rate 125000`, a request and its reply cost 75 to 96 µs of CPU on both nodes together, including load
generation and emulation (three runs). An idle node with 24 warm links (`--rate 0`) uses 0.24% of a core.
