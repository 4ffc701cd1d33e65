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
writes and in the identity file (`../bugs/found-by-tests.md`).

## Runs

| Run | Result |
|---|---|
| 30 minutes at 25,000/s, normal priority | **Failed liveness after 974 s.** No wrong answer in the 22 million calls that were checked |
| 100 s at 4,000/s with moves and whole-cluster kills | **Failed:** the corruption of the state store |
| 30 minutes at 25,000/s, `nice -n -15`, after that fix, with moves and node replacement added | Passed at `f2f61be`: 324 faults, 44,283,536 answered calls, 3.5 GiB of peak memory in `verify` |
| Six runs of 5 to 8 minutes at 2,000 to 2,500/s, on 1 to 3 regions and with different fault mixes | Passed, 5.4 million answered calls |

During the first run, benchmarks at `nice -n -20` took the machine (load 150 on 32 cores, CPU pressure 90%). Links between
regions reported congestion for more than the 120 s timeout, and routers retransmitted about three times per request. At
top priority, whole-cluster kills and partitions at the same rate recovered within 2.7 s. The second long run had both more
CPU and newer code, so it did not show that the cluster recovers under such starvation.

### CPU starvation

The retest pins all nine nodes to two cores with `taskset`, and offers 15,000 calls/s from the other cores, with all fault kinds,
8 ms fsyncs and 1% loss. Each row is one run on a machine with other work, and none found a wrong answer.

| Commit | Answered calls | Result |
|---|---|---|
| `40d4ca5` | 1,114,876 | **Failed liveness:** not ready 120 s after one kill (`../bugs/found-by-tests.md`) |
| `04ad932` | 2,929,062 | Passed 26 faults, with another seed. The slowest recovery took 10.9 s |
| `41aa056` | 3,684,032 | Passed 22 faults, with the seed that had failed. The slowest recovery took 45.8 s |

## Mistakes

- **The matching of unresolved requests was quadratic, with a large constant.** It assumed that cancellations resolve
  nearly every id. After a long outage, a database with a 5 s retention has tens of thousands of expired ids, and checking
  one history ran for minutes until it was stopped. Candidates are now prefiltered by key, no message is formatted for a
  mismatch, and an event with more candidates than there are events is skipped.
- **The first injected writer failure was undetectable.** It paused the writer and stalled the disk, but a paused writer
  issues no fsync that could time out. In production the writer runs inline and cannot stall alone. The fault now ends
  the epoch and stops the disk; a separate test covers the stall timeout.
- **The test with 40,000 speculated bundles sent them in one burst.** Once the leader shed requests that wait 100 ms, it
  hung in 2 of 5 runs on a loaded machine. It now sends steps of 2,500 through a client without a retry budget, with
  the same assertions. The cause was only guessed at the time, and the change hid a bug of the SDK (see below).

## Independent review

A reviewer who wrote none of the code read every change to a fault test, the checker or the simulator that followed a failure.

| Change | Verdict |
|---|---|
| `ab50926`: 40,000 bundles in steps | **As strict for the server, but it hid a bug of the SDK.** The assertions are the same, with 2,500 more bundles. The old test hung in 4 of 4 runs at load 80. The server was healthy and no stage had failed yet: the test's eventual read waited in the SDK's throttle behind commits that could not be answered (`../bugs/found-by-tests.md`). With that fixed, the old test passed 8 of 8 runs at a lower load, once through the path that had hung. The steps stay, because a burst that is shed needs further attempts to reach 40,000 |
| `78f573c`: retries identify a reused id's bundle | As strict. It only adds recorded calls, which are checked like any other |
| `c419980`: bounded matching | As strict. An event with as many candidates as there are events always has a free one, and the key prefilter can only remove candidates |
| `c1e2b55`: the injected writer failure ends the epoch | As strict, because a new test covers the stall timeout |
| `f603dd3`, `5544bc7`: tests of a recreated database | They follow a deliberate change of behavior, and assert the new one as exactly: a string id executes once more, a UUIDv7 is refused, and no old outcome returns. Promise 4 thus ends at a deletion for string ids |
| `a7f2250`: several deletions between two outcomes | As strict. The first version wrongly refused two outcomes that were both older than the last deletion. Two outcomes without a deletion between them still fail |
| `8fa5d44`: a new shard inherits latent damage | Accepted. No check changed, and it only withholds faults that would damage a majority |
| `12667e2`, `78f573c`, `54d1b52`: the simulator's fault model | No check changed, but fewer schedules are tested: no membership in which half of the voters are damaged, and no rollback of a former sole voter. Both lose a majority. `docs/concepts/guarantees.md` did not say so, and now does |
| `12667e2`: no small batches without speculation | Accepted. The load exceeded that configuration's capacity |
| `6ebdea6`: no small log bound in seeds with controllers | **The workload was weakened, and the limit behind it is real.** With the 32 KiB bound restored, 2 of 1,000 such seeds never finished a catch-up under load. That happens if a shard writes more than `max_log_bytes` (8 GiB in production) during one snapshot. No answer was wrong. Not fixed: it needs backpressure on commits |

