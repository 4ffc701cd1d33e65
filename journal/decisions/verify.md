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

A model that wrote none of the code read every change to a fault test, the checker or the simulator that followed a failure.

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

The reviewing model wrote none of these changes. `78122119` and the adaptation of the simulator's `placement.rs` to it are not covered.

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

## Workload and checker at `230ec7ec`

### Workload

About 66% of the operations are new bundles, with every kind of check and mutation on 2 to 200 contended keys. 20% are
strong and eventual reads. 13% retry, look up, cancel or reuse a request id, often one that is still in flight. 1% read
the feed from a random position, and one subscriber per database follows it live.

Clients of every region call every database. One call in ten has an attempt timeout of 70 ms and a total timeout of 400 ms,
which produces duplicates and unknown outcomes. Half of the databases use TTLs, one in six keeps request ids for only
5 s, one in six keeps its feed for only 5 s, and one in six has `survive = "region"`. One in three has some
values of up to 256 KiB.

One call in ten goes through HTTP/JSON if it has no range read and no operation that only KV Connect offers, so a retry often
uses another API than its original. One database in five also has a filtered long poll and two subscribers to server-sent events, one of them filtered. Each resumes on a random
node every 3 s.

| In each round, also with `--no-faults` | Requirement |
|---|---|
| One database in six moves to a random region | The move ends, and the history does not show it |
| One is backed up under load, extended, and restored to a random sequence number | The backup holds every number that was shown before it began. The restored keys, values and deadlines equal the model's, and 100 retries of included requests are refused |
| One takes the name of a deleted database, in a random region | Its numbers continue, it starts empty, and 100 retries of old requests are refused. Those under string ids name the old incarnation, or none |

The cluster that `verify` starts has a `placement.repair_delay_ms` of 5 s and a `balance_delay_ms` of 1 s, and calls a database hot at 16% of `--rate`. So its
controllers keep moving databases between shared shards, and give the busiest ones dedicated shards. One database of each long
round is hot for 6 s in every 40 s, and moves back in between. Most databases are read from followers, and with more than 3 nodes per region from read replicas. The report counts `read replicas`, `dedicated shards`, `released shards`,
`replica moves` and `adopted shards`.

Every 3 s, a further database is created, found in the list, filled to its size quota and moved. It must then refuse growth,
accept a deletion and grow again, and leave the list when it is deleted.

At the end of a round, unresolved ids are cancelled, the final state and the feed are read, and the history is checked
while the next round runs. Memory therefore depends on `--rate` and `--round-s`, and not on the duration. 2% of the load
goes to rounds that are 30 times longer, whose data must survive many faults.

### The checker

`kuroshio-checker` has its own serial model, written from the specification, and shares no evaluation code with the
server. The simulator and the real-process tests use it too. Every native answer names a sequence number, so it verifies the
order that the server claims and does not search for one.

| Violation | Meaning |
|---|---|
| `RealTimeOrder` | A commit, strong read, lookup or empty feed page is ordered before an answer that had arrived when it began |
| `SequenceGap` | A number is missing from the feed, or belongs to no request or move in a database that never had a TTL |
| `SequenceReuse` | Two requests have the same number |
| `UnstableOutcome` | Two answers for one id differ, or `request_id_conflict` or `request_id_expired` has no cause |
| `UnexplainedEffect` | A change belongs to no request: a bundle applied twice or despite `not_committed`, `overloaded` or `rate_limited`, or a key expired early |
| `WrongOutcome` | Status, reason, failed checks, returned values or versionstamp differ from the model |
| `WrongRead` | Entries, count, continuation or range token differ from the model at the read's sequence number |
| `WrongFeed` | A page has a gap, or an event differs from the model or from another copy |
| `CommitTime` | A commit time decreased or is ahead of the correct clocks or over 1 s behind them, or a strong read returned a key that long overdue |
| `EarlyExpiry` | A TTL counts from before its request was sent, or an answer showed a key as expired before its deadline |
| `WrongResponse` | A valid request was called invalid, or the reverse |
| `WrongRestore` | A restored database differs from the model at the restored number |

A request without an outcome may explain one event of the feed, or none. After a violation, the temporary directory is
kept. It holds that database's calls in `NAME.history`, and the data and logs of a cluster that `verify` started.

