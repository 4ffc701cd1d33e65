# Redundancy between regions

## Problem

At 1% loss each way, 2% of round trips lose a packet. Any recovery by retransmission therefore puts p99 at two round
trips. Without copies, 1.96% of echo requests were unanswered. The design must repair loss without feedback, also
for outages and for 64 KiB values, at a low cost in packets.

## Method

`examples/echo_benchmark.rs` of `kuroshio-transport`, 150 ms RTT, no retries, 15 s of warm-up and 30 s measured. Small
messages: 6 nodes, 200 requests/s per link and direction, 300 + 60 bytes. Large: 2 nodes, 100 requests/s each, 64 KiB.
All variants of a table ran at the same time, on a 32-core AMD EPYC VM shared with builds and other benchmarks.

The tables show the run at load average 50. Two repeats ran at load averages 65 and 105. Their p99 was 23 to 640 ms even
for small messages, with or without loss, so they measure CPU starvation. At 65 the bytes and unanswered fractions for small
messages agreed with the tables. At 105, adaptive links left up to 0.4% of small and 4.8% of large requests unanswered.
**Nothing here was measured on an idle machine.** The no-loss row shows the noise: its p99 is 10 ms.

## Fixed against adaptive

Each cell: p99 excess in ms, unanswered requests, bytes per request.

| Loss | Fixed, 1 copy | Fixed, 2 copies | Adaptive |
|---|---|---|---|
| None | 10.3, 0%, 804 | 12.1, 0%, 1,190 | 10.3, 0%, 805 |
| 1% | 13.8, 0.018%, 804 | 12.0, 0%, 1,191 | 11.0, 0.012%, 837 |
| 3% | 13.6, **0.18%**, 808 | 13.3, 0.002%, 1,192 | 13.7, 0.007%, 1,182 |
| 20 ms outages | **none, 1.65%**, 804 | 24.7, 0%, 1,189 | 25.8, 0.005%, 1,191 |
| 40 ms outages | not run | not run | 27.6, 0%, 1,577 |

One copy fails p99.9 at 3% and p99 under outages. Two copies always work here, but send 42% more bytes and 12% more
packets than adaptive at 1% loss. **Adaptive is the default**, and starts at two copies.

The receiver records which transmission delivered each unit. That is the residual loss of every lower copy count,
so neither a loss rate nor an outage length has to be estimated. Feedback takes two bits of each datagram header.
Limits: a link needs 2,500 units before it drops to one copy, a link without reverse traffic never adapts, and
the first outage after a long period without loss is only partly repaired.

`min_copy_count = 0` reduced a link without loss from 805 to 424 bytes per request, but CPU only from 136 to 131 µs.
It is off because a gap is counted as lost only after 1 s, and until then every loss costs a retry.

## Copies against parity, 64 KiB requests

Each cell: unanswered requests, kB per request.

| Loss | One full copy | Parity (`2 + k/8` fragments) | Adaptive: parity, then full copies |
|---|---|---|---|
| 1% | 0.60%, 136 | 0%, 79 | 0%, 78 |
| 3% | 4.1%, 136 | 0.13%, 79 | 0.017%, 122 |
| 20 ms outages | 0.97%, 136 | 1.0%, 79 | 0.068%, 180 (p99 30.7 ms) |

A copy fails if any one of 51 fragments is lost twice; parity tolerates any 8 losses. Parity is both smaller and more
reliable, at about the same CPU (905 against 975 µs). It does not survive an outage, because the fragments leave within a few
milliseconds, so later copies repeat all fragments.

Parity across small messages was not built. With one message per packet and 5 ms between packets, a parity group
would take longer to fill than the latency budget allows (an estimate).
