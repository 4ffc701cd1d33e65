# One batch of counting reads delays the commits of the shard's other databases by seconds

Found by a model-run test. `tests/known-issues/counting-reads-delay-other-databases.py` shows it. No fix has been tried.

**Severity:** medium. Valid requests of one tenant stall the others, and take a node beyond `memory_mib`. 3fea47d4 does the same (5.5 s, 1 run); 045b49d6 does not cover it.

**Promise:** C36.

**Trigger:** A database commits 10,000 small keys. While they are unapplied, one batch has 250 reads, each with 100 ranges `{"prefix": ["k"], "count": true}`.

**What I saw** (0d63338c): With `memory_mib = 512`, the slowest commit of another database of the shard took 2.1, 3.9, 4.1, 5.6 and 6.9 s in 5 runs, and the leader peaked at 631 MiB (measured once). With 2,048 it took 2.3 s, and with 4,096 1.7 s.
Databases of other shards stayed below 0.1 s. Control, with one range per read: 0.04 s and 87 MiB. With the reads 5 s after the writes (`APPLY_DELAY_S=5`): 0.07 s. The machine's load was about 115.

**Cause** (read): `Overlay::capture_range` copies up to `limit` live rows per range on the loop, and bounds only the passed rows. So one step copies 1,000,000 rows. `estimate_capture_ns` (`read.rs`) ignores ranges, so `admit_step` lets it
run in every queue. Its memory is charged after the copy, for up to 16 reads of a database at once.

**Fix:** Bound `live_row_count` over the whole read as well, and let a read above it wait for the apply, like one with too many passed rows.
