# Verifying every answer of a benchmark

## Problem

The benchmark must check every answer of runs as large as 10 minutes at 300,000 transactions/s (180 million), also when
the load comes from many machines that share nothing but the cluster, and must cost much less CPU than the servers.

## What the history stores

| Option | Size at 180 million (computed) | Verdict |
|---|---|---|
| Bundles and outcomes | over 300 B each, over 54 GB | Does not fit. Not built |
| Verify during the run, in a reorder buffer | bounded | One unknown outcome blocks its database until it is resolved, the model competes with the generator for CPU, and split runs would exchange records during the measurement. Not built |
| Transaction id, stamp, two clock readings and a 32-bit digest | 32 B each, 5.8 GB | Chosen |

Keys, operands and values are a function of the seed and the id. The model stores the seed of a value, and builds its
bytes only when an answer contains it. The cost is diagnosis: a violation shows the model's answer, but only the status
of the cluster's.

A version check depends on what the attempt read, which no seed derives. The model keeps the versions from its own replay
of that read, so the record needs no more fields.

## Gaps in the sequence numbers

A doubled blind `set` that a later one overwrites changes no outcome and no final state. It shows only as a sequence
number that no client took, and the server's expiry bundles look the same. Ignoring gaps would therefore miss doubled
commits. The verifier fetches the feed event of every gap, and accepts only removals of keys that the model holds as
expired. Unknown bundles are cancelled first, so that none can explain a gap. If the feed was trimmed, the gap is replayed
as having no effect and counted in `trimmed_gap_count`.

The feed may or may not show the deletion of an absent key. The digest of an event is therefore a sum over its changes,
and the verifier searches the subsets of the optional ones.

## Split runs

Histories are too large to collect as files, so the workers send records to each database's owner through the cluster,
after the measurement. Real-time order is checked before that, because clock readings of two machines do not compare.
The report of one of 3 workers on `arcade.toml` (20 s, 5 tenants) measured 185 KB.

## Timing of retries

Each attempt of a read-then-commit transaction is its own latency sample. Timing a conflict's retry from the first
attempt would add whole round trips that measure the workload's conflict rate, not the system.

## Generator

Each generator is a single-threaded runtime with its own SDK clients, and serves few regions so that its requests share
batches. Tokio's timer has a resolution of 1 ms, so a second thread sleeps until each batch of arrivals is due. Under
overload, arrivals beyond a memory bound are shed and counted. Queueing them instead would keep the latency high long
after the overload has ended.

The arrival loop first ran as the future of `block_on`, which Tokio polls after every 61 tasks. A lagging generator could
then start 512 transactions for every 61 that it ran, ahead of its own connections. It is now a task. The machine was too
loaded to measure that change by itself.

## Measurements

One run each, against the real gateway and pipeline in one process without replication, on a 32-core AMD EPYC that other
builds kept at a load average of 50 to 70. CPU figures include the SDK, and are inflated by that contention.

| Workload | Rate | Client CPU per transaction | Verification after the run |
|---|---|---|---|
| `hot-counter.toml` | 250,000/s | 8.3 µs | 2.0 million answers in 0.5 s |
| Purchases on 8 databases | 200,000/s | 8.3 µs | 1.6 million answers in 0.9 s |
| `arcade.toml`, 100 subscribers | 50,000/s | 26 µs | 3.1 million answers and 60,000 final states in 4.8 s |

At 8.3 µs, 500,000 transactions/s take 4.2 cores (an extrapolation: that server did not reach the rate). The profile is
flat: first-touch page faults take 12%, allocation 6%, and nothing else over 5%. Creating the 60,000 databases took 1.1 s, and
preloading them 7.3 s.

## Rules and parameters at `230ec7ec`

### What is measured

- Arrivals never wait for answers. They are released in batches at least 0.4 ms apart, and latency runs from the
  scheduled time, so it includes that wait, refusals and retransmissions.
- Each read and each bundle is one sample. A later request of the same transaction is timed from the previous answer.
- An arrival that exceeds `--max-in-flight-mib`, or that a saturated generator starts later than the request timeout, is
  *shed*: it is not sent, and counts as offered and unknown. A request without a final answer counts as 1e9 ms.
- Latencies, rejections and unknown outcomes cover the transactions *scheduled* in the measured time. Completions and
  commits count what *finished* in it.
- If `send_delay_ms` is well above 1, the generator lacks CPU and inflates every latency. Add threads or workers.

