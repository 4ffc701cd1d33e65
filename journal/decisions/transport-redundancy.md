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
