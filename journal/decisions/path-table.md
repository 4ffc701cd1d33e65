# One path table

## Problem

On 3 regions of 4 nodes, an ingress that ran in alternate 100 ms raised the p99 from 20 to 113 ms for as long as it lasted. Nothing committed between
two regions that were cut from each other, although both reached the third. Five mechanisms chose a request's target: rotation, fallback ingresses, a
bypass, a member relay and a feed offload. None knew a latency, and health was the time of a peer's last message, which a one-way failure does not change.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How to see a slow ingress | Pings to all ingresses every 250 ms. By calculation, 96 per second and node in 9 regions, and only 3 samples in the first second, of which each shows the pauses with a probability of 0.4. The latency of results alone would blame the ingress for its leader | The ingress states its holding time, so each result is a sample. Probes only while in doubt |
| The estimate | A moving average, which forgets an intermittent fault after a few lucky probes | It rises to the minimum of 3 intervals, and falls to the maximum of 20 |
| The first detour | Waiting for the third region's report: a further round trip, which exceeds 1 s at an RTT of 330 ms | The configured RTTs, corrected by reports |
| What starts a detour | A shard without results. Every long failover would leave its gateways on a detour | Only the state of the links |
| Attempts | One entry per transmission, which grows for long polls | One per hop |

Only the chosen options were built.

## What failed

All of these are from the simulator, with 40% of the messages between two regions lost, at an RTT of 235 ms.

| Version | Time until p99 was that of the detour | Cause |
|---|---|---|
| A neighbor counted as the shortest detour | 12 s, with relapses | It shares the lossy path, and had to learn that about each of its own ingresses |
| A neighbor only after a complete cut | 4 to 7 s, with relapses | The gateway tried each standby ingress for 2 s, because its few probes had been lucky |
| A lost probe penalizes a standby for 5 s | 2 to 4 s, and one relapse in 90 s | |
| The same for 10 s | One relapse | A further node answered a scan, and had no history. It now starts with the penalty |

The first guess for the 12 s was that a flapping ingress invalidated the third region's report. It did, but the fix changed nothing.
Counting lost probes as latency also kept a restarted ingress out of use, when that was its first sample.
With 1% of the messages lost, which is 25 times what the transport leaves, the plain mean changed the ingress in 2 of 12 seeds. Without each interval's highest sample, it did in none.

## Measurements

In the simulator, the reaction times of `docs/internals/routing.md` held in 12 seeds, with two exceptions: a slow ingress still set the p99 of the second
second in one, and the lossy path that of the seventh in another.

One model-run `measure-faults.py` with a debug build, 3 regions of 4 nodes and 3,000/s, answered every request through the three cuts. The host had
three times more runnable threads than cores, so the latencies prove no target: the median per-second p99 was 71 ms without a fault, and 234 to 305 ms on a detour that adds 150.
Two runs that also slowed gateways and leaders left 899 and 302 transactions unknown; the 302 were `overloaded`.

## Limits

- A direct request to a leader in another region measures no latency. Such a gateway leaves a cut link, but a slow one only if it also uses that region's ingresses.
- Requests and results of 16 KiB or more are no samples.
- The thresholds are fixed, and come from the transport's 3 to 10 ms per lost packet.

## Rules and parameters at `230ec7ec`

### The path table

Each request has *candidates* for its next hop, in an order of preference.

| The router is | Candidates |
|---|---|
| In the shard's home region, or has a replica | The leader; then the members that still name a leader which has failed for this router |
| Elsewhere | A leader that has left its home region; the ingresses; detours; the members of a region-survivable shard |

The reads of a busy database first try its [read servers](../../docs/internals/read-replicas.md). An eventual read may also go to any replica, and prefers the node's own to a leader in another region. The polls of a [busy feed](../../docs/internals/feed.md)
prefer a follower of the region, unless they start on the leader's node. After 1 s, a request to a system database may also use a neighbor, whose topology may be newer.

The router takes the first candidate, unless this evidence speaks against it:

| Evidence | Rule | Ends |
|---|---|---|
| The peer has **failed** | It has answered nothing for 100 ms when a relayed request is overdue, has left a probe or a query unanswered for RTT + 100 ms (at least 400 ms), or its connection between regions is lost | At its next answer |
| The hop has **stalled** for one shard | A request has waited there for RTT + 600 ms, and the shard has returned no result. Stalled hops take turns | At its next result, or after 60 s |
| The hop is **slower** | Another ingress is 15 ms faster, or a detour 50 ms | When it has been fast for 5 to 10 s |

Only an answer shows that both directions of a link work. A peer's own requests do not count, and neither does the result of a long poll.

A relay states in each result how long it held the request. The rest is the latency of the path, so a slow leader does not count against an ingress,
and a healthy path needs no probes. Samples are averaged over 200 ms. The estimate rises to the lowest of three such means, and falls to the highest of 20.
While the first ingress is in doubt, all get 4 probes per second. If all have failed, 3 further nodes of their region get one per second.

### Detours

While all ingresses of a region have failed or are 35 ms above the configured RTT, a gateway asks one node of every other region about its own path there.
It uses the region with the lowest sum, in whichever direction the link has failed, and a node of its own region as the last resort. Feeds and
the catalog's updates are requests too. Only a request's first gateway chooses a detour, so nothing loops. If the others have no path either, they get no requests.

`kuroshio status` prints a notice for each detour, and `kuroshio_router_detours` counts them. Messages between replicas take no detour.

These reaction times are asserted in virtual time, at an RTT of 235 ms: `cargo test -p kuroshio-sim --test scenarios paths::`.
`scripts/measure-faults.py PROGRAM --plot p99.png` measures slow nodes and cuts on real processes.

| Fault | New requests have the latency of the best path after |
|---|---|
| An ingress runs in alternate 100 ms, or sends 60 ms late | 1 s; 4 s at 5 requests/s |
| Two regions, or a node and its leader, are cut in one direction or both | 1 s |
| The path between two regions gains 80 ms; gains 1 s; loses 40% of the messages | 2; 3; 6 s |

A gateway that has only long polls for a region checks its path every 2 s.

### Retransmission

A request keeps one *attempt* per hop. A refusal promises that a commit has no effect only if every transmission of every attempt was refused or forwarded.

| Event | Reaction |
|---|---|
| No reply within the path's RTT + 100 ms | The gateway sends the request again, with exponential backoff; up to 400 ms later while recent answers were late. The ingress ignores a copy that it still holds. |
| A request of 16 KiB or more is [in transit](../../docs/internals/network.md#messages-in-transit) | The sender probes the peer every 50 ms, and each answer restarts the retransmission timeout. The same peer gets no copy. A slow transfer that has begun by the deadline may finish, and its result is awaited for 3 s. |
| A result of 16 KiB or more is in transit | Its sender ignores copies of the request. It announces a result above 100 KiB every 250 ms, and the requester waits for 600 ms after the first announcement and 3 s after each later one, up to 5 min beyond its deadline. |
| The shard has no leader | The ingress holds the requests, asks the replicas who leads (less often after 500 ms), and sends them on in arrival order. |
| The database has moved | The ingress forwards the request to the new shard. |
| A link, a region or a database has more requests than it can serve | Requests wait in turns, and [the excess is refused](../../docs/internals/overload.md). |
