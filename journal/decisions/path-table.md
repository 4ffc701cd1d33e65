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

## For hedging

A hedge is a transmission through the second-best candidate: `Attempts` already
settles refusals per hop. `Pending::target` and the transit tracker still follow one hop, and a refusal still ends a request, as `unavailable` if another attempt is open.

## Limits

- A direct request to a leader in another region measures no latency. Such a gateway leaves a cut link, but a slow one only if it also uses that region's ingresses.
- Requests and results of 16 KiB or more are no samples.
- The thresholds are fixed, and come from the transport's 3 to 10 ms per lost packet.
