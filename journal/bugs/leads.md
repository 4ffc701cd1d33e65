# Verdicts on the leads of the model-run tests

These are the suspicions about `46e4bfa` that had no reproduction and could have meant lost data, a wrong answer, a security hole, a crash or a hang.
A name in code type is that of a `bug-NAME.md`. Each run was made once, unless stated.

| Lead | Verdict |
|---|---|
| **Replication and placement** | |
| A `delete_range` of 20 to 40 MB | It commits. Fixed: `large-range-deletion-causes-election` |
| An old disk from before its shard; a leader without a catalog copy | Fixed: `old-disk-ignores-later-shard`, `leader-without-catalog-copy` |
| A stalled founder | Fixed: `failing-founding-abandons-shards` |
| Raft timeouts are set when a replica opens | No hang at 280 ms against a configured 2 ms: two round trips per commit, and a failover of 2 s |
| Stream priorities starve a snapshot | Fixed, by reading: a stream with a backlog gets a quarter of the bytes of higher ones |
| A paused snapshot keeps its views | Fixed: `paused-snapshot-pins-deleted-data`. A running one: `snapshot-retains-deleted-database` |
| A voter's disk under another node | Fixed: `cloned-node-loses-commits`, `installation-adopts-foreign-data` |
| A cloned voter that runs beside its original, under load | Not reproduced: 6 rounds of a full restart, a partition and a pause; 37,348 acknowledged commits had distinct numbers, and the counter equaled the last |
| `force-recovery` omits shards, or ignores a learner or an unreachable node | Fixed: `override-omits-later-shards`, `force-recovery-ignores-absent-learner`. With a node that only the workstation cannot reach: `override-ignores-connected-node` |
| An outdated membership of two voters; equal terms after a former sole voter's rollback | The base cases are fixed: `kb4-outdated-membership`, `kb2-former-sole-voter`. These were not reproduced, in two variants each |
| CPU starvation (KB-32) | Not reproduced under a light load: with 3 nodes and 8 busy loops on one core, 6 failovers took at most 40 ms |
| **Moves and routing** | |
| Moves to a dead region hold the slots | Fixed: `dead-target-holds-move-slots` |
| A seal without a proven quorum | Fixed: `seal-without-target-quorum` |
| A requested move to a full shard | Fixed: `move-chooses-full-shard` |
| Held requests have no deadline | Fixed: `held-requests-never-expire` |
| A replayed purge | Fixed: `replayed-purge-frees-nothing` |
| A failure after the seal; a writer faster than its move (KB-28) | Limits in `docs/operating/moves.md`. Undoing a seal could lose the target's commits, and the fast writer's move is aborted without a loss |
| A large batch just before the seal | 20 MB at 10 Mbit/s moved in 56 s. The run did not hit the seal itself |
| `Describe` without a barrier; an import from a lost source | Fixed, by reading: the target commits a `Discard` first |
| `retire-region` beside four voters, or a tombstone that is sealed toward it | See `domain-loss-with-four-voters` and `retire-region-omits-sealed-database`. The tombstone gave no hang and no wrong data: a sealed name gets a final 409, but the command does not list it |
| Delayed copies of shard operations | Not reproduced in 4,369 moves with 29 pauses and 13 drains. Revisions fence them |
| A remote outage fills a router | Fixed: `region-outage-refuses-local`, `stalled-region-fills-router` |
| A long poll is sent again with its whole wait | Fixed: `long-poll-times-out-after-failovers` |
| Commit times 1 s behind | Not reproduced: at most 46 ms |
| quinn's limit of gaps | Not reproduced at 20% loss |
| **Storage** | |
| A failed write of `data/catalog` | Refuted: the revocation answered 202 and named the node, a confirmation rewrote the file, and a start on the old file refused the token |
| RocksDB's recovery from `ENOSPC` hangs | Refuted: an idle node exited at a failed sync of the directory or a table, and at a failed write of the manifest. Each restart had the commit |
| A flush on a disk that a foreign file has filled | Fixed: `flush-fills-low-disk` |
| Zeros in a `MANIFEST` | Detected, as `loss_of_synced_records_is_corruption` shows for every tail. At the upgrade: `upgrade-accepts-truncated-manifest` |
| An unreadable sector | Fixed: `unreadable-sector-crash-loop`, `unreadable-metadata-crash-loop` |
| A failed `access`; an interrupted quarantine; a voter's snapshot or deletes below the reserve | Fixed, by reading |
| A low limit of open files | Not reproduced with 256 |
| SIGTERM during the migration | It takes effect afterwards: with 500 MB of feed, exit code 0 after 4.8 s, and the data opened. A kill repeats at most 128 MiB |
| Space that is never freed (KB-34) | Documented limits. String ids and far UUIDv7s count toward the quota, and names toward a limit per token |
| **Gateway and clients** | |
| A partly blocked node (KB-30) | Fixed: `kb30-blocked-shard-loop`, `blocked-task-or-job` |
| Unread event streams (KB-43) | Only their token waits: beside 200, its next stream got 429 until they closed. Its commits and another token worked, in 171 MiB |
| A removed node accepts revoked tokens | Fixed: `removed-node-accepts-revoked-token` |
| JSON escapes, huge events, nested `Enqueue` fields and large reads | See `range-escapes-unreserved`, `feed-json-exceeds-memory`, `enqueue-fields`, `large-reads-exceed-memory` |
| Decoding or sums block an event loop | Fixed: `large-requests-block-event-loops`, `bigint-sums-stall-node` |
| Idle connections to the peer port | Fixed: `idle-peer-connections-block-restart` |
| Bulk creations: interrupted, over gRPC, or without a limit | Fixed: `interrupted-bulk-creation-is-slow`, `grpc-bulk-creation-limit`, `bulk-creations-exceed-memory` |
| A wrong secret ends a valid token's stream | Not reproduced in 6 deletions |
| Three silent attempts; a stale cache with a refused commit; `-0.0`; a proxy's path | Fixed: `three-silent-attempts-stall-call`, `transact-stale-cache-refused-commit`, `rust-negative-zero-key`, `kv-proxy-path-prefix` |
| A watch on a cut-off node; over 16,384 watches | Fixed: `kv-watch-stays-on-failed-connection` |
| A failed watch ends a Node.js process (KB-33) | Open, in the client: `kv-watch-ends-client-process` |
| A distant subscriber (KB-42) | Fixed: `distant-subscriber-falls-behind` |
| Copies of large commits on a limited uplink | About 1.1 copies from the TypeScript SDK and `restore`. The Rust SDK: `rust-sdk-copies-slow-upload` |
| **Operator's tools** | |
| A restore that is superseded or moved, or starts lower | Fixed: `superseded-restore-hangs`, `move-fails-restore-and-import`, `later-restore-has-lower-sequence` |
| The rerun of a killed restore fails | Not reproduced in 14 runs |
| A fast clock on the machine of `backup` or `restore` (KB-12) | Fixed: `fast-backup-clock-omits-commits`, `restore-uses-local-clock` |
| A Deno KV retry across the upgrade | It can conflict, and none applied twice. An order of `26ebd78`'s `examples/purchase.ts` executes again under the later recipe's id; the changelog has the step |
| A short outage of an import's source; a silent first node | Fixed: `import-gives-up-on-short-outage`, `silent-first-node-delays-commands` |
| `dev` on a directory of `init` | Fixed: `dev-deletes-cluster-file` |
| A healthy `status` for a shard without a replica | Not reproduced with empty disks |
| A lost home region, two lost disks, a trimmed feed, unencrypted backups, a full disk (KB-6, 25, 7, 20, 31) | Documented limits |
| A proxied Deno KV write; two removed nodes; the BoringSSL authority (KB-8, 16, 18) | Open: `removed-nodes-supply-catalog-copy`. Fixed: `proxied-kv-write-applies-twice`, `boringssl-authority-permits-any-address` |

