# The shared log

## Problem

Every commit waits for one log sync on a quorum. With an 8 ms disk and one sync at a time, a write waits 8 to 16 ms,
which alone uses up the p50 target of RTT + 15 ms. The log must also tell a torn tail from corruption, and run on a
simulated disk. An earlier spike ruled out `raft-engine`: its default mode opened a log with one flipped bit as a shorter
log, and it bypasses its own file system trait.

All figures: 32-core AMD EPYC VM, ext4 on a virtual disk, shared with compiler jobs (load average 7 to 31). Tails are
inflated by that load.

## Buffered or direct I/O

A throwaway C loop of one write and one sync, back to back. CPU µs per sync / p50 µs, ranges of two runs. The sizes are
one group at 1,000 and at 10,000 submissions/s of 300 bytes, and at 100 MB/s, with a group every 2 ms.

| Method | 600 B | 6 KB | 200 KB |
|---|---|---|---|
| Append to a growing file | 92–112 / 223–231 | 147–196 / 351–423 | 252–285 / 549–637 |
| Overwrite; zeros written 4 KiB at a time | 54–58 / 141–145 | 59–74 / 130–172 | 218–239 / 385–438 |
| Overwrite; zeros written 16 KiB at a time | 63–64 / 151–159 | 48–70 / 128–172 | 119–143 / 265–311 |
| Overwrite; zeros written 1 MiB at a time | 66–70 / 150–158 | 73–78 / 150–178 | 108–111 / 261–262 |
| Overwrite, `O_DIRECT` and `fdatasync` | 48–52 / 131–142 | 38–57 / 108–153 | 52–53 / 196–222 |
| Overwrite, `O_DIRECT` and `O_DSYNC` | 43–48 / 119–140 | 36–53 / 106–146 | 52–57 / 216 |

- Overwriting halves the cost, so segments are recycled and new ones are zero-filled. The fill is skipped when frames
  average over 128 KiB (a threshold by reasoning, not measured).
- A surprise: the size of the zero-fill writes changes the cost of later appends by 2x, presumably through the page
  cache's folio size. We use 64 KiB, between the measured points.
- Direct I/O saves about 20 µs per small sync and 55 µs per 200 KB: 1 to 3% of a core at 500 syncs/s. It needs 4 KiB
  padding per frame, makes follower catch-up read the disk, and fails on some file systems. **We chose buffered I/O.**
  Direct I/O was not built into the writer.

## Serial or overlapped syncs

`examples/log_benchmark.rs`: Poisson arrivals, 8 ms added to each real sync, 3 s, three runs. The variants of a row group
ran at the same time on one disk. CPU is that of the writer's threads, including startup and zero-filling.

| Load | Concurrent syncs | p50, ms | p99, ms | Syncs/s | CPU µs per submission |
|---|---|---|---|---|---|
| 1,000/s, 300 B | 1 | 13.0–13.8 | 18.1–20.3 | 112–115 | 27–35 |
| | 2 | 10.9–11.5 | 13.8–15.9 | 208–219 | 54–70 |
| | **4** | 9.6–10.1 | 11.7–13.8 | 392–420 | 97–123 |
| | 8 | 8.9–9.3 | 11.2–12.6 | 619–666 | 154–187 |
| | 4, no added delay | 0.4–0.7 | 2.2–4.1 | 745–830 | 116–152 |
| 10,000/s, 300 B | 1 | 13.3–13.9 | 19.2–23.0 | 108–113 | 3.8–4.5 |
| | 2 | 11.0–11.6 | 15.8–19.5 | 205–220 | 6.4–8.1 |
| | **4** | 9.8–10.2 | 13.6–16.1 | 399–430 | 10.5–13.2 |
| | 8 | 9.2–9.5 | 12.7–15.6 | 768–818 | 19–24 |
| | 4, no added delay | 0.4–0.6 | 4.2–7.1 | 2,272–3,282 | 27–29 |
| 10,000/s, 10 KB (100 MB/s) | 1 | 15.5–16.5 | 26.5–30.3 | 91–97 | 9.3–9.6 |
| | 2 | 12.2–13.0 | 20.0–27.2 | 181–197 | 12.5–13.3 |
| | **4** | 10.5–11.2 | 17.4–24.3 | 357–396 | 18.1–19.6 |
| | 8 | 9.6–10.2 | 17.6–25.0 | 681–762 | 29–32 |
| | 4, no added delay | 0.7–1.2 | 5.8–9.4 | 1,482–2,217 | 28–30 |

**The first default was 4** (`event-coalescing.md` has why it became 2): it takes 3.5 ms off the median for about 8% of a core; 8 takes 0.7 ms more for another 10%.

We guessed 70 µs per sync from the C loop, and measured 230 to 330. The same writer costs 90 to 120 µs per sync when it
never sleeps for long, so we suspect cold caches and idle-CPU wake-ups in the VM; this was not profiled. The cost follows
syncs, not submissions, so it is a fixed 10 to 13% of a core per busy node.

