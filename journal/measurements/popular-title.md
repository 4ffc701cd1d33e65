# One popular title, many subscribers and a large ranked set

All runs are model-run, without LTO, on 16 cores of a 32-core AMD EPYC VM that also ran builds. Each measured 6 to 12 s unless stated, so none includes trimming.
**They are single runs, and successive builds also have other changes.** Counts and CPU shares are reliable, but a p99 varies by a factor of two. No run had a wrong answer.
Latencies are in ms above the RTT, and feed delays above half of it.

## `title.toml` at 40,000/s

Two regions of 6 pinned one-core nodes, otherwise as Pinned-18, with `memory_mib = 3072`. The load starts at once, on cold tables. Three read replicas load 207 MB each.

| Change | First and last copy serve after, s | Refused before that | Followers, % of a core | Commit / read p99 | CPU, µs |
|---|---|---|---|---|---|
| `230ec7ec` | 16, 16 | 139,000 | 74 to 86 | 122 / 252, under `perf` | 170 |
| 8 pages in flight; followers get no read while a read replica is fast; the SDK spends credits in turns | 8, 10 | 117,000 | 53 to 64 | 54 / 80 | 157 |
| Backward pages are short | 8, 9 | 82,000 | 42 to 64 | 83 / 139 | 140 |
| Large messages get a fifth of a saturated event loop | 4, 6 | 100,000 | 56 to 84 | 55 / 75; 535 / 123 | 152 |
| An ingress reports that it is a read replica | | 111,000; 100,000 | 63 to 82 | 47 / 56; 37 / 43 | 155 |
| The latency of reads decides among the ingresses (`26c3358f`) | | 96,000; 111,000 | 51 to 65 | 62 / 71; **35 / 40** | 151; 153 |

The load generator was 32 ms late at p99 in the run with 62 / 71. The leader uses 60% of its core, and the busiest read replica, which is also the root of the feed, 75 to 84%.

- **The cause of 8 MB/s was the transport.** A connection for large messages moved 64 KiB per turn of the event loop. Small pages took 15 to 40 ms and large ones 400 to 1,800 ms. With a quota that
  follows the length of the turn, a copy grows by 100 to 180 MB/s. The first two guesses were the single page in flight and cold backward scans. The quota was not measured without concurrent pages.
- **A sudden load still loses 2.5 s of its transactions.** The planner counted only answered reads, so it named the second and third read replica 2 s late.
- **The SDK's skew came from credits.** Each answer grants 8, and the gateway with the most got the next call. The busiest remote gateway used 63 to 78% of a core for 12 s, beside 4 to 39%.
  With turns, peaks of 60 to 75% remain for 1 to 2 s while a backlog drains.
- A follower spent about 20% of its core on 2,800 reads/s. A read replica serves 9,000/s and 5,000 relayed requests with 60%.
- The ingress's report gained nothing alone, because the path table's estimate overrode the choice. With both, the followers relay 5,300 requests/s instead of 13,000 to 16,000.

| One region, local clients | Completed per s | Commit / read p99 | Send delay p99 | Cores |
|---|---|---|---|---|
| 6 pinned nodes of 2 cores, no disk delay, before the quota | 79,900 | 56 / 126 | 28 | 6.9 |
| The same with the quota | 79,900 | 31 / 54 | 13 | 6.4 |
| 3 pinned nodes of 4 cores, so no read replica | 79,800 | 121 / 207, under `perf` | 85 | 7.4 |
| 5 nodes of 4 event loops, 8 ms fsync, 53,000 commits/s and 35,000 reads/s | 75,800 | 73 / 82 | 12 | 7.1; the leader 1.7 |

The last row has the commits of 177,000/s and a quarter of its reads, so a leader of 4 cores can order them. The whole rate needs about 20 cores with its load generator, and was not run.
A read replica is one task, so it uses at most one core of a larger node.

### Refused reads count as work

A router now multiplies a database's measured work by its attempts per answer, at most by 4. All three read replicas are then named in the first second.
Each run starts at once at 40,000/s and lasts 7 s, the first one 8 s. The builds differ only in this change.

| Version | The last copy serves after, s | Refused |
|---|---|---|
| Before | 6, 6, 6 | 137,135; 86,188; 90,146 |
| Before, with `server_us_per_s = 20000` | 4 | 86,822 |
| With refusals | 4, 4, 3 | 85,759; 89,062; 78,768 |

**The copies serve 2 s sooner, but the refusals hardly fall at the median.** Three concurrent copies take 2.5 s from two saturated followers, which answer a quarter to a half of the reads meanwhile.
A single copy took 2 s. Weighting slow answers was rejected without a run: on the 81 VMs most answers are slow, and copies would take the CPU time that those nodes lack.

### The limit at 177,000/s is the task of a read replica

Local clients, 6 unpinned nodes of 4 event loops, `memory_mib = 8192`, an 8 ms fsync.

| Offered per s | Reads per s and read replica | Per follower | Cores: leader, follower, read replica | Unanswered |
|---|---|---|---|---|
| 110,000 | 23,000 | 7,000 | 1.4, 2.0, 1.3 | 0 |
| 177,000, with values of 100 to 700 bytes | 21,000 to 31,000 | 23,000 to 37,000 | 2.0, 2.6, 1.1 | 131,062 in 17 s from a sudden start, on saturated cores |

