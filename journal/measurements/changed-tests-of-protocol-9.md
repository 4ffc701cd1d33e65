# The tests that changed with protocol 9

A model-run review, by a reader who wrote none of the changes, of each existing test, checker rule, audit and planted bug that changed since `a86b05b0`.
It ends at `fdae0442`. Only the corrected tests were run, except that of `backup_tokens.rs`. The other verdicts are from the diff.

## Corrected

| Test | What was lost | Now |
|---|---|---|
| Three former expected failures: the lossy path, the cut member's refusals and the slow leader | They left the known issues with 12 of 49, 16 of 64 and 16 of 64 seeds | All seeds run, and pass |
| `run_overload` in the simulator | Its timeout fell from 5 s to 1 s. The bound on a failure's latency was deleted, and so was the test with other seeds | Both timeouts run. A failure is at most 100 ms after its deadline, with 8 seeds. With 5 s, all 90,000 commits succeed |
| The checker's `patch_failed` without details | The exception applied at every cluster version. It also had no effect, because the check of erasures reported such an outcome | It applies to version 8 only, and has a test. `kuroshio verify` was not run on such a cluster |
| The pipeline's model | A sixth of the seeds accepted any `unavailable` without having partitions | Only seeds with failing fetches do |
| `request_is_not_hedged_after_a_late_answer` | An exact time became an upper bound | Exact |
| `founding_placement_is_a_fixed_point` | It compared only the shards | It compares all but the published space and its version |
| The planted bug `empty-window-waits-for-credit` | No other bug closed a window for ever | `lost-request-keeps-credit` does, and `credits_of_lost_requests_return` fails with it |
| A test in `backup_tokens.rs` | It ran the same case twice | Once |

Three lines returned from the limits to the known issues. A delayed UUIDv7 and a hidden proxy give wrong answers for which fixes exist, and a fix of the TTL's third round trip is planned.
The changelog now states the two guarantees that partitions weaken, and the lower limit of connections. A shorter text of the guarantees had lost monotonic reads and the unaided recovery, which are back. Every other line that left the known issues is fixed, ended with protocol 7, or is on the limits or upgrades page.

## Accepted

| Change | Reason |
|---|---|
| Deleted tests of version 7, and the scenarios, `backup_tokens` and `returned_followers.rs` at the latest version | No node serves that version. The assertions on commits and logs remain |
| Three scenarios use `force_recovery` instead of `accept_data_loss` | They need an override without a loss. The other override has a new, passing test |
| The accepted loss in `lost_quorum.rs`, and the simulator's own acceptance of losses | The shard now resumes without it, which is stricter |
| `restore_refuses_the_positions_of_a_source_that_has_skipped_numbers` | It is equal with equal skips, and checks more positions |
| `record_failed_fetch` | It permits only events without changes, and only after a failed fetch. `kuroshio verify` assumes one for every partitioned database |
| `cold_scores_share_their_rounds_of_fetches`, purges and erasures | They are unchanged without partitions |
| Random values in `full_disks.rs`, and longer keys in `large_values.rs` | The assertions are unchanged |
| Deleted tests of throttles, delay windows and early refusals | Their mechanisms are deleted. `credits.rs`, `many_senders.rs` and `backlog_tests.rs` test goodput, isolation and lost credits |
| More clients or `min_credit_allowance` in the tests of bursts and speculation; explicit copies in the retry storm | The windows would otherwise prevent the tested state, which the tests still assert |
| Retransmission counts in `router.rs` and `limited_links.rs` | A burst beyond 4,096 requests now waits for credits. Every request must still succeed |
| `zone_repair_delay_ms` in the tests of a lost zone, and the numbers in `disk_space.rs` | The delay and the model of space changed deliberately. `replacements.rs` tests the delay |
| The benchmark's sampled final scan | It applies only above a stated size, and the report says so |

## Not covered

- No test has tokens that a restore under version 7 created, although a migration keeps such tokens.
- The known issue of a rebound token has no test. The deleted script covered only the gateway of `3fea47d4`.
- The pipeline's model and the simulator kept their numbers of seeds, so fewer of them run without partitions.
- The simulator's seeds 0 to 999 pass with `lost-request-keeps-credit`, so no audit notices leaked credits.
- Nothing replaces `refused_reads_count_as_work_up_to_a_limit`.