The emulated delay overlaps perfectly. A real device that serializes flushes would gain nothing; none was measured.

## Choosing the overlap

The best fixed limit differed by machine. With [ticks](tick.md), a third sync saved 0.7 ms at the median on Pinned-18, for 2.5% of a core.
On 27 nodes with one disk it raised p99 from 40 and 48 ms to 53 and 60, in two sweeps with a tick of 0.5 ms. So the setting was removed, and
the writer compares the bound `T + T / n` at neighboring limits, where `T` is the median of 15 syncs.

- A third sync stays while it lengthens `T` by under 12.5%, and a second by under 33%.
- The writer starts at 1, so that it knows the serial time. A disk that slows down for another reason sends it to 1 for one measurement.
- A slower limit is tried again after 30, 120 and 480 syncs, and then for 15 of every 1,920, which is below the share that would set a p99.

A device that serializes flushes exists only as a model in the unit test.

## Design choices

- **Threads.** The thread that writes a group also syncs it and runs its callbacks. A writer thread with a pool of sync
  threads would add a handover to each group.
- **One file handle per concurrent sync.** Linux reports a writeback error once per open file description. With a shared
  handle, one sync could consume the error while another acknowledged the lost data. The simulated disk does not model
  this; it rests on the kernel's documented `errseq_t` behavior.
- **Rotation never waits.** The next segment is prepared outside the lock, and the active one grows until it is ready.
  Syncing the old file, a header and the directory in line would add three syncs to some commits.
- **Truncate the torn tail**, instead of chaining checksums. A chain still resurrects the later frames if the replacement
  frame has identical bytes, which a Raft retry can produce.
- **A manifest names the first segment.** Unsynced removals can persist in any order, so the lowest file present says
  nothing about a lost segment.
- **A sparse index**, one span per shard per 64 KiB. Only follower catch-up reads the log, so a read may scan.

## Do the tests detect bugs?

Each of these was planted alone, and `tests/log_recovery.rs` failed: no truncation of the tail; no rewrite of doubtful
frames after a failed fsync; no search for later frames; no copy of the states; no directory sync for a new segment;
a sync that skips the sealed segment. The unmodified code passed 4,000 seeds of each property.

## Rules and parameters at `230ec7ec`

### The log

The log directory holds a `manifest` (format version, salt, first segment) and numbered segments such as
`0000000000000007.log`. One process locks it. A segment is a sequence of checksummed frames; the layout is in
`crates/kuroshio-storage/src/log/frame.rs`. A crash keeps a prefix of the appends, each one whole, including all that
were synced.

A segment is recycled when every shard has compacted its entries in it. Each segment begins with a copy of the shards'
Raft states, so a state never keeps an old segment alive. A new log occupies 384 KiB. The index in memory takes at most
48 bytes per shard per 64 KiB of log.

Entries that a shard cannot compact, because it has no quorum or a member lags, are *relocated*: copied to the end of the log, one segment at a time.
That begins when the garbage in the oldest segments beyond the target size exceeds their live entries by half of that size. The log thus stays
below about 384 MiB plus twice its live entries. At the [disk reserve](../../docs/operating/runbook.md#full-disk) that is 24 MiB plus twice the live entries, with one spare segment.

| Setting | Default | Meaning |
|---|---|---|
| `LogOptions::segment_bytes` | 8 MiB | The size of a full segment. The first is 128 KiB, and each next one doubles |
| `LogOptions::max_spare_segment_count` | 40 | Obsolete segments kept for reuse: all that one truncation frees |
| `LogOptions::target_size_bytes` | 256 MiB | Above it, the shards with the oldest entries are reported for compaction |
| `LogWriterOptions::fsync_delay` | 0 | Added to every sync, to emulate a slower disk |

### Latency and CPU

10,000 submissions/s of 300 bytes with `fsync_delay` = 8 ms; ranges of three runs on a busy 32-core AMD EPYC VM with ext4.

| Overlapped syncs | p50, ms | p99, ms | Share of a core |
|---|---|---|---|
| 1 | 13.3 to 13.9 | 19.2 to 23.0 | 4 to 5% |
| 2 | 11.0 to 11.6 | 15.8 to 19.5 | 6 to 8% |
| 4 | 9.8 to 10.2 | 13.6 to 16.1 | 11 to 13% |
| 8 | 9.2 to 9.5 | 12.7 to 15.6 | 19 to 24% |

```sh
cargo run --release -p kuroshio-storage --example log_benchmark
```

Overlap helps when a sync's time is latency, as on network block storage. The delay emulates such a disk. The table's limits were fixed.
The writer chooses from 1 to 3 by its measured sync time, so it syncs serially on a device that serializes flushes. Syncs start at least
1 ms apart, so a faster disk also syncs serially.