## Unresolved: `hot_counter_is_exact_through_repeated_failovers` on a saturated machine

At `9fb101a4` it timed out once, after the third failover. Two calls had ended with the SDK's own `Overloaded`. Such a call ends
the task that generates the load, so `wait_for_commits` then times out whether or not the cluster is healthy.

- **Probable cause.** The test offers 30,000 calls/s, and its backlog can grow for 2 s or more before it reaches 60,000. The SDK ends
  calls after `overload_timeout`, 700 ms of growth. With six clusters on four cores, 15 of 35 model-run trials had refused calls,
  most within 7 s; some of the others were ended after 13 s. Metrics of another such failure showed idle routers and 10 ms fsyncs.
- **Not excluded.** Those trials had 29 to 12,675 failed calls, not two. A call that waits for a credit until its `total_timeout`
  of 120 s gets the same message. No trial stalled without a refusal.
- **Not the remedy.** With the fix of `variable-latency-collapses-window`, 6 of 15 trials failed, and 9 of 20 without it.
- **Not compared.** The SDK's throttle is that of `08ba9a9b`, but the failure rate of that release is unknown: its nodes refuse a
  field of the current SDK's `DatabaseDefinition`. The path table, the disk budget and token fences were not bisected.
- **Again** at `54cfd953`, with a load average of 110 on 32 cores: thousands of calls were `Overloaded` after 2.5 s, which fits the probable cause.

