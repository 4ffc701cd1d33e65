# Overload control at the gateway

## Problem

Beyond capacity, the completed rate of 27 one-core VMs fell to a quarter of its peak ([scale.md](../measurements/scale.md)), and
[the first overload work](throughput-overload.md) had not found the cause. It reproduces on one machine: 27 nodes of one thread,
three to a core, 9 regions, 1% loss, an 8 ms disk and `uniform.toml`. The machine is a 32-vCPU AMD EPYC VM that ran other work, and
its host withheld up to 15% of the CPU time. All runs were verified, without a violation.

| Second of the overload | Completed per s | Pending in routers | Retransmissions per s | Duplicates at leaders per s |
|---|---|---|---|---|
| 3 | 118,000 | 89,000 | 29,000 | 13,000 |
| 9 | 31,000 | 709,000 | 314,000 | 35,000 |
| 12 | 63,000 | 1,293,000 | 598,000 | 77,000 |

Admission was bounded only in bytes, which admit seconds of work. The leader's limit of 100 ms saw only its own queue, and not
those in sockets, links and event loops. Once an ingress was 100 ms late, its gateways took it for dead and sent **all** their requests
to another, which the retry budget exempts. The next message cleared the suspicion, and the cycle repeated. The state outlasted the overload.

## Choice

Each gateway keeps a window per shard and one per home region (`router/window.rs`), and refuses the excess before any other node
pays for it. The signal is end-to-end delay, because a node's own CPU time misses a saturated follower or network. The region's window
exists because a gateway of a 270-node cluster has about one request in flight per remote shard.

| Step, one run each unless stated | Result |
|---|---|
| Window on the **mean** latency, target 30 ms | No collapse: 95,000 to 126,000/s. But a hot counter fell from about 300,000/s to 50,000/s: jitter counted as a queue, and each reduction of the rate reduced the limit |
| The same, with lost requests in the window | A capped link fell to 6%: they held the window until their timeout |
| The **lowest** latency of each 100 ms, target 50 ms; requests leave the window when presumed lost | 119,000 to 162,000/s; the hot counter is unaffected |
| The SDK visits 256 throttles per timer run, not all, and returns only the retry tokens that it took | Client CPU per transaction 37 to 25 µs; refusals per answer 1.1 to 0.6 |
| The relay timeout follows the mean delay | Not measured alone |
| One node limited to a small share of a core, at 60,000/s | **Worse than no window**: p99 275 to 662 ms, p99.9 0.5 to 4.1 s. That node sustained its load in large batches behind a 300 ms queue, and a 50 ms target lowered its capacity |
| Start only above 400 ms or after a later hop's refusals; target 200 ms, and 50 ms for a dominant database (chosen) | No refusal in that case, and p99 322 ms |

The price of the last step is a longer queue: about 350 ms for admitted requests at twice the capacity (by Little's law, from the
pending count), and 1 to 1.3 s in the first 3 s of an overload (in the model of `tests/overload.rs`).

Not built: client deadlines that travel with a request, since no admitted request now waits for long, and avoiding a slow ingress.

## Result

50,000/s, then 400,000/s for 12 s, with a client timeout of 2 s. Three alternating runs of `40d4ca5` and `761b63b`, whose other changes
also lower the CPU per transaction. The generator itself shed 7 to 39% of the arrivals at its memory bound.

| Version | Thousands completed per s: mean | Lowest second | Highest second | Seconds to a normal p99 |
|---|---|---|---|---|
| Before | 105, 60, 10 | 23, 14, 0.3 | 186, 173, 74 | 4; over 6; over 6 |
| After | 175, 228, 193 | 154, 197, 166 | 207, 256, 227 | 3, 2, 4 |

With the generator's timeout of 30 s, the clients' backlog kept the cluster saturated for 9 s after an overload of 12 s (one run of an
earlier step).

**A node that is slower than its load still hurts the requests that pass through it**, about 6% of the remote commits with one node of
27. The window moves their backlog to the clients and does not shorten it. In three alternating runs, the p99 of all remote commits was 2,955, 1,250 and
2,072 ms before, and 3,103, 1,010 and 436 ms after; the p99.9 was 8.4, 2.1 and 6.5 s, and 8.2, 4.6 and 1.0 s.

## Stalls

The leader refused whatever had waited 100 ms, also in the burst after a failover. It now allows 500 ms until a backlog has lasted 2 s.
At 110,000/s on the cluster above, three pauses of 100 ms caused no refusal. Windows refused about 100 requests after a pause of 1 s
with its failover, and about 600 some seconds after a kill, of 1.5 million. The SDK repeated them; an HTTP client would have seen them.

## A capped link

The setup is that of [throughput-overload.md](throughput-overload.md#a-capped-link). Goodput is over the first 10 s, against the same
estimate of the capacity. Each step includes those above it.

| Step, three runs each | 10 Mbit/s, % | 40 Mbit/s, % |
|---|---|---|
| Before | 64, 66, 67 | 62, 67, 69 |
| Windows, and a request older than RTT + 1 s is refused in place of a retransmission | 75, 76, 76 | 76, 78, 78 |
| An overflow is confirmed in a round of 150 ms, not in two inflated round trips | 79, 83, 84 | 78, 79, 79 |
| The link sends at the measured rate while the lost bytes are in flight, and the measurement lasts while the link is full | 82, 85, 86 | 82, 85, 86 |
| `761b63b`, with the later start of the windows; seven runs | 73, 82, 83, 85, 85, 86, 86 | 75, 78, 78, 78, 81, 82, 83 |
| Not kept: the window grows by 12.5% per round while there is no queue; four runs | 83, 84, 84, 85 | 80, 82, 82, 82 |

The first second is at 30 to 40% in all of them: the copies of twice the capacity overflow the link before any signal can return.

## Isolation from an overloaded database

Three nodes with 4 cores each; 3,000 purchases/s to 9 databases, alone and beside 1,200,000 adds/s on another. **The target of +25% is
still missed, and the windows do not change the result.**

| Version | p99 alone and beside, ms | Thousands of adds per s |
|---|---|---|
| `40d4ca5` | 18, 48; 18, 69; 24, 54 | 438, 462, 439 |
| `761b63b` | 20, 91; 21, 48; 19, 45 | 399, 386, 428 |

In an earlier series with 1,000,000/s offered, the old version completed 545,000 to 573,000 adds/s and the new one 563,000 to 699,000.

Timing each stage showed no single cause. The log was rarely late. The router's lock made a thread wait over 2 ms about 150 times a
second, the hot shard's iterations took up to 10 ms, and timers were up to 30 to 80 ms late while all event loops handled a burst
of the hot database's requests. Polling the sockets every 2 or 4 tasks, yielding in the TCP reader, taking the lock for 128 requests at a
time and smaller SDK batches gained nothing: p99 38 to 57 ms without and 42 to 53 ms with the first three, in four runs each. The remaining
option is threads, connections and a router of its own for a hot shard. `max_commits_per_s` remains the remedy.
