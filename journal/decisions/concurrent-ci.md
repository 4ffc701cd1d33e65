# Concurrent CI, and property tests of HTTP/2

CI took 47 minutes on 32 cores, because its stages and about 50 test binaries ran one after another. Cluster tests mostly wait for timers, but fail when the CPU is oversubscribed.

| Change | Effect |
|---|---|
| nextest, with 3 of the slots (one per core) for a test that runs in real time, and the longest tests first | `cargo test` took about 20 minutes. nextest with 10 tests at a time took 8 and 14 on a busy machine |
| Lint, planted bugs and packaging run from the start under `SCHED_IDLE` | 20 minutes leave the serial path. `nice` was rejected, because RocksDB's background threads raise their own nice value |
| Clippy skips the build of RocksDB, in a target directory of its own | One C++ build instead of two, and no wait for cargo's lock |
| The TypeScript tests run beside the Rust tests from 24 cores | 3.5 minutes. They passed at a load average above 60 |
| The search for a planted bug starts with 16 seeds instead of 250 | Five sampled bugs failed at seeds 6, 11, 31, 40 and 355. A stored seed per bug was rejected: any change of the schedule invalidates it |

The exclusive tests run last and alone. No test is retried.

On a fresh 32-core machine, the whole CI took 756 s at `5f0a32d9`, within the target of 15 minutes. The stages overlap:

| Stage | Seconds |
|---|---|
| Build | 210 |
| Planted bugs | 646 |
| Lint | 533 |
| Rust tests | 403 |
| Exclusive tests | 61 |

## Property tests

`connection/fuzz_tests.rs` of the gateway uses proptest, which runs on stable Rust but has no coverage guidance. It found two differences from `h2`:

- `FrameScanner` kept the reserved bit of a stream id, so it did not count a connection's WINDOW_UPDATE that had this bit. This is fixed.
- A header block that repeats a long pseudo-header beyond `MAX_GROWTH_BYTES` ends the connection, whereas `h2` resets only the stream. This is intended, and the comparison stops before such a block.