## Unresolved: `a burst of 100000 commits completes whole` on a saturated machine

At `0cc622d4`, with a load average of about 140 on 32 cores, some calls of this TypeScript test ended as `overloaded`. It then passed 8 of 8 runs at a load of 100. The failure was not traced.
Starved nodes are the probable cause, since they are a real overload. The suite now runs that file alone, like its Rust counterpart; its assertions are unchanged.

## Resolved: `flush_waits_while_a_foreign_file_has_taken_its_space` on a saturated machine

At `b75f352b` the node once logged `No space left on device`. Six later model-run trials passed. The log of the failure was not examined. The foreign file may have taken
the space of a flush that had begun before the next measurement, which is a [limit of the budget](../decisions/disk-budget.md#limits). Such a flush now [waits](fixed/foreign-file-ends-flush.md), and logs the same text.
It recurred under load. The probable cause is that the node saw the disk pass its reserve during the slow allocation of the foreign file, and began a flush that still fit.
The test now pauses the node during that allocation.

## Unresolved leads about `554532f3`

Model-run tests saw or read these, and nobody has reproduced them. None showed a lost commit or a wrong answer.

| Lead | State |
|---|---|
| After an accepted loss, a voter that returns to its original disk replaces its id again and again, and its shard commits nothing | Seen once. `status` names the node, and the shard resumes when it is erased |
| A snapshot replaces a returned member's entry that an append may not replace | By reading. The leader removed the absent member 350 ms after the override in every run |
| After an override, `status` passes for up to 12 s before it names the missing databases | Seen several times. A new leader reports them after `MISSING_REPORT_DELAY_US` |
| `cluster select-copy` is refused for about 60 s while a move targets the shard of the other copy | It then succeeded for 24 of 24 databases |
| A follower warns that a backup may lack its last commits, although it has them | 2 of 260 deletions, and 12 of 117 beside moves between distant regions; not traced |
| After an outage, a gateway in a region without a member keeps a slower relay for at least 48 s | Seen in 2 of 4 outages. It fits the 60 s for which a stalled hop is avoided, but its end was not observed |
| At 400 kbit/s with 5% loss, a follower alternates between regions and repeats a page | Seen in 2 of 5 runs. One had not stored 1 MB after 60 s |
| With 3,000 pollers of large limits, about 500 got no page for over 8 s, beside retryable refusals | The test's client was probably saturated |
| `restore` reports no complete backup if its first request gets an empty 404 | It changes nothing, but the message misleads |

One lead is refuted. A load's repeated bundle that has waited for memory is refused, but with `unavailable`, and its retry gets the outcome (`copy_of_a_load_that_has_waited_for_memory_can_be_repeated`).

## Failing seeds at `3ef14deb`

Of the simulator's seeds 3,000 to 12,999, two fail. Neither is a wrong answer.

- 7159: a node still led after 3 s of `SlowLeader(Pauses)`. [Fixed](../decisions/slow-nodes.md#a-starved-leader-among-noisy-nodes).
- 12148: a node fills its disk, with 723 free bytes for a flush of 3,449. [Fixed](fixed/leader-proposes-beyond-free-space.md).

[Later campaigns](../measurements/simulator-seeds.md) list their failing seeds and the causes. Of 80,600 seeds at `cb015e0d`, three failed. One was a wrong answer, which is
[fixed](fixed/recreation-releases-erased-outcome.md), one an error of a check, and one, [fixed later](fixed/saturated-leader-is-judged-slow.md), a needless leadership transfer.
