# Journal

Each entry records a problem, the options that were tried with their figures, and what failed. Entries describe the code at their
time; the [manual](../README.md#documentation) describes the present. Many entries end with the thresholds of their mechanism at a named commit, which the manual omits.

## Bugs

[`bugs/open`](bugs/open) has the cause of each [known issue](../docs/operating/known-issues.md), and [`bugs/fixed`](bugs/fixed) one file per
fixed bug. [Their index](bugs/README.md) lists every file. See also the [bugs that the first tests found](bugs/found-by-tests.md) and the [leads](bugs/leads.md).

## Decisions

- [The priority of the apply](decisions/apply-priority.md)
- [Backup, restore and import](decisions/backup.md)
- [The backup of all databases](decisions/backup-of-all-databases.md)
- [Verifying every answer of a benchmark](decisions/bench-verifier.md)
- [A benchmark on terabytes](decisions/large-benchmark.md)
- [Where one request waited](decisions/traces.md)
- [The catalog's tree of peers](decisions/catalog-tree.md)
- [The catalog](decisions/catalog.md)
- [Small shards, and placement by disk space](decisions/small-shards.md)
- [The checkpoint driver and the fetcher](decisions/checkpoint-driver.md)
- [The time in a node's own request ids](decisions/cluster-clock.md)
- [Cold reads](decisions/cold-reads.md)
- [Cold writes](decisions/cold-writes.md)
- [Compaction, tombstones and sustained load](decisions/compaction.md)
- [Compression, read-ahead and the sizes of compactions](decisions/compression.md)
- [Snapshots are ingested as sorted files](decisions/ingestion.md)
- [Concurrent CI, and property tests of HTTP/2](decisions/concurrent-ci.md)
- [The reach of tokens and certificates](decisions/credentials.md)
- [Removing dead members early](decisions/dead-members.md)
- [Credits that follow the queue delay](decisions/delay-based-credits.md)
- [The backlog waits at the edge](decisions/edge-backlog.md)
- [Refusals on busy machines](decisions/refusals-on-busy-machines.md)
- [One disk budget](decisions/disk-budget.md)
- [Elections on saturated nodes](decisions/elections.md)
- [The cost of wake-ups, and tail latency on one machine](decisions/event-coalescing.md)
- [Passing expired rows and tombstones once](decisions/expired-rows.md)
- [Expressions in bundles, and delayed entries](decisions/expressions.md)
- [Failure domains](decisions/failure-domains.md)
- [Feed pages on followers](decisions/feed-fan-out.md)
- [Feed relays, filters and shared streams](decisions/feed-relays.md)
- [Strong reads on followers](decisions/follower-reads.md)
- [One round trip per game action](decisions/game-operations.md)
- [Ranked sets as a B-tree in packed rows](decisions/rank-tree.md)
- [The batching stream and the SDK's retries](decisions/grpc-batching-stream.md)
- [History segments](decisions/history-segments.md)
- [Placement by measured cost](decisions/hot-leaders.md)
- [Input that was ignored, and output that was rounded](decisions/ignored-input.md)
- [Requests name their incarnation](decisions/incarnations.md)
- [KV Connect at most once, and the cost of each client interface](decisions/kv-connect.md)
- [Equal results on Kuroshio and on Deno's local store](decisions/kv-differential.md)
- [Writes without a request id, behind proxies and from other runtimes](decisions/kv-resend-guard.md)
- [A database larger than a disk: partitions behind two write buffers](decisions/partitions.md), which replaces [remote values](decisions/large-databases.md)
- [Values of 256 KiB, and one round trip for large messages](decisions/large-messages.md)
- [Large values beside small commits](decisions/large-values.md)
- [A learner's log does not restrict its vote](decisions/learner-votes.md)
- [Relocation of log entries](decisions/log-relocation.md)
- [The shared log](decisions/log.md)
- [Long steps on the event loops](decisions/long-steps.md)
- [Continuing after a loss of commits](decisions/lost-history.md)
- [Memory as a bound](decisions/memory.md)
- [One wait queue for memory](decisions/memory-wait-queue.md)
- [Timeouts for messages that are slower than any timeout](decisions/messages-in-transit.md)
- [Online moves](decisions/moves.md)
- [Feed positions and versionstamps name their history](decisions/named-histories.md)
- [A node's time does not follow steps of its wall clock](decisions/node-clock.md)
- [One node core](decisions/node-core.md)
- [Operations](decisions/operations.md)
- [The disk space of outcome records](decisions/outcome-records.md)
- [Overload control at the gateway](decisions/overload-control.md)
- [One path table](decisions/path-table.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [Deleting protocol 7, and the migration of a stopped cluster](decisions/migration.md)
- [Slow nodes and silent leaders](decisions/slow-nodes.md)
- [Hedging](decisions/hedging.md)
- [Evaluation: overlay, row cache and parallelism](decisions/pipeline-evaluation.md)
- [Request, feed and expiry records](decisions/pipeline-records.md)
- [Reading the published pipeline](decisions/pipeline.md)
- [Placement](decisions/placement.md)
- [Purges](decisions/purges.md)
- [Erasures](decisions/erasures.md)
- [The ranking of databases](decisions/database-ranking.md)
- [Bounds of the time instead of one estimate](decisions/quorum-time.md)
- [Read routing and read replicas](decisions/read-replicas.md)
- [The restart rule](decisions/recovery.md)
- [No replica resumes without evidence](decisions/remote-watermarks.md)
- [Repair at the spare rate](decisions/repair.md)
- [Replica roles and invariants](decisions/replica-roles.md)
- [Two double failures need the operator](decisions/restart-limits.md)
- [Routing](decisions/routing.md)
- [Defaults that a warning covered for](decisions/safe-defaults.md)
- [One scheduler in place of separate overload mechanisms](decisions/scheduler.md)
- [Credits from the leader in place of windows at the gateways](decisions/credits.md)
- [Raft messages ahead of tenants' traffic](decisions/send-priorities.md)
- [The leader's serial section](decisions/serial-section.md)
- [Bounding the work of a turn](decisions/bounded-turns.md)
- [Shards, and how they use Raft](decisions/shard-layout.md)
- [Where the neighbors of an overloaded database wait](decisions/shared-path.md)
- [CPU time in the simulator](decisions/simulated-cpu.md)
- [The simulator's design](decisions/simulator.md)
- [Slow event streams](decisions/slow-streams.md)
- [Snapshots and catch-up](decisions/snapshots.md)
- [The state store](decisions/state-store.md)
- [Loosened tests in their strict form](decisions/strict-test-forms.md)
- [The store's cost for many small databases](decisions/throughput-apply.md)
- [The leader's loop on one busy database](decisions/throughput-leader-loop.md)
- [Overload](decisions/throughput-overload.md)
- [Ticks](decisions/tick.md)
- [The order of a tick, and the cost of a wake-up](decisions/tick-order.md)
- [Binding tokens to one database, and confirming revocation](decisions/token-binding.md)
- [Shards fence tokens](decisions/token-fences.md)
- [Concurrent `transact` calls of one client](decisions/transaction-queue.md)
- [Congestion control and failure detection between regions](decisions/transport-congestion.md)
- [CPU cost of links between regions](decisions/transport-cpu.md)
- [Redundancy between regions](decisions/transport-redundancy.md)
- [Arguments and large integers in the TypeScript SDK](decisions/typescript-arguments.md)
- [Batches in the TypeScript SDK](decisions/typescript-batching.md)
- [The TypeScript SDK](decisions/typescript-sdk.md)
- [Ordinary clients: small HTTP/2 frames, generated code and process limits](decisions/ordinary-clients.md)
- [Shards, paths and nodes that look alive](decisions/unreachable-parts.md)
- [Recording JavaScript clients under faults](decisions/verify-javascript-clients.md)
- [Lasting faults in `kuroshio verify`](decisions/verify-lasting-faults.md)
- [Checking histories under faults](decisions/verify.md)
- [Recognizing an earlier history](decisions/watermarks.md)

## Measurements

- [The baseline](measurements/baseline.md)
- [Performance on one machine and on 81 VMs, up to `93b4879b`](measurements/earlier-performance.md), with its [plot of latencies](measurements/latency.png)
- [Results on separate machines, up to `46e4bfa`](measurements/earlier-scale.md)
- [Performance of the client interfaces](measurements/interface-performance.md)
- [The method of the comparison with other databases](measurements/peer-comparison.md)
- [Speed of ranked sets and patches](measurements/game-operations.md)
- [The cost of the root-cause fixes](measurements/cost-of-the-root-causes.md)
- [The fixed cost of a small node, and its tail](measurements/fixed-cost.md)
- [The cost of reads on followers](measurements/follower-reads.md)
- [400,000 purchases/s on one database](measurements/hot-database.md)
- [The cost of a transaction's messages](measurements/message-cost.md)
- [Feed relays and filters](measurements/feed.md)
- [The peak on 81 small machines](measurements/fleet-81.md)
- [Node count, and the cost of an idle node](measurements/node-count.md)
- [Comparing with etcd, PostgreSQL and Valkey](measurements/peers.md)
- [Measuring the targets against the baseline](measurements/performance.md), with the output of its runs: [baseline](measurements/performance-baseline.txt),
  [current](measurements/performance-current.txt), [earlier baseline](measurements/performance-earlier-baseline.txt), [earlier](measurements/performance-earlier.txt) and [quiet](measurements/performance-quiet.txt)
- [CPU per transaction in a flat profile](measurements/profile-guided-build.md)
- [Read scaling, hot leaders and the cost of a transaction](measurements/read-scaling-and-cost.md)
- [One popular title, many subscribers and a large ranked set](measurements/popular-title.md)
- [The cost of the request path](measurements/request-path.md)
- [Cost and latency of `27ef545c` against `08ba9a9b`](measurements/cost-against-the-release.md)
- [The cost of `rewards.toml` by node role, and what remains of `arcade.toml`](measurements/cost-by-node-role.md)
- [The final comparison: `cb015e0d` against `08ba9a9b`, the baseline and other databases](measurements/final-comparison.md)
- [Scale on separate machines](measurements/scale.md)
- [The p99 through slow nodes and cut links](measurements/slow-nodes.md)
- [Limiters, disk mechanisms and production lines, before and after](measurements/mechanism-counts.md)
- [Runs of `kuroshio verify`](measurements/verify-runs.md)
- [The release check: upgrades, scenarios and installation](measurements/release-check.md)
- [Long runs of the simulator](measurements/simulator-seeds.md)
- [Fault tests of game operations, follower reads, read replicas and feed relays](measurements/feature-fault-runs.md)
- [Fault tests of `backup --all`, hedging, erasures and the wait queue](measurements/backup-and-hedging-fault-runs.md)
- [The promise check of `cb015e0d`](measurements/promise-check.md)
- [The check of `019976f9`, and the cost of the fixes since `3fea47d4`](measurements/bug-round-check.md)
- [The upgrade from `a86b05b0`, and the earlier reproductions, at protocol 9](measurements/reproductions-at-protocol-9.md)
- [The review of the tests that changed with protocol 9](measurements/changed-tests-of-protocol-9.md)
- [Where the time goes, and what the fixes cost](measurements/time-use.md)
- [The main job with its data on 57 machines, and in a region of full size](measurements/full-size-before.md)
- [The Slice and the Wide region on `a86b05b0` and `6e3204f9`](measurements/slice-and-wide-region.md)
