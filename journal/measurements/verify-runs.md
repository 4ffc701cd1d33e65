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

[`kuroshio verify`](../../docs/internals/verify.md#measured-run) has the details of a longer run. [Three further runs](../decisions/verify-javascript-clients.md#runs) added
394,370 calls of stock Deno KV clients and the TypeScript SDK under 109 faults, and found no violation.
