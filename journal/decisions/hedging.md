# Hedging

## Problem

The rankings of the [path table](path-table.md) and of the [SDKs](slow-nodes.md) need about a second. A router took an ingress for failed after RTT + 100 ms without an
answer, which a slow leader also caused, and then copied all its requests without a budget. An SDK waited 300 ms for a silent gateway.

A gateway learns of a late ingress one RTT after its request, and the copy takes another. So no hedge can save the requests of a first pause that is shorter than the RTT.
What it can do is bound their delay, and keep new requests from meeting the second pause.

## Options

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| What makes a relay late | The age of a request, which blames the ingress for its leader and copies most under overload. A probe, which costs a further RTT | Silence for 30 ms while a reply is 55 ms overdue. A relay acknowledges what it has held for 25 ms, cumulatively, so a healthy path carries no further message |
| New requests afterwards | Two copies of each | A penalty of 100 ms for 2 s per late reply, up to five. It replaces the penalty for a lost probe |
| A failure of one attempt | It ends the request as `unavailable` | The request awaits the other attempt, unless that peer has failed, for one answer timeout |
| What makes a gateway late | Heartbeats every 20 ms on every stream | 16 calls and 20 ms without input start a comparison. Its probe is 25 ms later than twice the other's |
| Which calls an SDK copies | All at once: after a short pause, the replies of older calls overtake their copies | Those since the silence began, and after 100 ms all |

A late read server was already hedged through the leader, within the same budget.

## What failed

| Version | Failure | Change |
|---|---|---|
| An acknowledgment covered only earlier send times | Two requests that were 11 µs apart arrived in reverse order, and a healthy relay was late | It covers 2 ms more |
| A fixed penalty, removed when a failed peer answers | With 40% loss, requests returned to the path for up to 12 s, because one lost probe is a failure | Penalties add up, and only an outage of 750 ms removes one. The path is left in 2 to 6 s over 6 seeds, so the worst case has not improved |
| After a refused hedge, each further refusal waited for the original again | A request whose first result was lost kept waiting | It waits once |
| The deadline used the transport's RTT of that link | An idle link kept about 700 ms from its peer's last pause, so a later cut had a p99 of 975, 905, 1,130 and 791 ms. The first guess, an obsolete latency estimate, did not cure it | The lowest RTT of the region's relays |
| An SDK avoided a third of its gateways in addition to failed ones | On 81 machines, 3 silent gateways of 9 left the load to 3, and the p99 was 2 s for 8 s | Failed gateways count toward the third |

## Measurements

Model-run `measure-faults.py --nodes-per-region 4 --rate 9000 --fault-s 4`, on 16 cores of a host that was compiling, with 6 to 69 s of steal time per run. No run had a violation or an unknown outcome, except an unpinned one that the host starved, with 119 `overloaded`.
The figures are ms above the RTT of 150 ms, and 22 to 30 without a fault. The p99.9 includes the second before the fault, whose requests were in flight.

| Fault | p99 of the first second, before | With hedging | p99.9, before | With hedging |
|---|---|---|---|---|
| An ingress runs in alternate 100 ms | 119, 26 | 78, 29, 65, 25, 28 | 125, 57 | 293, 37, 120, 33, 31 |
| An ingress is stopped | 522, 545 | 152, 123, 131, 34, 156, 150 | 631, 635 | 223, 234, 268, 45, 238, 222 |
| A gateway runs in alternate 100 ms | 126 | 28, 23 | 147 | 111, 96 |
| A gateway is stopped | 266 | 31, 58 | 479 | 274, 299 |
| A cut after both faults of an ingress; the detour adds 150 | 799, 864 | 565 | 827, 913 | 594 |
| A cut without both, with the RTT of each link | Not measured | 553, 553, 573 | | 610, 602, 606 |

The runs span several versions. The first row proves little: with and without hedging, some runs had their worst second later, at 104 to 119 ms, probably from a transfer of leadership.

| Without a fault: `measure-pinned.py` at 12,000/s | Before | The router's hedging |
|---|---|---|
| Server CPU per transaction, µs | 460, 459 | 426, 448 |
| Packets per transaction | 5.47, 5.52 | 5.47, 5.57 |
| Of them between regions | 1.06, 1.05 | 1.08, 1.10 |
| Commit p99 | 24, 29 | 23, 38 (the generator's own p99 delay was 14) |

A third pair is omitted, because its baseline had a median of 72 ms. The cost of the SDKs' hedging without a fault was not measured.
