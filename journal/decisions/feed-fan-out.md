# Feed pages on followers

## Problem

`arcade.toml` on 54 VMs held 600,000 transactions/s, and we blamed the VMs' tunnels. With packets of 60,000 bytes the limit
barely moved. The link counters then showed that the leaders of the two most popular databases sent 700 to 850 Mbit/s, and that
replication and replies explained only half of it.

The rest was the change feed. The workload draws its 100 subscribers by popularity, so about 12 follow the counter and 4 or 5 the
top inventory. Gateways share a poll among their own subscribers, but each gateway gets a full copy from the leader: 4 MB/s for
the counter, and 8 MB/s for the inventory.

All figures are single runs on 54 nodes with 4 pinned vCPUs, on different clusters unless noted. p99 is the median of the per-second
p99 of `inventory`, minus the RTT.

| Version | MTU | Subscribers | p99 at 750,000/s, ms | Completed of 1,000,000/s | p99 there, ms |
|---|---|---|---|---|---|
| Before | 60,000 | 100 | 655 | 957,000; the counter's leader refuses 45,000/s | 1,745 |
| Before, hot databases isolated | 60,000 | 100 | 2,179 | 967,000 | 9,208 |
| The same cluster and settings | 60,000 | 0 | 118 | 995,000 | 147 |
| Before | 1,500 | 0 | 86 | | |
| **Followers serve the feed** | 1,500 | 100 | 108 | 995,000 | 737 |

The second row is exaggerated, because a hot leader was on a VM that lost 2 vCPUs to its host. The last row also has the gateways'
overload windows and the separate connection for large results, which were added in between.

## Options

| Option | Result |
|---|---|
| Compress the pages | Not built. It would help the counter; the inventory's values are random |
| Followers serve subscribers that lag behind the applied state | Not built. A page holds up to 4 MiB, so even distant subscribers rarely lag that far |
| Followers serve every poll from their applied state | Not built. A busy shard applies every 500 ms, which would become the feed's latency |
| One relay node per database | Not built. It moves the hot spot, and needs its own failover |
| **Followers serve from the applied state and their committed entries** | Chosen. The delay is one message, and two nodes share the copies |

Only pages with events qualify. They need no read barrier on a leader either, since a committed event never changes. A follower
cannot hold a long poll, because it cannot tell an idle database from a lost leader, so it refuses and the poll goes to the leader.
To spare quiet feeds that detour, a router tries a follower only for 1 s after a page of 8 KiB.

A gateway in the home region polls again within a millisecond, before a follower has learned of the next commit, and would stay on
the leader. So a shared poll now repeats at most every 10 ms while its pages are large. We did not measure that change alone.

At 1,000,000/s the counter's leader then sent 15 MB/s to each follower and 1.5 to 2 MB/s to each other node of its region, against up to 27 MB/s
before, and 406 Mbit/s in all against 723.

The simulator sends every poll to a follower first in half of its runs. A follower that also serves uncommitted entries is caught, and is one of the planted bugs.

## Left open

[Relays](feed-relays.md) have since replaced the shared poll and the routers' rule.

A gateway's shared poll takes 10,000 events per round trip. A distant stream of a database with 120,000 commits/s therefore falls
behind while that rate lasts. That is probably why 11 of the 100 subscribers had not caught up 5 s after the run of the last row
(8 in the first).
