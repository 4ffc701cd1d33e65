# On a limited link the leader re-sends each large entry many times, and four commits of 1 MB stall the shard for over 40 s

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/duplicate-appends-stall-shard.py` shows it.

- **Class:** crash or hang (all databases of a healthy shard time out, without a fault or an overload).
- **Trigger:** `survive = "region"`, 60 ms, no loss, `bandwidth_mbit_per_s = 20`, and the `memory_mib = 10000` of deploy/node.toml.
  One client commits 960 kB at a time and waits for each answer. Each bundle needs 0.38 s of the link.
- **Expected:** each commit takes about 0.5 s.
- **Actual:** 0.7, 1.5 and 6.7 s, and the fourth gets 503 `timeout`. The shard's log has 3.8 MB, but 34 to 54 MB were sent to each follower and
  62 to 71 MB more are queued. The client stops. A commit of 180 kB to **another database** then fails for 30 s, and an `add` after it for 10 s more.
- **Cause:** an entry above 128 KiB travels on a stream. After `retransmit_timeout_us` (135 ms), `Peer::build_append`
  (crates/kuroshio-replica/src/leader/replication.rs) sends an empty append, which is a datagram and overtakes it. The follower rejects that, and
  `handle_append_rejected` (replica/leader_steps.rs) rewinds `next_idx`, so the entry is queued again, once per timeout. The next entry waits behind
  those copies, and so gets more. The append window counts log bytes, not copies; only the send queue (5% of `memory_mib`) ends the growth.
- **Repeats:** 2 of 2, and 1 of 1 with `memory_mib = 2400`. At 50 Mbit/s the 15th commit timed out (1 run); with 2400 MiB the latency reached 7.3 s.
  `--control` sends the same bytes in entries of 60 kB, at a constant 1.4 s per 960 kB: exit 0.
- **Elsewhere:** at 100 Mbit/s, 20 ms and 1% loss no commit failed, but one follower got 420 MB for a log of 96 MB, with 118 MB queued (1 run).
  One `delete_range` of 10,000 keys of 2 KB with TTLs stopped another database for 26 s at 30 Mbit/s and `memory_mib = 512` (1 run).
- **Fix:** send the empty append on the same ordered stream as the entries before it, or repeat a streamed entry only after the transport
  reports its loss, as snapshots do.