One more of those 1,000 seeds failed, because the simulator corrupted two disks of three: it did not charge latent damage to a
shard that is founded later (`8fa5d44`). The shard stopped, as it must.

Every test that `docs/concepts/guarantees.md` names exists, and each known failure of other systems has one. Log frames, replica,
router and transport messages, keys, records, JSON, gRPC and V8 values had tests with random or exhaustive damage. Backup
files and KV Connect writes had examples only, and now have such tests. Reading the output gate, dedupe and the restart
rule found nothing, and **missed** the duplicate that a deposed leader answered, which the simulator then found. Reading the HTTP feed found a gap, which a stock `EventSource` then showed (`../bugs/found-by-tests.md`).

## Runs of the review

`kuroshio verify` calls only gRPC, so a separate script with its own serial model recorded HTTP/JSON clients on 2 regions of
3 nodes. They sent conditional transfers, retries through random gateways, lookups, cancellations, reused ids and reads, and
three subscribers resumed with `Last-Event-ID`. It reported a planted stale read. It is not in the repository.

| Commit | Run | Result |
|---|---|---|
| `759addd` | HTTP for 120 s: 14 kills, 5 kills of all nodes, 11 pauses, 2 completed moves | 32,844 ids, 11,268 reads, 98,538 stream events, 36 terms. No violation |
| `759addd` | `verify --no-faults --duration-s 350 --rate 8000` on 9 VMs in 3 regions 80 to 150 ms apart, with 1% loss and client TLS. Power loss of a node, of a region (twice) and of all nodes; partitions of a node and of a region, and one one-way; a node destroyed and replaced with an empty disk | 2,755,360 answered calls, 122 term changes. No violation |
| `28b839f` | `verify` with all faults for 480 s at 10,000/s, `nice -n -15` | 107 faults, 4,789,795 answered calls, 891 term changes. No violation |
| `28b839f` | HTTP for 180 s: 19 kills, 12 kills of all nodes, 15 pauses, 4 completed moves | 51,200 ids, 16,692 reads, 153,612 stream events. No violation |

`docs/concepts/guarantees.md` has the latest runs. The binaries from `28b839f` on were release builds without link-time optimization.
The run on separate machines above precedes the router's retry budget, the node-wide bound on send queues and empty snapshots;
only the runs on one machine include them. KV Connect clients are checked only by their own tests.

## Promises that no recorded run checked

A comparison of the design and the manual with `kuroshio verify` left five: the HTTP API with its event streams, restores,
recreated names, values that span datagrams, and moves on separate machines. Each had scripted tests, or the script above.
They are now part of the workload, and not fault kinds, so they also run under faults that come from outside.

Bugs were planted behind an environment variable, and each ran once at 500/s on one region:

| Planted bug | Result |
|---|---|
| An event stream resumes one event late | `WrongFeed` after 5 s |
| JSON events omit `expires_at_ms` | `WrongFeed` after 5 s |
| The end of a restore does not raise the horizon | An old request was answered, after 7 s |
| A restore omits its last transaction | An old request was answered, after 16 s |
| A deletion keeps the rows | The run failed, because the cluster stopped serving. The cause was not examined |

Writing the check of recreated names showed two defects:

- A replica that lagged answered an eventual read from the deleted database (`../bugs/found-by-tests.md`). A gateway with an old catalog still can, for
  an old token, so `verify` records such a read as unknown. Only the targeted tests check the fix.
- A delayed deletion could remove a later database, until [deletions named a revision](safe-defaults.md). `verify` gives a database
  whose name it reuses no string ids, whose late copies would execute in its successor.

A second reading of the replica, the pipeline, moves, backups, the log and the gateway found no wrong answer. Bundles at the
limits (a `delete_range` of 10,000 keys of 2 KiB with deadlines, which is one entry of about 40 MB; 100 failed checks and 1,000
reads of 64 KiB values) committed, moved and restored at 1% loss.

## Review of the last changes

Every commit from `40d4ca5` to `ab59a71` in the replica, the pipeline, routing, the control plane and the transport was read for
safety, and every changed test for strictness. That found no wrong answer, and one read path that bypassed the overload windows (`aad107e`).

