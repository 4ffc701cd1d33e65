# The cost of wake-ups, and tail latency on one machine

[Ticks](tick.md) later replaced the event window and the request interval.

## Problem

At 50,000 transactions/s on 27 nodes the baseline used 280 to 380 µs of CPU per transaction, against about 25 µs for the
same steps in large batches. The profile was flat: no function above 7%, the kernel 33%, the allocator 10% (cache misses
on its free lists), the pipeline 7%, RocksDB reads 5%, tokio 6%. Each node sees a few events per millisecond, and each
wakes a thread with cold caches and causes its own system calls.

The CPU use is elastic. From 50,000/s to 250,000/s the servers took 14 to 23 cores, because a loop that falls behind
batches more: 82 to 102 µs per transaction at 250,000/s. So CPU per transaction says little below saturation, and the
question is which settings leave the tail short.

## Method

`arcade.toml`, 100,000/s, 9 regions, 1% loss, 8 ms disk, on an otherwise idle 32-core AMD EPYC VM. Cells are remote
commit latency minus RTT, p50/p99/p99.9 in ms, and server CPU in µs. The host withheld vCPUs for 0.2 to 128 s per run;
the runs above 10 s are marked †, and say more about the host than about the variant. Runs on 8-core VMs were useless for
that reason: the baseline alone varied from 15.6/24 to 34/81.

### Series 1: 60,000 databases, 10 s, 4 overlapped syncs, one run each

| Variant | Latency | CPU |
|---|---|---|
| No event window or request interval; QUIC polls every 500 µs (as the baseline) | 22.8/61/97 | 211 |
| Window 500 µs, request interval 1.5 ms † | 27.6/105/164 | 197 |
| + one ingress per region † | 21.3/40/53 | 204 |
| + no transparent huge pages, purge after 30 s † | 22.3/58/91 | 203 |
| One ingress, purge after 30 s, apply every 1 s † | 18.6/64/105 | 194 |
| + window 1,000 µs, no request interval | 19.8/89/130 | 192 |
| + window 250 µs, request interval 2 ms † | 20.8/74/99 | 204 |

### Series 2: 13,500 databases, 7 s, one ingress, no purging, two runs each

| Variant | Latency | CPU |
|---|---|---|
| 4 syncs | 26.0/65/101 †, 18.5/45/64 | 201, 205 |
| 4 syncs, prefaulting | 22.4/52/70, 17.8/47/93 | 200, 203 |
| 4 syncs, prefaulting, each node pinned to one CPU | 18.2/110/243, 17.8/90/215 | 187, 186 |
| **2 syncs**, prefaulting | **18.5/28/33, 18.3/29/35** | 195, 195 |
| 2 syncs, prefaulting, pinned | 18.5/35/59, 17.9/35/45 | 178, 176 |
| + link-time optimization, one codegen unit | 18.1/42/110, 17.3/29/38 | 171, 165 |
| + no request interval | 17.8/65/93, 16.8/38/66 | 182, 175 |
| + 3 syncs, window 250 µs, request interval 1 ms | 16.3/40/57, 15.5/36/71 | 194, 191 |

## What each change gains

- **Event window and request interval:** 7% of CPU together in series 1; the interval alone 6%, for 0.4 ms at p50. We
  had expected half. A loop that is 60% busy already batches, and most of the cost is per message, not per wake-up.
- **Two overlapped syncs instead of four:** the largest gain. p99 falls from 45–52 to 28–29 ms, for about 0.5 ms at p50.
  27 nodes share one virtual disk and 32 vCPUs, and 11,000 syncs per second cost 2 cores and three wake-ups each. The
  load generator's own p99 send delay fell from 18 to 5 ms, so the gain is in the machine's run queues.
- **Link-time optimization:** 4 to 7% of CPU and 0.5 ms. It is on for release builds.
- **Pinning** saves 9% of CPU and lengthens the tail, because apply and flush then share the event loop's CPU. Pinning
  only the event loop and log writers gave 18.4/39/57 with 4 syncs (one run). It is not built in.
- **Prefaulting** (a thread that touches the next 16 MiB before the allocator hands it out) showed no gain, although a
  huge page fault takes 5 to 6 ms on these VMs. The commit "Keep page faults off the threads that serve requests" has
  it, and the next one removes it. Purging stays off, on that measurement alone.
- **Short time slices** for event loops and log writers, and the batch class for apply and compaction, were not
  separated from noise (14.5/22 with, 19.5/35 without, on different VMs). They cost nothing, and a 1-core node needs them
  in principle: otherwise a commit waits for the slice of an apply job.

## Choice

p99 matters most, so the defaults are the bold row. The last row trades 7 to 11 ms of p99 for a median 2 ms lower.

## Where the median goes

A sync takes 9.4 ms (8 added, the rest real), and a write waits 2.4 ms on average for the next one. A local strong
read, which has every other step but the WAN, takes 4.5 ms: the load generator's 400 µs batches, then about six steps
that each wait for a loop that is 60% busy. The WAN's two directions add 1.6 ms, including the emulator's own timer.
