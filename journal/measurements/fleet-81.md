# The peak on 81 small machines

## The question

Does `arcade.toml` hold at 250,000/s for 20 minutes on 9 regions of 9 two-core VMs, with a retention of 5 minutes, while nodes are killed,
slowed and cut off, and a zone is lost? The target is no unanswered request, a commit p99 of at most 60 ms above the RTT in every tenant class, and a p99.9 of at most 200 ms.

One 32-core host cannot answer it. The rate needs more cores than it has, and the failure of `08ba9a9b`, saturated leaders of the hottest
databases, appears only when each node has two cores of its own, of which the network takes a part.

## The scaled-down form

`230ec7ec` without link-time optimization: 3 regions of 4 nodes and their clients on 16 shared cores, TLS, 6,000 databases and 36,000/s, which is the fleet's rate per node.
Within 60 s a node was killed, one ran in alternate 100 ms, one was paused, and a zone was killed. None of 2.2 million transactions was unanswered or wrong.
The classes' p99 was 47 to 65 ms, and that of the median second 37 to 51. Their p99.9 was 221 to 350 ms, with each node hit about 50 times as often as in the full test.
An earlier run, whose cores were shared with compilers so that the generator sent 60 ms late at p99, refused 2,209 transactions of the slowed node's region.

## Method

VM-81: 81 two-core VMs (AMD EPYC of several generations, 8 GiB) and one six-core client VM per region, MTU 1,500, TLS, an 8 ms fsync and default settings.
The network adds the RTTs of `regions.toml` and 1% loss; japan and korea share a site, so korea has japan's RTTs. All traffic passes a tunnel process on each VM.

```sh
scripts/measure-fleet.py init kuroshio cluster --rtt-matrix regions.toml --hosts HOSTS...
# On each server, after setting net.core.rmem_max and wmem_max:
scripts/measure-fleet.py run-node kuroshio cluster --index INDEX --data-directory data --output-directory output
# On each client. Every tenant of this arcade.toml has retention_ms = 300000.
kuroshio bench --cluster cluster/cluster.json --workload arcade.toml --run-id RUN --worker NUMBER/9 --client-regions REGION \
    --threads 3 --max-clock-skew-ms 100 --warmup-s 10 --duration-s SECONDS --report worker-NUMBER.json
```

## First attempt: `230ec7ec`

290 s, without link-time optimization. **It missed: 43,837 of 72 million transactions were unanswered, and the p99 of the median second was 117 to 162 ms.**

| Tenant | Unanswered | Commit p50 | p99 | p99.9 | p99 of the median second |
|---|---|---|---|---|---|
| `inventory` | 21,341 | 47 | 217 | 2,218 | 143 |
| `leaderboard` | 2,778 | 51 | 248 | 1,155 | 153 |
| `matchmaking` | 15,508 | 46 | 283 | 1,017 | 135 |
| `rate_limiter` | 4,210 | 55 | 227 | 932 | 162 |
| `season_counter` | 0 | 53 | 342 | 892 | 117 |

| Second | Fault | Effect |
|---|---|---|
| 185 | A node is killed, and restarts after 10 s | None |
| 210 | A node runs in alternate 100 ms for 10 s | One second with a p99 of 550 ms |
| 230 | A node is cut off for 10 s | None during the cut. For 3 s after it, over 1% of `inventory` was refused |
| 252 | A zone of singapore is cut off for 20 s | New leaders after 200 ms, but a p99 of 2.1 s for 8 s, with refusals; then 500 ms |

- **No hot leader saturates any more, but the machines nearly do.** The median VM spent 0.52 cores on its node and 0.87 on the tunnel and the kernel, and lost 0.14 to steal.
  One VM lost 0.69. Starting `top` and `curl` on all of them raised the p99 to 250 ms for 3 s.
