# Balance prolongs the move of a hot database until a disk reaches its reserve

Found in the [third attempt on 81 machines](../../measurements/fleet-81.md#third-attempt) at `c396909a`, where it caused 88% of the refusals and most of the
373,635 transactions without an outcome. No answer was wrong. The nodes had 8 GiB of disk, and the database took 11,000 bundles/s.

**Cause.** `balance_replicas` ignored `moving_shards`. `start_moves` only restarts its delay once, so a move that lasts longer than `balance_delay_ms` can lose a member of its target.
The catch-up of the new member then limits the move, while the old member keeps its copy. The planner checks a move's space only at its start, without the growth of the feed
or the move log, and nothing aborts a move that fills a disk of its source.

## Chain, from the logs and counters

| Second | Event |
|---|---|
| 6 to 158 | The control shard 0.1, which also holds the database, changes its leader six times. Each new controller restarts the 60 s before a hot database is isolated |
| 226 | The move from 0.1 to 0.50412 begins. Node 0.1 is a member of both |
| 305 | The planner replaces node 0.1 in the target, which has about 1 GB, with node 0.4 |
| 337, 399 | Two leaders of the **target** limit their proposals to the rate of node 0.4, which lags by 186 MB, then 405 MB. The source has no such limit |
| 359 | The snapshot ends. The catch-up from the log takes another 170 s |
| 360 to 551 | Node 0.1 falls below its reserve 56 times, for 27 s in all. In the worst 5 s periods the source's leader commits about 2,000 of 13,500 bundles/s |
| 530 | Node 0.1 leaves the target |
| 560 | The move ends, after 334 s |

The replacement was an optional one, not that of a full node. Node 0.1 was still departing from the empty shard 0.10 in that round, and a full node gives one replica at a time.
It had no failure, the target had three zones, and it reached its reserve only 55 s later.

## The three errors

The benchmark counts reasons, not messages, so this part is inferred from the code and the times.

| Reason | Count | Mechanism |
|---|---|---|
| `disk_full` | 64,833 | The source's leader admits growth only within the credit of its fullest replica. Near the reserve, that is the space which the node has just freed |
| `overloaded` | 147,576 | The SDK repeats `disk_full`, so the backlog arrives when space returns. The leader refused up to 6,300/s and committed up to 24,000/s, from about 20 s after the first crossing. Routers and the SDK's throttle refused too |
| `unavailable` | 161,226 | The same refusals. `disk_full` does not exclude an effect, so `mark_possible_effect` turns a later `overloaded` of that call into `unavailable`. The source never changed its leader during the move |

Injected faults in seconds 387, 467 and 547 coincide with three of the bursts, and the counts also include the zone's loss. Their shares are unknown.

## Why the second attempt passed

Its move of this database began about 100 s earlier in the run, when the feed was smaller, and took 33 s, so the balance delay did not expire.

- **The [bulk rate's reaction to late samples](../../decisions/refusals-on-busy-machines.md) probably contributed.** The move copied about 13 MB/s in its first 79 s, against a limit of 25, and every leader of the target was slow at times.
  The moves of the next three `inventory` databases took 61, 44 and 39 s, against 49, 27 and 14 s before. The VMs differed, and the rate was not recorded.
- **`hot_requests_per_s` = 10,000 shows no effect.** The database was hot by its CPU time in the second attempt, and moved later in the third.
- **The [transfer from a starved leader](../../decisions/slow-nodes.md) may have delayed the start.** Two of the six changes of the controller were of that kind, and one ended a term of 61 s.

It is not proven that the move would have ended before the reserve without the replacement.

The [fourth attempt](../../measurements/fleet-81.md#fourth-attempt) filled a disk with this fix too, so the slow copy was the larger cause.

## Fix

`balance_replicas` excludes `moving_shards` from its optional transfers. Two further changes are not built:

1. Abort an unsealed move that the planner began once a member of both shards has no spare space. That frees the copy and the move log, and the backoff of moves already exists.
2. Prefer founders outside the source, and add the feed's remaining growth to `estimate_stored_bytes`.

Larger disks avoid the refusals, but not the slow move.

**Test.** `balance_keeps_the_members_of_the_target_of_a_move` in the planner's `unfinished_moves.rs` failed before the fix. It is model-run, and covers the replacement, not the refusals.
