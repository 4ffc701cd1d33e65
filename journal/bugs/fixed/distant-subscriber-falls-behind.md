# A distant subscriber of a busy feed falls behind

- **Found** by load tests: at a round trip of 600 ms and `memory_mib = 512`, 8 s of commits at 3.6 MB/s left the stream 17 s behind. A stream in the home region had no lag.
- **Cause.** A stream fetched one page per round trip: at most 10,000 events and 4 MiB, and in that test one event of 720 kB.
- **Fix.** A [relay](../../decisions/feed-relays.md) in the home region pushes a busy feed, with 8 MiB in flight. The test is `distant_stream_keeps_up_with_large_events`.
- **Remaining.** A subscriber that starts before its gateway's window catches up by one page per round trip.