| Changed test | Judgment |
|---|---|
| The simulator's small log bound in seeds with controllers | Restored, which undoes `6ebdea6` |
| `verify` allows exactly `move_count` numbers for moves | Stricter |
| An isolated region's shards are adopted; quiescence is off in three tests | They follow deliberate changes of behavior |
| `761b63b`: the overload test's warm-up and latency steps | It follows a deliberate change of behavior |
| The shared `wait_until` allows 120 s instead of 60 s | Looser on time only |

Shorter runs between those commits covered 12 nodes per region, repairs after 1 s, snapshots of 180 MB, `memory_mib = 256` with burst
loss, and a nearly idle cluster. All passed. KV Connect is still in no recorded run.

## Review of the tests changed from `50089dd6` to `3a31e51f`

The reviewer wrote none of these changes. `78122119` and the adaptation of the simulator's `placement.rs` to it are not covered.

| Changed test | Verdict |
|---|---|
| `6cd26531`: `record_accepted_loss` in five fault tests | **Looser than needed, and tightened.** It set the retention to 0, which permitted any trimming. The trimmed range must now end at a number without an outcome, and the scenarios assert exactly one gap. The events before the gap are no longer compared, because the override deletes them |
| `6cd26531`: the forked log fails `committed prefix` instead of `unique stamps` | As strict. Overrides now skip terms, so the next audit reports the same fork |
| `6cd26531`: `feed-position-survives-lost-commits.py` | The same assertion, for the case that stays open. The fixed case has a test in `resumption.rs` |
| `f30eeded`: the order of the checker's evaluations | Accepted. The permitted results are the same, and known deadlines still rank first. An early deadline that neither an answer nor the log shows is no longer assumed |
| `f79dc0dd`: the simulator kills founders with latent damage | Accepted. No check changed, but a shard no longer runs on a latently damaged majority of its founders, which exceeds the fault model |
| `1d62e98a`: three scenarios of `retries.rs` | As strict. The assertions are the same, and the fault must cover the new relays to lose or delay the message |
| `702364af`: `local_cluster.rs`, two audits, `result_meter.rs` | As strict. They handle `DoneInPlace`, which would otherwise escape the visibility audit |
| `stale_catalog.rs`, `data_directory/tests.rs`, `pending_requests.rs`, `formats.rs`, `power_loss.rs`, the protocol version | As strict. Only signatures, shared functions and a constant changed |
| `46619161`: `tls.rs`, and two deleted tests of `name_constraints.rs` | Accepted. They tested a certificate that no longer exists. `tls.rs` asserts its deletion |
| `large_replies.rs`, `faults/old_disks.rs`, the retired region in `placement.rs`, 30 s of a withheld log, `large-range-deletion-causes-election.py` | Stricter |
| Former expected failures in `foreign_data.rs`, `authentication.rs`, `paused_snapshots.rs` and `revocations.rs` | As strict or stricter. The revocation now waits for the entry, so that test asserts that the confirmation follows the commit |
| Former expected failure in `manifest.rs` | As strict. The check needs the log, so it moved to `formats.rs`, with the data of both releases |
| Former expected failure in `creation_limits.rs` | Accepted. It expects a retryable 503 instead of 403, and now also counts the names |
| Former expected failure in `full_disk.rs` | **Weaker, and tightened.** It required no write only below 12 MiB. `strong_read_writes_only_while_the_free_space_permits_a_deletion` ties that floor to the refusal of deletions, and failed with a lower one. Reads still write if only the compaction reserve refuses deletions ([the reason](../bugs/fixed/reads-fill-exhausted-disk.md)) |
| `dbc868c9`: a late address | As strict. It waits for an error under traffic instead of a disconnection |
| `broken-link-hides-leader.py` became a test in `failover.rs` | **Looser on time, and tightened.** It had allowed the shared timeout. It again needs a commit within 15 s, and failed with the relay disabled for 25 s |
| `slow-leader-serves-expired-requests.py` became a scenario in `retry_storms.rs` | Accepted. It replayed two seeds, which most changes of the code alter |

## A deadlock that review missed

In the first run of `ab59a71` on VMs, a node with two worker threads went silent 2 s after the load began, and stayed so until its
restart. A second voter of the catalog then lost power and waited for it, as the restart rule demands, so `verify` failed on liveness.

Since `14a36df`, a subscriber took the read lock of a feed tail twice in one statement, because the first guard was a temporary. If the
tail's write queued in between, both workers blocked. There are no stacks of that node, but a stress test hung in that lock in 1 of 4 runs,
and in 0 of 20 with the statement split. Review, a 15-minute run on one machine and 43 short runs on the same VMs had not shown it.
The simulator has no gateway, and the feed's other tests use one thread.

Nothing restarts a node whose asynchronous workers are all blocked. Only a supervisor that probes `/healthz` would.
