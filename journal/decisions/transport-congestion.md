# Congestion control and failure detection between regions

## Problem

Loss-based controllers collapse at 1% random loss, and copies multiply the load exactly when a link is full. The
controller must ignore random loss, find a real bottleneck, and drop copies before it delays first transmissions.

All figures are from `echo_benchmark` at 150 ms and 1% loss, without retries, on a shared 32-core AMD EPYC VM.

## A busy CPU looks like a queue

The first controller reduced its window after three rounds with 20 ms of extra delay. At load average 66 that happened
on links without a bottleneck. The window fell to the current rate, a backlog formed, and copies were suspended.
Its rule for adopting a new base RTT could also adopt its own standing queue, which probably explains the loss in the first row.

Three changes were made together: the threshold is 60 ms while less than a third of the window is used; a second
consecutive reduction halves the window before the base RTT may change; and the initial window is 16 MiB instead of 8, so that
pacing does not turn a burst of large messages into a backlog.

Each cell: unanswered / refused. The capped link is offered 30,000 requests/s each way, about 90 Mbit/s per transmission.
Without copies, 2% are unanswered.

| Case | Before, load 66 | After, load 50 | After, load 65 | After, load 105 |
|---|---|---|---|---|
| 50 Mbit/s | 13.8% / 50% | 2.0% / 60% | 2.3% / 55% | 21% / 68% |
| 130 Mbit/s | 2.7% / 4.9% | 2.0% / 0% | 8.1% / 3.3% | 36% / 60% |
| 260 Mbit/s | 1.4% / 5.6% | 0.03% / 0% | 5.3% / 3.5% | 17% / 43% |
| No cap, 64 KiB, 3% loss | 1.4% / 0.7% | 0.02% / 0% | 0.2% / 1.2% | 4.3% / 19% |

A run at `nice -n -20` behaved as designed. The 130 Mbit/s link carried everything without copies (2.0% / 0%, p50 excess
2.8 ms), the 260 Mbit/s link carried one copy (0.02% / 0%, 3.6 ms), and the 50 Mbit/s link refused the excess (2.0% / 53%,
48 ms) with 85% of its bandwidth used for UDP payload. At equal
load, only the first and last rows improved. **A thread that is starved for hundreds of milliseconds is still taken for
congestion.**

[throughput-overload.md](throughput-overload.md) has a capped link under the whole system, and the changes that it caused.

## Copy suspension

A fixed 30 s suspension would make every false detection cost 30 s of retries. The limit is instead the number of copies
that fit in the measured bottleneck, and it lasts 2 s, then 8 s, then 32 s if the bottleneck recurs. Each expiry overloads
the link for about three rounds: a 4 s run with early expiries left 10.5% unanswered at 130 Mbit/s. That run doubled the
duration; it is now quadrupled. Competing flows, and the effect of a bulk transfer on latency, were not measured.

## Failure detection: three wrong guesses

1. *No packet for RTT + 300 ms after a send means that the peer is dead.* On a quiet link one acknowledgment covers the
   send, and it is lost 1% of the time. Detection now needs three sends that are acknowledged separately.
2. *The initiator can send once its handshake is complete.* If its last flight is lost, the acceptor discards the datagrams
   and all their copies. 27 nodes at 3% loss reported 8 false disconnects in three starts. The initiator now waits for
   `HANDSHAKE_DONE`, which costs one more round trip per connection; three later starts reported none.
3. *A 3 s handshake timeout speeds up recovery.* With starved threads, handshakes timed out and restarted for a whole run,
   and 73% of requests were unanswered. The 3 s now apply only until the peer's first packet.
