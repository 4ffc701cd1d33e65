# Placement by measured cost

## Problem

A database counted as hot at 20,000 requests/s. A one-core leader saturates at 8,000/s of `title.toml` and 6,000/s of `rewards.toml`, so
their databases were never isolated. The leader was also an ingress, and the gateway that the SDKs preferred. Every reaction took 60 s.

## The measure

Only the last option was built.

| Option | Result |
|---|---|
| A lower rate, per core | A request costs a leader 29 to 137 µs, so any one rate is wrong by a factor of two or more |
| The node's CPU time, divided among the databases that it leads | A busy ingress would blame its only tenant |
| The duration of a shard's turns | On one core it includes the job threads that preempt the turn, and any steal time |
| The thread CPU time of turns and jobs | Chosen. That clock needs a system call, so one turn in 8 is measured, at random |

A turn serves many databases, so they share the time by an estimate of their work. A move or a purge has no requests, and its time would be
charged to a neighbor. So a unit of work is charged at most 100 µs.

The measure omits the network and the log. In the profile of `title.toml` it covers about half of the leader's core, and about a third for
commits alone. Hence the threshold of 10%.

## What moves

A move copies the database from the node that has the least CPU to spare, and doubles its writes meanwhile. On equal nodes it gains only the
load of the neighbors. So the first reaction copies nothing: one catalog record takes the node out of the ingress and gateway choice, and its
other leaderships leave. The database itself moves early only to larger nodes, or away from costly neighbors.

Removing the node from the list of ingresses would shift the ingress of every gateway. It stays in the list, and only its own gateways substitute another.

## What failed

- **Any busy shard could be hot.** Two existing tests showed that 60 equal databases then reserved a node, although moves divide such a load.
  One database must be hot.
- **The hottest shard took the record at once.** Seed 479 never settled. A new leader's first report covers only a part of its interval, so another
  shard displaced it. That moved the control shard's leadership, and each new controller forgot the backoff of an aborted move: 62 attempts.
  A delay before a displacement did not fix the seed. It passes since the control shard keeps its leader and a shard that is still hot is displaced
  only after `balance_delay_ms`. 400 further seeds, forced to run controllers, passed; 143 had a hot leader.

## Measurements

Model-run: `rewards.toml` with 300,000 keys at 20,000/s on Pinned-18, with at most 0.2 s of steal. Cells are the median and range of
[three runs](../measurements/read-scaling-and-cost.md), and latencies are in ms above the RTT. No run had a violation or an unanswered request.

| Version | Busiest node, % of a core | Commit p50 | Commit p99 | CPU per transaction, µs |
|---|---|---|---|---|
| `08ba9a9b` | 74 (72–77) | 14.2 (14.1–14.5) | 28.3 (23.1–28.7) | 147 (146–157) |
| `ac073e39`, with thresholds that no database reaches | 80 (80–83) | 13.9 (13.9–14.1) | 20.9 (20.6–21.6) | 182 (181–186) |
| `ac073e39` | **53** (52–56) | 14.6 (14.3–15.0) | 20.1 (19.6–20.9) | 188 (185–207) |

The busiest node loses a third of its load, for 0.7 ms at p50. This includes a hot leader's lower threshold for [read routing](read-replicas.md).
The change of the p99 is within the spread of the runs, and the highest rate was not measured.

## The rate on two cores

On [81 VMs](../measurements/fleet-81.md) the season counter's leader was a hot leader for only 2 of 20 minutes. Its 30,000 cheap requests/s had a cost of 1.5, and a two-core
node needs 2. In those minutes its VM used 1.0 to 1.4 cores and refused nothing. Otherwise it used about 1.5, was the ingress of up to 16,000 requests/s, and refused in many bursts.

`hot_requests_per_s` is now 10,000. The isolated leader spent 17 µs of its own and 34 µs of its VM per request, so that rate is about a third of a core, as `hot_cpu_percent` is.
A lower cost per core was rejected: it would also isolate the leaders of costly databases, and up to a third of a busy region would then stop serving clients.
The planner's model covers the change. One host does not show its gain, because the counter shared a shard there, whose CPU time was mostly enough for either version.

## Rules and parameters at `230ec7ec`

A scan costs a leader several times as much as an addition to a counter. So each leader measures the CPU time of its
shard, and divides it among the databases by their keys, rows and bytes. That *cost* omits the network and the log, which take as much again or more.

| Condition | After | Action |
|---|---|---|
| A shard with a hot database has the hot cost on every core of its leader, and twice the region's mean per core | About 5 s | The node becomes a *hot leader* (`active,hot` in `cluster show`). It gives up its other leaderships except the control shard's, and is the last choice as an ingress and for both SDKs. A member with more cores takes over from it |
| A hot leader's database could have nodes with more cores, or the others of its shard have a quarter of the cost | 2 intervals | Moves it to a dedicated shard on the largest nodes |
| Any other hot database shares its shard | `balance_delay_ms` | The same |
| A hot leader's shard is below half of that cost | `leader_delay_ms` | The node is an ordinary one again |

At most a third of a region's nodes are hot leaders. One large machine in each zone is enough to serve a popular title; its size is the `core_count` of
`init` or `add-node`. A hot leader stays ready, so a load balancer still sends it a share of its clients.
