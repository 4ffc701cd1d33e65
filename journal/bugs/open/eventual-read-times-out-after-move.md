# Eventual reads fail with `timeout` after 85 ms when a database returns to a former shard

Found by a model-run test. `tests/known-issues/eventual-read-times-out-after-move.mjs` shows it. No fix has been tried.

**Kind:** other promise (availability). The error is retryable.

**Promise:** C33: a database moves "while it serves requests". A18: `timeout` means "no leader answered within 10 s".

**Trigger:** no fault, but a rare combination. A database has moved several times, and moves to a busy shard that held it earlier. Followers serve its reads; the script lowers `read_offload.busy_us_per_s` for that.

**Expected and actual:** no read fails. Instead, for up to about 500 ms after the move, eventual reads get 503 "shard 0.2 did not answer through node 2.0 before the deadline", each after 4 round trips. No strong read or commit failed so.

**Repeats:** 4 of 4 (20 to 36 reads, within 21 to 76 moves), and two recorded runs without faults; control 0 of 2.

**Cause:** (read; with `tuning.apply_interval_ms = 5`, 137 moves had no failure) a follower has no view of unapplied move batches (`UnappliedIndex::build_view`), so `start_ready_reads` (follower_reads.rs) gives an eventual read the applied state, up to 1 s old. That is still `Departed`, from the earlier residence. `RowRead::read_rows` (state_reader.rs) answers `Moved` with this obsolete pointer. The request follows the chain of former homes, until `handle_moved` (router/replies.rs) reaches `MAX_HOP_COUNT` and expires it.

**Fix:** let a follower return `NeedsLeader` instead of a forwarding. At the hop limit, restart from the catalog's route.