The model omits quotas and the limits on the size of results and ranges; `kuroshio-pipeline` tests those. It does
not require the feed to show an expiry within any time. How far commit times may trail is checked only in runs with
faults but without `clock-jump`. Each move in a database's `move_count` may explain one empty event, also if it was
aborted. A rejection whose event is trimmed must have the term of the commits around it, if those agree and no move can lie between them.

A TTL may start after its commit time by twice `--max-clock-error-ms`, plus the largest forward and the largest backward
offset of `clock-jump` between the creation and the check of that database.

## Tests of each promise at `230ec7ec`

These tests check the [guarantees](../../docs/concepts/guarantees.md). (P) marks real processes, and (S) the simulator. `cargo test NAME` runs one.

| Promise | Tests |
|---|---|
| 1. An acknowledged commit is durable | `hot_counter_is_exact_through_repeated_failovers`, `whole_cluster_recovers_from_sigkill_under_load` (P); `acknowledged_commits_survive_power_loss_on_one_replica_and_on_all` (S) |
| 2. Each database is strictly serializable | `mixed_faults_break_no_promise`, `resumed_leader_serves_no_stale_read` (P); `fixed_seeds_pass_and_reach_every_fault_and_rare_path` (S) |
| 3. Nothing is visible before it is durable | `sequencer_failure_exposes_none_of_40000_speculated_bundles`, `writer_failure_exposes_none_of_40000_speculated_bundles` (P); `isolated_leader_exposes_none_of_40_000_speculated_bundles` (S) |
| 4. A request id takes effect at most once | `retry_storm_applies_each_addition_once` (P); `outcomes_survive_state_changes_a_restart_and_a_snapshot` (S) |
| 5. An answer is never false | `mixed_faults_break_no_promise` (P); `refused_retry_of_a_committed_bundle_waits_for_its_outcome` (S) |
| Time | `wrong_leader_clock_neither_expires_nor_retains_a_key` and `corrected_clocks.rs` (P); the scenarios of `clocks.rs` (S); the check `EarlyExpiry` in every simulator seed and in `kuroshio verify` |
| A bundle applies completely or not at all | `concurrent_transfers_keep_the_total_in_every_read` (S) |
| A [move](../../docs/operating/moves.md) keeps numbers, outcomes, deadlines and feed positions | `move_keeps_records_and_deadlines_and_recreation_keeps_only_numbers` (P), `stale_route_is_served_by_the_source_while_the_database_moves_back` (S) |
| A name that is created again continues the numbers, starts empty, and returns no old outcome | `deletion_and_recreation_at_every_step_reach_the_target` (S), `kuroshio verify` |
| A [restore](../../docs/operating/backup.md) equals the source at its point, and executes no included request again | `every_restore_point_equals_the_model_under_concurrent_writes`, `retry_of_a_restored_request_is_never_executed_again` (P) |
| A damaged backup or an interrupted restore serves no client | `damage_to_any_file_is_refused_and_leaves_no_database`, `interrupted_restore_serves_no_client_and_is_fenced_by_the_next` (P) |
| A stock Deno KV client's write applies at most once | `deno_never_applies_a_sum_twice`, `npm_client_never_applies_a_sum_twice`, `write_that_could_be_resent_requires_a_request_id` (P) |
| `survive = "region"` outlives the home region | `region_survivable_databases_outlive_their_home_region` (P) |
| Existing databases commit without the catalog | `databases_commit_without_the_catalog_across_a_node_restart` (P) |
| An id has one outcome through HTTP and gRPC, and event streams equal the feed | `mixed_faults_break_no_promise`, `event_stream_is_gapless_across_a_failover` (P) |
| `transact` returns no result from a stale cache, and never runs again while an earlier run can commit | `run_without_writes_never_returns_a_stale_value`, `unknown_outcome_is_not_run_again` (SDK) |
| A token reaches only its databases, and a revocation ends its streams | `tokens_work_through_a_url_until_rotated_or_revoked` (P), `revocation_and_deletion_end_open_streams` (gateway) |
| A token of one name never reaches a later database of that name | `token_of_one_name_does_not_reach_a_later_database` (gateway), the simulator's `catalog` check |
| A revocation succeeds only once no node serves the token, and needs no answer from a dead node. **A region that is cut off** accepts the token until it is revoked there or expires, and the revocation answers 202 | `commands_name_the_nodes_that_have_not_confirmed`, `revocation_is_confirmed_beside_a_dead_node_and_its_id_is_never_issued_again`, `revocation_inside_a_cut_off_region_fences_its_shards_and_reaches_the_catalog_later` (P) |
| After a confirmed revocation, no request of the token starts to take effect | `commit_that_an_ingress_holds_for_a_restarted_gateway_has_no_effect_after_a_revocation`, `revocation_waits_for_an_entry_in_a_log_without_a_quorum` (S) |
| After `cluster confirm`, no machine image revives a retired admin token. While such a node reaches no other, that token still gets its status and metrics, and `force-recovery` | `machine_image_does_not_revive_a_retired_admin_token` (P) |
| A rolling restart or a rotation of certificates gives no client an error | `rolling_restart_gives_no_client_an_error`, `certificates_and_authorities_rotate_under_load` (P) |
| An unknown format version stops the start and loses nothing | `unknown_format_version_stops_the_start_and_loses_nothing` (P) |
| A cold or overloaded database does not exclude another | `cold_database_does_not_delay_another_or_exceed_its_job_limit`, `overloaded_database_leaves_room_for_another` (pipeline) |
| A destroyed node is replaced | `replication_is_restored_after_a_destroyed_node_and_a_destroyed_zone` (P) |
| A full disk or quota refuses growth, accepts deletions and loses nothing | `growth_stops_at_the_reserve_and_resumes_after_a_deletion`, `node_without_any_space_stops_and_recovers_every_commit`, `quotas_refuse_growth_and_deletion_frees_the_disk` (P) |

