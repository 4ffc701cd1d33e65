# The cost of `rewards.toml` by node role, and what remains of `arcade.toml`

CPU per transaction of `rewards.toml` [had risen](cost-against-the-release.md) by 42% since `08ba9a9b`. **The increase is on nodes with spare time, and the busiest node has less work.**
We removed about 4% of the packets, and no measurable CPU time. The goal of 140 µs for `arcade.toml` is still missed by a factor of two.

## Method

Model-run with `scripts/measure-pinned.py` on 16 cores of a busy 32-core AMD EPYC VM, without link-time optimization, for 6 to 14 s. `rewards.toml` had 300,000 keys on
2 regions of 6 nodes. `arcade.toml` had 6,000 databases and 50 subscribers on 3 regions of 4, at 15,000/s. Steal time was below 2 s unless stated.
One binary's CPU time varied by 15%, so counts are the better evidence. No run had a violation or an unknown outcome.

## `rewards.toml` by node role

Single runs at 15,000/s. Cells are shares of one core.

| Role | `08ba9a9b` | `5f0a32d9` | The same, with all reads on the leader |
|---|---|---|---|
| Leader | **89%** | 37% | **64%** |
| Each follower | 38 to 39% | **54 to 58%** | 40% |
| Each other node of the home region | 16 to 19% | 24 to 35% | 21 to 24% |
| CPU per transaction, µs | 215 | 237 | 213 |
| Packets; of those between regions | 1.91; 0.79 | 2.80; 1.02 | 2.49; 0.87 |
| Commit p99 above the RTT, ms | 33.8 | 22.1 | 36.7 |

- **A hot leader is no longer a gateway or an ingress.** In the release, 58% of the remote requests took one link to the leader, and shared its packets. Now the gateways have
  equal shares, and each request has a further hop. That is about 0.6 packets.
- **Reads go to the followers,** because a hot leader has an eighth of the threshold. That is about 0.3 packets and 10% of the CPU time. A follower's jobs for cold rows
  take 9 to 10% of its core, and the leader's took 11%.
- **A node without a log takes 15 to 25% of a core for 900 to 1,700 requests/s,** in both versions. Below 30% it has no tick, so most messages wake it. Pinned-18 has 15 such nodes,
  and a cluster of 2 regions of 3 has three. That probably explains why the increase grows with the cluster: there it was 0 to 4%, and here 10 to 19%.

Wrong guesses: no read replica was created, and routers sent only 25 probes/s in all.

## Changes

| Evidence | Change | Its own gain |
|---|---|---|
| A remote gateway spread 400 reads/s over three ingresses. On two of those links, each read and its copy had packets of their own | Reads stay on the first ingress up to 64 unanswered ones, while it is within 15 ms and no ingress has a read replica | At 10,000/s, packets between regions fell from 1.12 and 1.10 to 0.96, 0.95 and 1.00, and all packets from 3.38 to 3.10 to 3.25. CPU: no clear change |
| Every shard turn searched the log's headers for the start of the entry cache | It searches only while a member lags by more than that cache | `VecDeque::partition_point` fell from 0.50 and 0.70% of the user time of `arcade.toml` to 0.21 and 0.13% |

The first version of the first change, which gave 0.96 and 0.95, sent the other ingresses nothing. An existing test showed that the gateway then never finds an ingress with a read replica.
Now each gets a read per 500 ms. `title.toml` at 20,000/s has about 250 unanswered reads per gateway, so its reads are spread as before. One pair had 3.20 and 3.10 packets, and a
commit p99 of 25 and 44 ms, with a send delay of 6 and 8 ms on a host with a load average of 120. It was not repeated.

## `arcade.toml`

A node runs about 610 ticks/s. In each it makes 4.0 TCP writes, 5.6 TCP reads and 0.9 `sendmmsg` calls, so nearly every connection has one packet per tick.
Of its 2,830 Raft messages/s, 1,080 are the appends of 539 entries. The others are acknowledgments, and the heartbeats and replies of read barriers, which mostly share those packets.
Fewer messages would thus save few packets; only longer ticks or a pause in the SDK would, and [both cost latency](fixed-cost.md).

| Not built | Its share of the profile, and the reason |
|---|---|
| Keeping the unsynced watermark file open | 0.7%. The node would have to notice that the file was removed or replaced |
| Avoiding the inode's write in each `fdatasync` | 2.7% on this ext4 without a journal, presumably for the modification time. A program cannot disable that |
| Fewer copies and allocations | 2.5 and 1%, with no caller above 0.11% |
| A tick for a gateway without a log below 30% | It would add latency to save time on idle cores |

`scripts/build-optimized.sh` still works. Its build of `5f0a32d9` took 249 and 252 µs, in turn with 316 and 338 (the last with 12 s of steal). That includes the gain of link-time optimization,
which the other build lacked. Its training run of the mix was overloaded on the busy host.

## Late commits with timely reads

No run reached the 358 ms of `27ef545c`, but four of eight had its shape. In each, all 12 nodes reported nearly the same `kuroshio_log_max_sync_seconds`. So the host's one disk
had stalled, which the host's compilers also used. Whether the nodes' own writes contribute is unknown.

| The nodes' longest syncs, ms | Commit p99.9 | Read p99.9 |
|---|---|---|
| 24 to 27 | 30 | 15 |
| 39 to 45 | 46 | 14 |
| 46 to 50 | 54 | 19 |
| 54 to 67 | 64 | 16 |
| 49 to 72 | 73 | 19 |

The table also has the one quiet run. In the other three, the reads were as late as the commits, with a send delay of 9 to 44 ms.