- The tunnel alone delays packets: the links' smoothed RTT was 9.5 ms above the configured one at the median, and 21 ms at p90. A local read took 10 ms at the median in japan, and 53 ms in us-east.
- A node sent 8,700 packets/s, or 2.8 per transaction, against 2.0 at `e867c73a`. 2,850 were between regions. It sent 2,260 Raft messages for 408 entries.
- The 100 subscribers made each node receive 9,400 feed events per second, three times its transactions.
- Nodes were called slow 184 times in 4 minutes, and gave up 121 leaderships.

**The benchmark reported 3 violations among 270 million answers, and its model was wrong.** Three keys of one batch had a deadline 4 ms after their commit time plus TTL, while
one replica of their shard was cut off. The guarantees state that case: the TTL then counts from the faster of the two remaining clocks. On one machine the clocks agree, so the
model had never needed it. Our first guess, a preemption between two clock readings, was wrong. The verifier now takes `--max-clock-skew-ms`, and is as strict as before without it.

## Second attempt

The question is the same, after hedging and the reductions of packets. A second one precedes it: does a longer tick lower the p99 where the network costs more CPU time than the node?
On one host it only trades latency for CPU time.

The build was `8a1fb87e` with the apply priority of `92e3a575`, without link-time optimization, on new VMs. It lacks the SDKs' hedging, and has a socket bug that could stall
input until more arrived (`c76362dd`).

### The tick

One run of 40 s each, without faults. A tick of 6 ms gains about 7% at p99 and 9% of the CPU time, but its run also had less steal. That does not justify another default.

| `tuning.tick_us` | Commit p50 of the classes | p99 of their median second | CPU, µs | Median steal, cores | Unanswered |
|---|---|---|---|---|---|
| Default | 45 to 60 | 111 to 137 | 178 | 0.18 | 1,737 |
| 6,000 | 48 to 58 | 106 to 125 | 162 | 0.12 | 4,518 |

An ICMP echo from a client VM to the servers of its region took 2 to 5 ms at the median, and 13 to 19 ms at p99 under this load (7 to 15 while the nodes started). A remote commit makes
up to four round trips through the tunnel, and one sync. So by estimate these VMs alone cost 25 ms at the median and about 50 at p99, of the target's 60.

### Twenty minutes

**It missed: 1,645,356 of 266 million transactions were unanswered, 94% of them in `season_counter`.** The figures cover eight of the nine workers. That of singapore ran out of
memory while it received the history, so its clients' latencies are missing and its databases, with the season counter, are not verified. Of the other 493 million
answers none was wrong, but 1,497 databases were not verified to the end. Two subscribers lagged. The nodes used 48.7 cores, or 195 µs per offered transaction.

| Tenant | Unanswered | Commit p50 | p99 | p99.9 | p99 of the median second |
|---|---|---|---|---|---|
| `inventory` | 39,524 | 54 | 181 | 842 | 148 |
| `leaderboard` | 4,345 | 57 | 182 | 540 | 147 |
| `matchmaking` | 19,245 | 53 | 254 | Unanswered | 141 |
| `rate_limiter` | 28,617 | 67 | 218 | 1,251 | 172 |
| `season_counter` | 1,553,625 | 71 | Unanswered | Unanswered | 148 |

| Second | Fault | Per-second p99 of `inventory`, ms |
|---|---|---|
| 200 | A node is killed for 10 s | 189, then normal |
| 280 | A node runs in alternate 100 ms for 20 s | 206, and once 381 |
| 380 | A node is cut off for 20 s | About 550 for 2 s, and 220 to 300 for 3 more |
| 460 | A node sends 60 ms late for 20 s | Up to 324 |
| 540 | us-east and singapore are cut from each other for 10 s | Up to 299 |
| 656 | A node loses its power for 10 s | 289, then normal |
| 796 | A zone of singapore is cut off for 60 s | 160 to 500 for 40 s. **Then seconds, and over 1% unanswered in every class, until the cut ends** |

What remains:

