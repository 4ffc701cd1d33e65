# After one large `delete_range`, a replica behind a slow link starts its snapshot again and again

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/large-record-restarts-snapshot.py` shows it.

- **Class:** crash or hang (the shard stays at two voters, and the link stays saturated).
- **Trigger:** `survive = "region"`, `bandwidth_mbit_per_s = 15`. One valid `delete_range` removes 10,000 keys of 2 KB, which leaves a feed record
  of 20 MB. A follower then gets an empty disk.
- **Expected:** the replica is ready after about 20 s and 41 MB, as in the control.
- **Actual:** it is not ready after 90 s. In a run of 400 s, the snapshot was started 17 times and 671 MB were sent, without success.
- **Cause:** a chunk holds at least one whole record (`ChunkReader::read_chunk`, crates/kuroshio-replica/src/snapshot.rs), so this one has 20 MB and
  takes over 10 s. The offers wait behind it, at the same bulk priority. Only a complete message
  renews `ABANDON_TIMEOUT_US` (`advance_transfer` in snapshot_source.rs, and `abandon_us` in
  replica/snapshot_receiver.rs), so the transfer is abandoned and begins from nothing. `withdraw_overdue_requests` also asks the other source for
  the same chunk meanwhile, and the chunks of the old transfer delay the new one.
- **Repeats:** 3 of 3. `--control` (500 bundles delete the same keys) needs one start, exit 0. At 25 Mbit/s it took 3 starts, 185 MB and 80 s (1 run).
- **Elsewhere:** a move of such a database at 20 Mbit/s completed, but sent 86 MB for about 41 (1 run). By reading, the condition lasts until
  the feed record is trimmed.
- **Fix:** divide a record over several chunks, or limit the bytes of the keys that one bundle removes.
