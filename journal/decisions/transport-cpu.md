# CPU cost of links between regions

## Problem

A node has up to 24 active links with only 100 to 1,000 messages/s each. Few messages share a packet, so the cost is
packets, system calls and wake-ups, not bytes.

## Choice

One task per node drives `quinn-proto` directly, with one `timerfd`, `recvmmsg`, `sendmmsg`, GSO and GRO. The `quinn`
crate's task and millisecond timer per connection were not built or measured. Acknowledgments are requested every 32
packets or 50 ms.

The task first had a polling mode, `redundancy.coalescing_window_us`: above one event per window, it removed its socket from
epoll and ran once per window. That is the window of the tables below. The node later got an event window for its whole event
loop ([event-coalescing.md](event-coalescing.md)), which also covers this task, so the polling mode and its setting were removed.
`echo_benchmark` has no event window, and corresponds to the rows "Window 0".

## Measurements

27 nodes in one process, 150 ms, 1% loss, two copies (the runs are too short to adapt), 4 s. CPU is per request and
reply, on both nodes, and includes a load generator that wakes each node every millisecond. The 32-core AMD EPYC VM was
shared. A starved thread batches more, so the runs with the worst latency have the *lowest* CPU.

50,000 requests/s, one run each at normal priority, load average 27 to 31:

| Variant | p50/p99 excess in ms | Packets | CPU in µs |
|---|---|---|---|
| Window 0 | 2.7/15.2 | 2.28 | 94 |
| **Window 500 µs** | 2.0/17.5 | 2.35 | 102 |
| Window 1,000 µs | 3.0/13.2 | 2.26 | 87 |
| Window 2,000 µs | 5.5/14.2 | 2.18 | 78 |
| Window 500 µs, no piggybacking | 1.7/5.4 | 5.09 | 160 |
| Window 500 µs, no copies | 1.6/none | 1.84 | 100 |

125,000 requests/s, three alternating runs of 3 s at `nice -n -20`:

| Variant | p50 excess in ms | p99 excess in ms | Packets | CPU in µs |
|---|---|---|---|---|
| Window 0 | 0.5, 1.0, 2.8 | 6.0, 15.8, 14.4 | 1.9 | 86, 96, 75 |
| **Window 500 µs** | 1.5, 1.6, 1.6 | 6.7, 8.4, 7.2 | 1.9 | 61, 62, 62 |
| Window 1,000 µs | 2.7, 2.7, 2.9 | 8.9, 8.6, 9.8 | 1.8 | 40, 50, 51 |
| Window 500 µs, no piggybacking | 2.0, 1.6, 1.7 | 8.2, 6.6, 5.3 | 4.0 | 72, 79, 80 |

The same comparison at normal priority and load average 39 to 70 was unusable: medians of 2 to 17 ms and 33 to 64 µs, in
no consistent order.

- **Piggybacking** halves the packets. It saves 21% of CPU at 125,000/s and 36% at 50,000/s, where two copies cost about as
  much as none. It adds up to 7 ms after a loss.
- **The window** saves wake-ups, not packets. 500 µs saves 28% at 125,000/s and nothing at 50,000/s. 1,000 µs saves a further
  15 to 20% and adds 1.2 ms. The default was 500 µs because the 8 ms disk leaves only about 3 ms of the median's budget.
- The cost is mostly per wake-up: 2.5 times the rate costs only about 1.5 times the CPU. In a profile at 50,000/s, the kernel
  had 46%, with 17% in the task switch and an unlock function. No user-space function had more than 2.4%.
- One link at 30,000 requests/s each way, with full packets, costs 7 to 10 µs per request. Fewer, busier links are the
  remaining way to lower the cost. TCP among 3 nodes at 50,000/s costs 5 to 11 µs.

## Idle links

The first version used 0.80% of a core per node with 24 warm links. Two nodes that keep each other warm open two
connections, and both had keep-alives every 2 s. Closing the duplicate and using 3 s gave 0.24 to 0.35% (five runs; the two
changes were not measured separately). TCP uses kernel keep-alives, which cause no wake-ups.
