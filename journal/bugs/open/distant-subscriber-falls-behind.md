# A distant subscriber of a busy feed falls behind

- **Open.** Found by load tests. `tests/known-issues/distant-subscriber-falls-behind.py` shows it: at a round trip of 600 ms and `memory_mib = 512`, 8 s of commits at 3.6 MB/s left the stream 17 s behind. A stream in the home region had no lag.
- **Cause.** A stream fetches one page per round trip: at most 10,000 events and 4 MiB, and in that test one event of 720 kB. It skips nothing, and ends with `feed_trimmed` once it is behind the retention.
- **Not tried.** Fetching several pages at once, which needs their memory on both nodes. Subscribing through a gateway of the home region avoids the limit.
