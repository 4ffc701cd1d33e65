# Slow eventual reads of one database make the range reads of all other databases time out

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/slow-reads-starve-other-databases.py` shows it.

- **Class:** hang (loss of isolation between tenants; a `read` token of one database suffices).
- **Trigger:** 64 valid eventual reads, each sent once within 5 s. Each counts 100 ranges of a database of 10,000 keys of 8 KB. 3 nodes share 4 cores.
- **Expected:** six other databases of one key each still answer `{"prefix": []}`, and the work ends with the requests' 10 s deadline.
- **Actual:** 22 to 24 of their reads get 503 after 10 s, the last starting 71 s after the trigger, and leaders log "the leader has stalled"
  18 to 20 times. Nodes had up to 40 runnable threads, and still 9 to 18 after 138 s. Their commits without ranges succeeded (1,755 of 1,755).
- **Cause:**
  1. `transmit_request` and `choose_target` in `crates/kuroshio-routing/src/router/transmission.rs` re-send an unanswered eventual read after
     100, 200, 400 and then every 800 ms, alternately to the leader and to other members. Every copy is executed.
  2. `handle_follower_request` and `start_read_job` in `crates/kuroshio-replica/src/replica/follower_reads.rs` have no limit per database (only
     8,192 reads per replica), and ignore `timeout_ms`. A running scan never tests a deadline, and a count has no bound on bytes.
  3. `run_jobs` in `crates/kuroshio-node/src/job_pool.rs` records CPU time only when a job ends, so long jobs are not demoted and take all 40 threads.
  4. `check_health` in `crates/kuroshio-replica/src/leader/transfer.rs` takes other shards' queued jobs for stalls, and transfers their leaderships.
- **Repeats:** 3 of 3 with 64 reads, and 2 of 2 with 32 (16 and 2 failures). `--control` (one range per read): no failure in 2 runs.
  `--strong` with 32 reads: no failure of another database, but 6 stalled leaders.
- **Elsewhere:** one strong read of this form deposed its shard's leader 5 times and then timed out. One with 10 ranges deposed it twice.
- **Fix:** bound the running jobs per flow in the job pool, across epochs and roles. Join a retransmission to its running copy by reply address.
  Slice scans by visited bytes, and drop a read between slices once its deadline has passed.
