# Passing expired rows and tombstones once

## Problem

Every pop and range read walked all expired rows and tombstones before its first live row. A pop also loaded them into the
overlay, pinned and uncharged, and a strong read walked them on the event loop. That starved the system bundles that
would have removed them. Within a bundle, each pop walked the deletions of the earlier ones.

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| A pop removes the expired rows that it meets | Its feed event would be unbounded, and reads gain nothing |
| A read returns a short page with a cursor | KV Connect clients take a short page for the end of the range |
| Reads wait for the removal | That takes tens of seconds, and leaves as many tombstones |
| A head position per queue in the overlay | Covered ranges were that. Followers and reverse reads have none, and an eviction loses it |
| Empty ranges per database, revalidated from the feed | Revalidation reads every value written since, for each range |
| A gap index in the store | It sees every write, snapshot installs included, and serves leaders and followers in both directions |

A gap holds from a store version and a deadline on. Gaps are not merged at once, because a merged gap has the newest version
of its parts: one reader with a slightly older snapshot would pass the whole history of a queue.

## Results

Three nodes with `memory_mib = 512`, a release build without LTO, and HTTP clients, on a shared 32-core VM with a load average of
20 to 110. The old and new versions were not run alternately, and each old figure is one run. "Neighbor" is another database of
the shard, with 100 commits/s. Times are in ms. Requests were abandoned after 30 s.

| Load | Slowest request | Neighbor's p99 | Campaigns | Peak MiB |
|---|---|---|---|---|
| 1,000,000 expire, 20 pops/s (3 runs) | abandoned → 614, 675, 740 | 5,277 → 23, 52, 37 | 0 → 0 | 758 → 395 |
| The same, 20 strong reads/s (3 runs) | abandoned → 673, 590, 1,693 | 36,839 → 26, 47, 67 | 153 → 0 | 398 → 388 |
| The same, 20 eventual reads/s | 19,102 → 635 | 26,882 → 25 | 126 → 0 | 413 → 389 |
| 2,000,000 expire, 20 pops/s | abandoned → 1,018 | 14,422 → 16 | 2 → 0 | 1,211 → 400 |
| 5,000 pushes/s with a 20 s TTL, 500 pops/s | 21,170 → 105 | 176 → 8 | 0 → 0 | 384 → 316 |
| One bundle of 1,000 pops of 10 per second (3 runs) | 4,632 → 112, 298, 106 | 4,890 → 43, 150, 42 | 22 → 0 | 383 → 383 |
| Pops of 1 on 2,000 queues of 4 KB values | 1,765 → 447 | 37 → 21 | 0 → 0 | 935 → 388 |

In the runs with 52 and 67 ms, a database of another shard had a p99 of 33 and 47 ms. The TTL stream had 92,688 refusals, and now none.

After 2,000,000 pushes and pops with `memory_mib = 4096`, 5,000 unrelated range checks raised the median head read from 3.8 to
5.4 ms; now it is 3.0 and 2.1 ms.

On a quiet 32-core AMD EPYC VM, `scripts/measure-mass-expiry.py` ran both versions alternately, three times, without LTO:

| 1,000,000 expire, 20 pops/s | Slowest pop | Neighbor's p99 | Campaigns | Peak MiB of 512 |
|---|---|---|---|---|
| `26ebd78` | Over 15,000 | 6,475; 10,114; 7,182 | 5, 6, 14 | 798, 877, 801 |
| `aba6123` | 699, 664, 606 | 13.2, 14.6, 14.1 | 0 | 421, 419, 411 |

## What failed, and what it costs

- With the gap index alone, the neighbor's p99 was 30 to 128 ms. The removals were the cause: a turn of 2,000 keys took 5.4 ms of CPU,
  and a commit waits for several turns. Of the turns above 0.5 ms, the median is 0.6 ms with 250 keys. A few still take 10 to 17 ms;
  the cause is not known.
- Removal runs at about 40,000 to 100,000 keys/s on that machine.
- The first head read of a queue that was only popped before passes its tombstones, in a job: 279 ms, against at most 56 ms when
  reads started from the covered range. RocksDB does not report where it stopped skipping, so one run of tombstones is not sliced.
- A bundle is evaluated and recorded in one step. At the limit of 10,000 range keys that step takes up to 38 ms of CPU.
- The store copies the keys of every write into a log of 4 MiB. That cost was not measured.
