# Checking histories under faults

## Problem

The guarantees must be checked on 36 million operations with contended range operations, TTLs and unknown outcomes, by
code that shares no mistake with the server. The checker's model was written from the specification and the doc comments
of `kuroshio-proto`, without reading the evaluator. The two agreed on the first run.

## Options

Only the chosen one was built, so the reasons for rejecting the others are arguments, not measurements.

| Option | Verdict |
|---|---|
| Search for a linearization | Exponential in the number of concurrent calls, of which there are tens of thousands |
| Infer a dependency graph from list appends | Covers one data type, and not checks, pops or TTLs |
| Replay the order that the server claims, and test it against real time | Chosen. Every answer names a sequence number, and a false claim contradicts the model or the clock |

A streaming checker must keep every request id in case of a late retry. Rounds on fresh databases bound memory with no
special code, but hide damage to old data, so 2% of the load goes to rounds of 10 minutes.

## Can it fail?

Six of the simulator's planted bugs were built into real binaries, and each ran once for 120 s at 3,000/s on one region.

| Planted bug | `kuroshio verify` | Targeted test on real processes |
|---|---|---|
| Dropped request record | `UnstableOutcome` after 10 s | |
| Feed event before commit | `RealTimeOrder` after 13 s | |
| Reply before quorum | `SequenceReuse` after 31 s | |
| Early overlay eviction | `WrongFeed` after 110 s | |
| Vote from an old disk | **Missed** | `old_disk_forms_no_quorum_without_the_newest_commit` fails |
| Stale read after a pause | **Missed** | `resumed_leader_serves_no_stale_read` fails |

Random episodes of two faults rarely build the situations that the last two need. That is the job of the simulator and of
the targeted tests. What only real processes showed were the two bugs outside the simulator: in RocksDB's parallel
writes and in the identity file (`bugs.md`).

## Runs

| Run | Result |
|---|---|
| 30 minutes at 25,000/s, normal priority | **Failed liveness after 974 s.** No wrong answer in the 22 million calls that were checked |
| 100 s at 4,000/s with moves and whole-cluster kills | **Failed:** the corruption of the state store |
| 30 minutes at 25,000/s, `nice -n -15`, after that fix, with moves and node replacement added | Passed; `docs/verify.md` has the figures |
| Six runs of 5 to 8 minutes at 2,000 to 2,500/s, on 1 to 3 regions and with different fault mixes | Passed, 5.4 million answered calls |

During the first run, benchmarks at `nice -n -20` took the machine (load 150 on 32 cores, CPU pressure 90%). Links between
regions reported congestion for more than the 120 s timeout, and routers retransmitted about three times per request. At
top priority, whole-cluster kills and partitions at the same rate recovered within 2.7 s. The second long run had both more
CPU and newer code, so it does not show that the cluster recovers under such starvation.

## Mistakes

- **The matching of unresolved requests was quadratic, with a large constant.** It assumed that cancellations resolve
  nearly every id. After a long outage, a database with a 5 s retention has tens of thousands of expired ids, and checking
  one history ran for minutes until it was stopped. Candidates are now prefiltered by key, no message is formatted for a
  mismatch, and an event with more candidates than there are events is skipped.
- **The first injected writer failure was undetectable.** It paused the writer and stalled the disk, but a paused writer
  issues no fsync that could time out. In production the writer runs inline and cannot stall alone. The fault now ends
  the epoch and stops the disk; a separate test covers the stall timeout.
- **The test with 40,000 speculated bundles sent them in one burst.** Once the leader shed requests that wait 100 ms, it
  hung in 2 of 5 runs on a loaded machine. The likely cause is that the SDK holds back a refused database's calls until
  answers arrive, and the test stalls all answers. It now sends steps of 2,500 through a client without a retry budget, with the same assertions.

## Not done

No run used separate machines, a real power loss or a destroyed VM; `--no-faults` is the mode for that.