| Report field | Meaning |
|---|---|
| `offered_per_s`, `completed_per_s`, `committed_per_s` | Transactions scheduled; transactions finished; bundles committed |
| `not_committed_count`, `unknown_count` | Transactions whose last attempt was rejected; transactions with no final outcome |
| `verified_count`, `violation_count` | Answers checked, including the preload and the warm-up; violations |
| `remote_commit_excess_ms`, `remote_read_excess_ms` | `count`, `p50`, `p99`, `p999` and `max` of latency minus the configured RTT, to 3 digits; `answered_p99` omits the unanswered requests |
| `local_commit_ms`, `local_read_ms` | The same for clients in the home region. Without samples, all are 0 |
| `quantile_curves` | `[quantile, ms]` pairs of those four distributions, 10 per nine up to 0.99999 |
| `max_commit_gap_ms` | The longest time in which no client received `committed` |
| `tenants` | All fields above for each tenant, by name |
| `timeline` | `second`, `tenant`, `completed_count`, and `remote_commit_excess_p99_ms` and `local_commit_p99_ms` of the transactions scheduled in that second |
| `workload`, `run_id`, `start_time_ms`, `duration_s` | The run, and the Unix time of second 0 |
| `server_cpu_us_per_transaction`, `node_cpu_cores` | From each node's `/metrics`, sampled every second across restarts. If a node cannot be sampled, the figure is `null` |
| `client_cpu_us_per_transaction`, `send_delay_ms` | The benchmark's own CPU, and the time from the schedule to the first request |
| `unknown_delay_ms` | The time after which the requests without an answer ended, warm-up included |
| `shed_count`, `warmup_unknown_count`, `error_counts` | Shed arrivals; unknown outcomes of the warm-up; unanswered requests by reason |
| `remote_feed_excess_ms` | The time from a commit to a subscriber in another region, minus half the RTT, for one commit in 31. A commit counts from half an RTT before its client had the outcome. It includes the 10 ms between a subscriber's polls |
| `lagging_subscriber_count`, `feed_trimmed_count` | Subscribers still behind 5 s after the load; times that one fell behind the retention |
| `system_bundle_count`, `trimmed_gap_count` | Sequence numbers that no client took, with and without a retained feed event |
| `incomplete_database_count`, `violations` | Databases not verified to the end; descriptions of the first 20 violations |

### What is verified

After the load, each unknown bundle is cancelled, which returns its outcome or ensures that it never commits. Each
database's answers are then replayed in sequence order against a serial model that shares no code with the server.

| Answer | Must hold |
|---|---|
| Outcome | Status, reason, failed checks with their entries, results and versionstamp equal the model's, with TTLs judged by commit time. No two bundles share a number, and commit time never decreases |
| Duplicate | Both copies have equal outcomes |
| Read | Entries and scans equal the model's state at the read's sequence number |
| Real-time order | No bundle or read is ordered before an outcome, read or feed event that the same process had received when it was sent |
| Feed | Pages have no gap, and each event equals the changes of its bundle |
| A number that no client took | Its feed event exists, and removes only expired keys. If the feed was trimmed, later answers and the final state must be as if it had no effect |
| Final state | A scan of every database equals the model, and includes every acknowledged commit |

Limits: the history holds a 32-bit digest of each answer, so a wrong one escapes with probability 2^-32. A read's scans
are compared up to their first 2 MiB. A second, rejected execution of a bundle that no client sees has no effect, and
counts as a system bundle.

The history takes 32 bytes per answer or feed event, so 180 million transactions take 5.8 GB. Merging the threads'
histories can briefly need twice that. Subscribers of one database in one process share their records.

### Split runs

Several processes, on any machines, can share a run. They need no channel but the cluster.

```sh
# On each of 9 machines. --rate is the total.
kuroshio bench --cluster cluster.json --workload workloads/arcade.toml --rate 1000000 \
    --run-id peak-1 --worker 2/9 --client-regions us-west --report worker-2.json
# Anywhere, afterwards:
kuroshio bench --merge worker-*.json --report report.json
```

- `--worker` counts from 1. `--run-id` must be new. All workers need the same workload and overrides.
- The workers that name a region in `--client-regions` (default: all regions) share its clients equally. Every region
  needs a worker.
- The workers meet at barriers in the database `bench-RUN-barrier`, for at most `--barrier-timeout-s` (600) each, and
  start at an agreed wall-clock time.
- Each database has an owner among the workers of its home region, which creates, preloads and verifies it. After the
  measurement the others send it their records through the database `bench-RUN-inbox-N`.
- Worker 1 samples the CPU of all nodes. A worker's report covers only its share; the merged report is the result.