At 110,000/s, temporary timers showed that task busy for about 80% of the time: 21% for 33,000 events/s, and 60% for its reads. Its profile is copies and cache misses in the B-tree, with no hot spot.
At 177,000/s the events take a third, so three read replicas answer about 75,000 of 137,000 reads/s. The rest returns to the followers, where it delays commits.
By that calculation the rate needs at least 5 read replicas, so 8 nodes. Serving reads from several tasks on one view would let larger nodes suffice, and was not built.

## `subscribers.toml`

Three regions of 3 nodes. The load generator has one connection per gateway, so the subscribers of a region share three.

| Rate, subscribers | Nodes | Version | Unanswered | Lagging | Commit p99 | Feed p99 |
|---|---|---|---|---|---|---|
| 7,000/s, 1,500 | Unpinned | `230ec7ec`, 4 s under `perf` | 0 | 0 | 445 | 2,718 |
| | | Shared backlog, and polls' pages shrink | 0 | 0 | 45 | 44 |
| 15,000/s, 0 | One core each | `26c3358f` | 0 | | 31 | |
| 15,000/s, 750 | | `26c3358f` | 0 | 0 | 36 | 54 |
| 15,000/s, 1,500 | | `230ec7ec` | 4,968 | 326 | 787 | Not delivered |
| | | `26c3358f` | 0 | 269 | 119 | 1,830 |
| 15,000/s, 750 | Unpinned | `230ec7ec`; `8043fd7b` twice | 0 | 0 | 82; 76, 69 | 59; 130, 41 |

Each subscriber outside the window reserved 5 MiB for a page of its own. So 28 per node and round trip could start, the others fell behind, and their pages filled the memory that commits need.
A cache of aligned pages was rejected, because an aligned start may be trimmed. A subscriber instead joins any fetch that starts shortly before its position.

**The targets are missed at 1,500 subscribers, and the delivery target everywhere.** The load generator spends about 1.3 µs per delivered event, half of it in decoding Protobuf, and the SDK decodes
on the task of each connection. Unsent pages collect on the home gateways while their cores are not full, so that task is the probable limit. Unpinned nodes also compete with those threads.

### Each event is decoded once

The SDK's connection task now passes a page on undecoded, and `get_encoded_changes` returns its events as bytes. The benchmark's subscribers still poll separately. Each hashes every byte of every event,
and decodes only those whose hash differs from that of a decoded event with the same sequence number. Using the SDK's shared streams was rejected, because the nodes would then serve a fraction of the 1,500 polls.

| 15,000/s, one core per node | Subscribers | Lagging | Commit p99 | Feed p50 / p99 | Load generator, cores |
|---|---|---|---|---|---|
| `5f0a32d9`, twice | 1,500 | 152; 0 | 82; 58 | 112 / 1,494; 14 / 117 | 4.8 in the first |
| With the change, twice | 1,500 | 0; 0 | 45; 63 | 10 / 87; 10 / 33 | 2.7 in the first |
| With the change | 0 | | 25 | | 0.6 |

**The commit p99 still misses 1.25 times that without subscribers.** The subscribers cost the nodes 2.1 cores, spread over copies, sockets and the tasks of their polls, with no hot spot.
The three home nodes of the busiest database deliver half of its events, and go from 35 to 58% of their core to 68 to 88%. The SDK's polls do not avoid a hot leader. In a region of three, that would saturate the followers.

### Feed events on the 81 VMs

Each node received 9,400 events/s. By calculation from `arcade.toml`, about 3,800 are for its own subscribers: 12 of the 100 follow the season counter's 30,000 events/s, from about 7 gateways.
The rest passes through relays without a subscriber, because the path to a gateway in a region of 9 has 2.3 nodes on average. At an estimated 2 µs per event, that is 1% of a core per node.
Skipping idle relays would need a tree that depends on the subscriptions, and was not built.

### Filters

500 event streams of one player each received 0.81 MB for 4,000 changes, with their HTTP headers.

## The cost of a few subscribers

With `arcade.toml` at 15,000/s and 66 subscribers on 12 nodes, followers answered 112 polls per node and second at an interval of 5 ms. They answer 40 with an interval of 24 events, between 10 and 30 ms.
An upper bound of 50 ms failed the simulator's limit on delivery. A higher threshold for a busy feed was rejected, because remote delivery would then take up to 1.5 round trips.

## Ranked sets

With 2,000,000 members at 100,000/s on 3 pinned nodes of 4 cores, 68,000/s completed between seconds 6 and 12, and the rest was refused. The preload took 40 s, and its compactions still ran.
Ranks were cold reads, at 5,000 to 12,000/s per follower. After 10 s one follower served 42,000/s, while the other, which the routers avoided, served 10,600/s. **The target is not shown.**

10,000,000 members need a preload of at least 200 s, and were not run. This command compares both systems. It was checked with 100,000 members, where Valkey completed 76,000/s at a p99 of 55 ms.

```sh
scripts/compare-peers.sh --systems valkey,kuroshio --workloads leaderboard --key-count 10000000 --leaderboard-rates 100000 --warmup-s 40 --duration-s 20
```
