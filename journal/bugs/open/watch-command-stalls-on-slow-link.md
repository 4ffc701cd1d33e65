# `kuroshio watch` never delivers a backlog on a slow link, and prints no error

Found by a model-run test. `tests/known-issues/watch-command-stalls-on-slow-link.mjs` shows it. No fix has been tried.

**Severity:** minor hang. It is the sibling of the fixed `watch-slow-link-livelock` in the command line.

**Promise:** O28 and C7: `watch` prints each event after `--after`, and resumes through outages.

**Trigger:** `kuroshio watch game --after 0` with a backlog of 2 MB, on a link of 40,000 B/s. The SDKs support links from 256 kbit/s.

**Seen:** after 130 s it has received 5.2 MB, and printed no event and no notice. With `--timeout-s 300` (the control), all 200 events arrive after 51 s.

**Cause (read):** `run_watch` (`crates/kuroshio/src/data/read.rs`) polls through `Connection::get_changes`, whose SDK call and failover timer both end after 30 s. It discards the timeout as retryable, and requests the same page again.
The SDK's own `poll_feed` uses `Deadline::Never` for this reason.

**Suggested fix:** give this poll no deadline while its reply progresses, or halve `limit` after a timeout. Print a notice at each retry.

**Repeats:** 2 of 2 runs of `3fea47d4`; the control passed 2 of 2.
