# The order of a tick, and the cost of a wake-up

**We lowered the p99, and hardly the fixed cost.** The goals of 140 µs and a median of 13 ms lie at opposite ends of the tick length, and no variant approached both.
[The priority of the apply](apply-priority.md) covers the tail of busy nodes.

## Method

Model-run on a 32-core AMD EPYC VM that compilers shared, without link-time optimization, with 1% loss and an 8 ms fsync. Latencies are those of remote requests, in ms above
the RTT. In a *sweep*, all nodes of one cluster change variants every 0.4 or 0.9 s by the wall clock, for 30 to 52 s. **Its noise is about 3% of the CPU time and 1 ms at p99**,
which is more than most effects below. No run had a violation or an unknown outcome.

## What a wake-up costs

| A throwaway C loop | µs |
|---|---|
| The CPU time of one sleep of 1 ms | 26 |
| Following 500 pointers: repeatedly; after a VM exit; after that sleep | 1; 2; 12 to 15 |
| The CPU time of a write of 3 KB and its sync, every 2.5 ms: with folios of 64, 16 and 4 KiB | 130; 122; 126 |
| The same with `O_DIRECT`; also with `O_DSYNC` | 117; 108 |

So every tick starts with cold caches, and each stage costs per activation rather than per transaction. At 1,250/s a node makes 920 polls, 2,200 TCP writes and 3,000 Raft
messages per second: nearly every transaction activates every stage by itself. A third of the time is in the kernel. The log takes 15 to 20%, three quarters of it inside `pwrite` and
`fdatasync`, which waits for the disk 2.7 times. Direct I/O would therefore save about 2% of a node, and one thread under 2%. Neither was built.

## `arcade.toml`, 12 one-core nodes at 1,250/s each

One sweep, with 4.7 s of steal. The median omits the slowest third of the intervals.

| Variant | CPU, µs | Packets | Commit p50/p99 | Read p50/p99 | Kept |
|---|---|---|---|---|---|
| `230ec7ec` | 375 | 4.81 | 15.8/24.8 | 5.6/13.6 | |
| Raft messages are a tick's first writes, and the clients' its last | 376 | 4.98 | 15.7/23.4 | 5.3/12.1 | Yes |
| Feed pages, and job results that a turn has consumed, cause no further poll | 376 | 4.68 | 16.0/24.7 | 5.7/13.1 | Yes |
| A sync may start after 75% of the interval | 383 | 4.77 | 15.8/25.1 | 5.6/13.8 | Yes, for 4% fewer context switches in another sweep |
| The first copy leaves after 2 to 4 ms in place of 3 to 10 | 381 | 4.86 | 15.8/24.0 | 5.6/13.2 | In the form below |
| The recent watermarks every 100 ms in place of 10 | 375 | 4.73 | 15.9/24.9 | 5.7/13.5 | No: their thread takes 2%, and the lag protects data |

The tasks that write Raft messages had missed the write phase by one pass, so they ran after the sync's start and all other sockets. The new order first added packets, probably because feeds then
wrote a second time. The node's own tasks now get their results before the writes; that was not measured by itself.

Other sweeps found no gain in a second poll before the turns, in 4 or 5 overlapped syncs with one tick each, or in heartbeat rounds after 0.5 ms. The first two had 28 s of steal.

## `uniform.toml`, 36 nodes in 9 regions at 37/s each

| Variant | CPU, µs | Packets | Commit p99 | Read p99 | Kept |
|---|---|---|---|---|---|
| `230ec7ec` | 3,363 | 14.9 | 21.1 | 12.5 | |
| No pause of 0.5 ms below 40% of busy time, as in all rows below | 3,252 | 14.9 | 21.3 | 11.7 | Yes, with 30%. Another sweep had 11% fewer context switches |
| **The first copy leaves after 2 to 4 ms** | 3,284 | 15.3 | **16.8** | **6.6** | Yes |
| A shard's timer is moved instead of expiring early | 3,230 | 14.9 | 21.0 | 11.7 | No |
| The recent watermarks every 100 ms | 3,168 | 14.8 | 22.2 | 12.4 | No |

2% of the requests lose a packet, so the p99 is about the median plus the wait of the first copy. On a quiet link that copy waited the whole 10 ms for a packet that rarely came.
It is now eligible after 2 ms, and leaves then if the link sends less than once per 14 ms. Busier links keep the window, because packets limit saturated VMs.
An outage of 2 to 10 ms now needs the second copy more often, which was not measured.

## Result

Three pairs of `230ec7ec` and `92e3a575`, side by side. The latter also has changes of the request path, which probably explain most of the CPU time and packets that `arcade.toml` saves.

| Set-up | Version | Commit p50/p99 | Read p99 | CPU, µs | Packets |
|---|---|---|---|---|---|
| `uniform.toml`, 27 nodes on 6 cores, 1,000/s; steal 1, 3 and 5 s | Old | 10.9/20.8, 12.3/25.4, 13.4/23.8 | 11.6, 13.4, 13.9 | 2,973, 3,647, 3,688 | 16.1 |
| | New | 10.7/15.3, 11.0/16.7, 12.2/20.0 | 4.6, 5.0, 10.1 | 3,040, 3,394, 3,523 | 17.5 |
| `arcade.toml`, 6 one-core nodes, 7,500/s; steal 8, 7 and 1 s | Old | 18.3/48.7, 18.1/41.9, 16.5/27.8 | 13.8, 24.4, 15.5 | 399, 382, 394 | 4.0 |
| | New | 18.5/50.6, 17.7/36.0, 16.3/24.0 | 15.3, 21.8, 12.2 | 359, 359, 357 | 3.4 |

Quiet nodes send 26% more packets between regions. By extrapolation, 270 nodes at 10,000/s still need all of 32 cores, so that goal is missed.
In the first pair of `arcade.toml`, both clusters had late commits without late reads, which points to their shared disk.

## A fixed length

`tuning.tick_us` exposes the trade-off. One pair on those 6 nodes, with 4.7 s of steal; the default ran just before, with 0.4 s.

| `tick_us` | Commit p50/p99 | Read p50/p99 | CPU, µs | Packets |
|---|---|---|---|---|
| 0 | 14.1/23.7 | 2.4/9.3 | 516 | 6.42 |
| Unset | 16.0/22.6 | 5.8/11.2 | 338 | 4.06 |
| 6,000 | 27.6/44.7 | 15.8/28.8 | 264 | 2.64 |