1. **A hot leader stays on a starved machine.** In seconds 638 to 660 the season counter's leader lost 0.9 of its 2 cores to steal. It committed 25,600 of 30,000 bundles/s, and was still
   the ingress of 2,600 requests/s, while five nodes of its region lost under 0.2 cores. The node knew that it was slow from second 618, and gave the shard up only in second 655. `leave_slow_node` needs a successor that has not been slow recently, and
   on these VMs most nodes have been. That was [the cause](../decisions/slow-nodes.md#a-starved-leader-among-noisy-nodes), but not the largest share: the nodes counted about
   0.1 million refusals then, and 0.9 million during the zone's repair. Most others were bursts of the same leader, which was [rarely recorded as hot](../decisions/hot-leaders.md#the-rate-on-two-cores).
2. **The loss of a zone is survivable until about the time of its repair.** The refusals began 12 s after `repair_delay_ms`. We suspect that the snapshots take the CPU time that the six remaining nodes lack.
3. **The median second is over twice the target.** No single node is saturated; each event loop waits for a core behind the tunnel. The p99 also rose from 115 ms in the first minutes to 150.
4. Seconds 229, 504, 1,080 and 1,117 had a p99 above 1 s without an injected fault. In each, one node of us-east that led 10,000 to 14,000 bundles/s refused requests. The first three had at most
   0.34 cores of steal. The last had been given a shard while it lost a whole core, and never found itself slow; the logs do not show why. One VM was lost by the end of the verification.

### What the run changed in the benchmark

- Each worker sent the owner its own copy of the season counter's 37 million feed events. That nearly filled three nodes' disks, took 8 minutes, and exceeded the owner's 24 GiB.
  The workers now compare digests of blocks, and send each block once. In the third attempt, the exchange and the verification took about 2 minutes.
- A bundle that was refused early in the run could not be cancelled after it, so its database's verification ended at the next gap. The replay now requires that it had no effect.

## Third attempt

The question is the same, after the fixes of [a starved leader](../decisions/slow-nodes.md) and of the [refusals on busy machines](../decisions/refusals-on-busy-machines.md).
They were reproduced with competing processes, and only VMs can show whether those were the causes. It also tests the benchmark's exchange of histories at this size.

The scaled-down form passed at `4ff9e562`: 12 nodes and three workers at 36,000/s for 75 s, with a kill, a slow node, a pause and the loss of a zone with its repair.
None of 2.7 million transactions was unanswered or wrong. The classes' p99 was 37 to 43 ms, and their p99.9 165 to 203.

The build was a release build of `c396909a`, on new VMs with 8 GiB of disk for data. The faults were those of the second attempt.

**It missed: 373,635 of 300 million transactions were unanswered (0.12%), and the p99 of the median second was 126 to 172 ms.** All nine workers reported.
Of 753 million answers none was wrong. The verification of 59 databases is incomplete, because the outcomes of unanswered requests had passed their retention.
Two subscribers lagged. The nodes used 46.3 cores, or 185 µs per transaction. The median VM spent 0.57 cores on its node and 0.75 on the tunnel and the kernel, and lost 0.18 to steal.

| Tenant | Unanswered | Commit p50 | p99 | p99.9 | p99 of the median second |
|---|---|---|---|---|---|
| `inventory` | 357,888 | 53 | 608 | Unanswered | 159 |
| `leaderboard` | 11,355 | 56 | 267 | 1,098 | 154 |
| `matchmaking` | 254 | 51 | 234 | 1,560 | 147 |
| `rate_limiter` | 4,138 | 63 | 234 | 1,482 | 172 |
| `season_counter` | 0 | 56 | 220 | 694 | 126 |

| Second | Fault | Per-second p99 of `inventory`, ms |
|---|---|---|
| 207 | A node is killed for 10 s | Up to 293 |
| 287 | A node runs in alternate 100 ms for 20 s | Up to 162, and once 255 |
| 387, 467, 547 | A cut node, a late node, and a cut between two regions | Hidden by the move below |
| 662 | A node loses its power for 10 s | 623, then normal |
| 802 | A zone of singapore is cut off for 60 s | 150 to 440 for 40 s. During the repair 400 to 2,600, with over 0.1% unanswered in 11 seconds, and over 1% of `inventory` in none |

| Seconds | Refusals by routers | By leaders |
|---|---|---|
| Before 355 | 18,059 | 1,248 |
| 355 to 580 | 493,298 | 227,344 |
| 580 to 800 | 0 | 0 |
| 800 to 880, the zone | 70,462 | 0 |
| The rest | 8,449 | 0 |

A refusal is one attempt, which the SDK may repeat.

1. **The two fixes held in this run.** The season counter lost no transaction, against 1.55 million, and had a hot leader throughout. The zone's loss caused 70,000 refusals, against 0.9 million.
2. **88% of the refusals came from one move.** The hottest `inventory` database began to move to a shard of its own in second 226. A node with replicas of both shards reached its disk reserve,
   because the feed was still growing toward its retention. The move ended only in second 560. The second attempt had moved the same database without that.
   [Balance had replaced a member of its target](../bugs/fixed/balance-prolongs-move-until-disk-fills.md), which made `inventory` worse than before.
3. **The median second has not improved.** It was 110 to 136 ms in the first 200 s. By the estimate above, these VMs leave the product 10 of the target's 60 ms.
4. Nodes were called slow 1,361 times, and leaders changed about 1,500 times. Whether those transfers lower or raise the p99 is not measured.

## Fourth attempt

Does the fix of that move remove the refusals? One host has no disk that fills at this rate. The set-up and the faults are unchanged.

The scaled-down form at `c478712e` answered everything, at a p99 of 77 to 113 ms on a host with a load average of 130. The VMs were new, and ran a release build of `808a6c44`.

**It missed by more: 2,138,723 of 300 million transactions were unanswered (0.71%), and the p99 of the median second was 146 to 258 ms.** Of 639 million answers none was wrong.
The verification of 3,039 databases is incomplete, and three subscribers lagged. A transaction took 185 µs.

| Tenant | Unanswered | Commit p50 | p99 | p99.9 | p99 of the median second |
|---|---|---|---|---|---|
| `inventory` | 1,832,308 | 55 | Unanswered | Unanswered | 258 |
| `leaderboard` | 37,412 | 59 | 405 | 14,885 | 213 |
| `matchmaking` | 77,542 | 54 | 1,042 | Unanswered | 187 |
| `rate_limiter` | 63,933 | 65 | 389 | Unanswered | 229 |
| `season_counter` | 127,528 | 60 | 494 | Unanswered | 146 |

1. **The replaced member was not the main cause.** The same move began in second 154, and had not caught up when a node reached its disk reserve in second 340.
   That node kept crossing its reserve until second 634. A second move began in second 704, and took 137 s.
2. **The zone's loss refused requests again:** about 0.8 million in seconds 800 to 900, which overlap that second move. So the third attempt's gain there did not repeat.
3. The p99 of the median second was 91 to 115 ms in the first 200 s.

The move took 33 s in the second attempt. In between, late event loops had begun to lower the bulk rate, down to 4 MiB/s. The probable cause is that nodes are late so often on these VMs
that the move is no faster than its database's writes. The rate was not recorded. `5120ffbb` removes that rule, because a hot database moves in ordinary use, and the rule did not reliably protect
a repair. **That code has not run on VMs.** A repair at this load can therefore refuse requests, as in the second attempt.

## What remains

- Give a move at least its database's write rate, as a snapshot has, and only then lower the bulk rate of a late node.
- Abort an automatic move before it takes a node of its source to the disk reserve.
- A p99 of 60 ms probably needs machines without this tunnel.

The two later questions, one title at 177,000/s and 972 VMs, were not asked, because this one failed.