### Restarts

| Situation | Behavior | Test (P) |
|---|---|---|
| Old disk | It catches up, and forms no majority that lacks a commit | `old_disk_forms_no_quorum_without_the_newest_commit` |
| Empty disk | It returns as a learner | `empty_disk_forms_no_quorum_without_the_newest_commit` |
| Corrupt disk | The content moves to `corrupt-TIME`, and it returns as a learner. Corruption that is found while running stops the process first | `corrupt_disk_forms_no_quorum_without_the_newest_commit`, `leader_repairs_each_type_of_corrupt_file` |
| Disk of another node or cluster | The node refuses to start, and keeps the content | `installation_over_another_cluster_is_refused`, `installation_over_another_node_of_the_cluster_is_refused` |
| All nodes restart | The cluster recovers unaided once all are up | `whole_cluster_recovers_from_sigkill_under_load` |
| All nodes lose power, and their unsynced writes | The same, also during a flush, and just after an installation or a reload | `commits_survive_power_losses_under_load`, and the others in `operations/power_loss.rs` |
| A second replica crashes 5 s after a node died, or 13 s after it fell silent | The shard resumes when the second has restarted | `each_voter_restarts_beside_a_dead_or_silent_leader` |
| The same, with an empty or old disk | The same, once it has caught up | `one_of_two_voters_returns_with_an_empty_or_old_disk` |
| A graceful restart at any time after a death | The same | `graceful_restart_immediately_after_a_death_needs_no_operator`, `graceful_restart_without_the_home_region_needs_no_operator` |
| [Other double failures](../../docs/internals/replication.md#when-a-shard-waits) | The shard waits, and `/readyz` names the node | `restart_at_the_time_of_a_death_stops_until_the_operator_overrides`, `operator_continues_with_one_survivor_of_two` |
| The disks of all running voters lack commits | The shard waits, also after the override, unless the operator accepts the loss | `empty_and_old_disk_wait_for_the_disk_that_has_the_commits`, `override_resumes_from_an_old_disk_only_if_the_operator_accepts_the_loss` |
| The survivor runs on an image of its whole machine | The same, if a remote watermark shows its age | `override_refuses_a_machine_image_whose_age_another_region_knows` |
| One of two voters restarts beside a new machine | The shard waits until the operator confirms the disk | `restarted_survivor_beside_a_new_machine_waits_for_the_operator` |
| A replica lags after its start | `/readyz` is 503 until it has caught up | `node_is_ready_only_after_it_has_caught_up` |

### Failures known from other systems

Each row is a kind of bug that has been reported in a replicated store, and the tests that look for it here.

| Area | Bug | Tests |
|---|---|---|
| Retries | A request is sent again after a lost reply, and applies twice | `retry_after_a_lost_reply_and_a_failover_applies_once` (S), `retry_storm_applies_each_addition_once` (P) |
| | The retry is refused, and a committed write is reported as failed | `refused_retry_of_a_committed_bundle_waits_for_its_outcome` (S) |
| | A retry is evaluated against newer state, or its outcome is incomplete | `outcomes_survive_state_changes_a_restart_and_a_snapshot` (S) |
| | A delayed first attempt takes effect after its retry or its retention | `attempt_that_arrives_after_its_retry_or_after_the_retention_has_no_effect` (S) |
| Reads | A paused leader resumes and serves stale data | `resumed_leader_serves_no_stale_read_from_delayed_heartbeat_replies` (S), `resumed_leader_serves_no_stale_read` (P) |
| | A new leader reads before it has committed in its term | `new_leader_serves_no_read_before_its_first_entry_commits` (S) |
| | An isolated leader exposes uncommitted writes | `isolated_leader_exposes_none_of_40_000_speculated_bundles` (S) |
| | Concurrent transactions lose updates or are seen in part | `concurrent_transfers_keep_the_total_in_every_read` (S), `mixed_faults_break_no_promise` (P) |
| Feed | A subscriber resumes on a lagging replica and receives old events | `feed_resumes_on_a_lagging_replica_without_old_or_missing_events` (S), `event_stream_is_gapless_across_a_failover` (P) |
| | A subscriber reconnects before its first event, and starts at a later position | `stream_after_now_that_reconnects_before_its_first_event_misses_none` (gateway) |
| | Trimming drops a slow subscriber's events without an error | `stalled_subscriber_receives_every_event_or_a_trimming_error` (S) |
| | A position is announced before the events that it covers | `no_event_at_or_below_a_position_follows_it_under_overload` (S) |
| Membership | A change during a partition or on a new leader loses commits | `changes_on_an_isolated_and_on_a_new_leader_keep_one_history` (S) |
| | Data is lost or briefly absent while it migrates | `move_completes_after_a_fault_at_every_step` (S), `repeated_moves_with_killed_leaders_lose_and_double_nothing` (P) |
| Snapshots | A crash during an install leaves the log and the state inconsistent | `replica_converges_after_a_crash_at_every_step_of_an_install` (S) |
| Apply | The applied index is saved without its changes | `adds_apply_once_after_a_crash_between_any_two_events` (S) |
| | Versions decrease after a compaction or a restore | `versionstamps_increase_after_the_newest_key_and_all_its_records_are_removed` (S), `every_restore_point_equals_the_model_under_concurrent_writes` (P) |
| Disk | A write is acknowledged before its fsync | `acknowledged_commits_survive_power_loss_on_one_replica_and_on_all` (S) |
| | A replica with a damaged file becomes the leader and spreads the damage | `replica_with_a_damaged_file_repairs_itself_and_harms_no_other` (S), `leader_repairs_each_type_of_corrupt_file` (P) |
| | A replica that lost its disk votes as if it had not | `replica_that_lost_a_commit_forms_no_quorum_with_one_that_never_had_it` (S), `empty_disk_forms_no_quorum_without_the_newest_commit` (P) |
| | A failed fsync is followed by a successful one, and taken for it | `nothing_acknowledged_depends_on_a_failed_write_or_fsync` (S) |
| | A leader with a stalled disk blocks commits or acts after its term | `commits_resume_in_a_new_epoch_while_the_old_leader_has_a_stalled_disk` (S), `leader_with_a_stalled_disk_is_replaced` (P) |
| Clocks | A jump or a stopped clock expires keys wrongly or extends a lease | `one_wrong_clock_neither_expires_a_key_early_nor_keeps_it`, `expired_key_stays_absent_after_the_clocks_return_and_the_leader_stops` (S) |
