# The fixed cost of a small node, and its tail

The goal for `arcade.toml` on Pinned-18 was 140 µs per transaction, with a commit p50 of 13 ms and a p99 of 20 ms above the RTT. **The latency was reached only
at 520 µs, and nothing came near the CPU goal.**

## Method

Model-run on an otherwise idle 32-core AMD EPYC VM, without link-time optimization. Two clusters ran side by side, each with 3 regions of 4 one-core nodes and 4 cores
for its load: 15,000/s on 6,000 databases with 66 subscribers, 1% loss and an 8 ms fsync, for 9 s after 5 s. A temporary build read constants from the environment.
Steal time was at most 2 s. No run had a violation or an unknown outcome. Each cell has the runs of one variant.

| Variant | Commit p50/p99 | Read p50/p99 | CPU, µs |
|---|---|---|---|
| Before: the range of 8 runs | 16.6–17.6/22.5–51 | 6.3–6.9/11.1–41 | 263–293 |
| **No pause in the SDK**, as in all rows below | 15.4/21.1, 17.5/33 | 5.1/10.3, 5.7/20 | 291, 272 |
| A tick of 0.8 ms in place of 1.6, and rounds after 0.3 ms | 14.3/22.7, 14.3/46 | 3.8/12.1, 3.7/35 | 355, 365 |
| A tick of 0.5 ms | 13.9/20.1, 14.8/41 | 2.9/7.3, 3.5/30 | 389, 416 |
| The same with 4 overlapped syncs; with 5 | 13.5/19.0; 18.1/71 | 3.0/7.4; 4.8/59 | 427; 410 |
| The same, and barriers ask one follower | 14.0/19.1, 16.4/57 | 3.2/7.7, 5.2/45 | 419, 372 |
| No tick | 12.5/17.7 | 1.7/6.8 | 524 |
| Overlapping heartbeat rounds after 0.3 ms in place of 2 | 15.9/21.8, 16.1/22.6 | 5.2/10.6, 5.5/11.4 | 284, 315 |
| The same, and barriers ask one follower | 15.8/21.9 | 5.6/10.3 | 290 |
| Sockets are written before the sync starts, and every sync ends a tick | 15.8/22.0, 15.8/24.3 | 5.5/10.5, 5.4/14.6 | 299, 295 |
| A time slice of 2 ms for the loop | 15.8/22.3, 16.5/35 | 5.5/10.8, 6.1/24 | 299, 303 |
| Apply at nice +10 | 17.2/25.6, 16.0/31 | 5.5/10.6, 5.7/20 | 292, 285 |
| Apply a third as often | 15.5/22.1, 16.1/27 | 5.3/11.1, 5.6/16 | 284, 291 |
| No transparent huge pages | 15.6/21.8, 19.4/41 | 5.4/10.4, 7.6/28 | 307, 294 |
| Watermark files a thousandth as often | 15.9/21.8, 16.1/41 | 5.4/10.6, 5.9/31 | 299, 296 |

## What was kept

| Bottleneck and evidence | Change | Its own gain |
|---|---|---|
| A request waited for the SDK's pause, and then for the gateway's tick | No pause | 1.4 ms at p50 and 1.7 at p99 in one pair, for 13 µs and 0.6 packets. The other pair gained only 0.8 ms for reads |
| Nodes made 207 to 321 syncs/s. Fifteen slow syncs lowered the overlap for up to 9 s | [Early retries](../decisions/log.md#choosing-the-overlap) | 310 to 321 syncs/s in all 10 later runs. Runs below 230 had a p50 about 1 ms higher |
| The background threads took 14 µs | Apply after 250 ms, or 1 s on a busy shard; watermark files on their own threads | About 4 µs for a third of the applies. The watermarks had cost about 3 µs there, and their new cost was not isolated |
| One health probe of the SDK enabled immediate TCP acknowledgments on its connection for good | Probes leave them off | Bare acknowledgments on client connections fell from 1.37 to 0.75 per transaction, in the pair below |

**The total did not fall.** With the first three changes, and with feed relays, follower reads and the SDK's new probes, 10 runs took 315 to 340 µs and 4.5 to 4.9 packets.

With few transactions there is no gain either. One pair ran `uniform.toml` at 37/s on each of 12 unpinned nodes, on a busy host. `7f76b1bd` and `aeea5667`, which has these
changes and others, both took 35 wake-ups and about 5,900 µs per transaction, with 14.3 and 14.9 packets.

## The tail

- **The p99s above 30 ms came from the load generator.** We first suspected the links' congestion window, and then page faults. In 10 further runs, the five on cores 16 to 31 had a p99
  of 35 to 140 ms with a send delay of 15 to 94 ms. The other five had 21.6 to 22.9 ms with 1 ms. Why the generator stalls there is unknown.
- **The watermark files' fsyncs caused no visible stall.** Without them the commit p99.9 was 25.8 ms, and with them 25.3. In every slow run the reads were as late as the commits,
  so none had the shape of a disk stall. The stalls of earlier measurements thus remain unexplained; `kuroshio_log_max_sync_seconds` now shows one.
- Without ticks the p99 is 3.4 ms lower. By estimate, the rest above the sync's 8.8 ms is up to 3 ms until the next sync, and 3 ms or more until the copy of a lost packet.

## Where the CPU goes

A tick costs about 100 µs before its first request, because it makes three shard turns, two TLS writes and about ten system calls with cold caches. A sync costs 200 µs.
Shares of a profile with call graphs, from a busy host whose ticks were longer:

| Part | % | Its largest item |
|---|---|---|
| Shard turns | 25 | The pipeline, 12 |
| Gateway and client sockets | 20 | `writev`, 3 |
| Links between regions | 16 | `sendmmsg`, 4 |
| Log | 11 | `fdatasync`, 6. The threads' wake-ups and the emulated delay are 1.4 |
| Links within a region | 10 | `writev`, 4 |
| Apply and watermarks | 8 | The memtable, 3 |
| Pauses, phases and `epoll` | 5 | |

## Not built

| Option | Reason |
|---|---|
| One log thread with `io_uring` | The kernel runs each `fdatasync` on a thread of its own, so it could save only the 1.4% above |
| Direct I/O for the log | Frames share blocks, so their writes could not overlap. Padding changes the format, for an estimated 5% |
| One message per peer and tick | All shards already share one write per peer and tick |
| Ticks and syncs in phase on all nodes of a region | An estimated 1 ms for 30 µs, and only with precise clocks |
