# Runs of `kuroshio verify`

Single runs of `kuroshio verify`. Those before `d479c2da` had 1% loss between regions, and that one the default settings. None found a violation. The first run of `ab59a71` on VMs
**failed**: a node [deadlocked](../decisions/verify.md#a-deadlock-that-review-missed). No answer was wrong.

| Code | Cluster | Faults | Answered calls |
|---|---|---|---|
| `d479c2da`, a debug build | One busy machine, for 120 s | 18 of 15 kinds; 37 moves, 7 restores | 430,129 |
| With the history segments | One machine, for 120 s, with the JavaScript clients | All 16 kinds | 546,417 |
| Before the history segments | One machine, twice for 240 s, with 1 and 4 event loops, and with the JavaScript clients | 79 of all 16 kinds | 3,526,394 |
| `ab59a71` and the fix of the deadlock | 12 VMs in 3 regions 73 to 153 ms apart, for 330 s | Power loss of a node (3 times), of a region and of all nodes (twice); 4 partitions, 2 of them one-way; 2 pauses; clocks 1 hour ahead and behind; a slow disk; duplicated and reordered packets; a drain; a destroyed node; 104 moves | 2,768,109 |
| The same | 4 regions of 3 nodes on one machine, for 300 s | 46 of all 15 kinds | 4,534,076 |
| The same | 9 nodes that share 2 cores, for 280 s | 23 of all 15 kinds; the slowest recovery took 15.3 s | 3,377,383 |
| `ab59a71` | 4 regions of 3 nodes on one machine, for 900 s | 140 of all 15 kinds | 13,838,640 |

[`kuroshio verify`](#a-run-of-20-minutes) has the details of a longer run. [Three further runs](../decisions/verify-javascript-clients.md#runs) added
394,370 calls of stock Deno KV clients and the TypeScript SDK under 109 faults, and found no violation.

## A run of 20 minutes

```sh
kuroshio verify --duration-s 1200 --rate 15000 -- --regions 4 --fsync-delay-ms 8 --loss-percent 1
```

One run of commit `41aa056`, with 4 regions of 3 nodes at 150 ms, on 10 cores of an AMD EPYC VM that ran other work.
The [journal](verify-runs.md) lists the later runs. Nodes that are starved of CPU
[recover more slowly](../decisions/verify.md#cpu-starvation).

| Figure | Value |
|---|---|
| Violations | 0 |
| Answered calls | 18,120,831, including subscribers' pages; 945,704 unknown |
| Committed bundles | 7,165,412 |
| Compared | 3,547,924 reads, 1,781,539 repeated outcomes, 17,419,040 feed events |
| Faults | 183 of all 15 kinds in 151 episodes |
| Other operations | 376 completed moves, 18 adopted shards, 62 restores, 58 recreated names |
| From the end of an episode until all nodes were ready and all regions committed | Median 1.4 s, maximum 6.8 s |
