# An unavailable region stalls a Rust client's calls to healthy databases for up to 27 s

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/rust-outage-blocks-other-databases.mjs` shows it.
- **Class:** crash or hang (one region's outage spreads to other databases through the shared client).
- **Trigger:** one client with default settings and three gateway URLs commits 300 values/s of 50 KB to a database of another region
  (`memory_mib = 4096`). That region is paused. The client also commits 4 small bundles per second to a healthy local database.
- **Expected:** the local commits take about 4 ms, as they do through a second client at the same time.
- **Actual:** median 3.4 s, maximum 26.6 s. With 3,000/s of 8 KB: median 7.2 s, maximum 27.7 s. With 15,000/s of 200 bytes there was no stall.
- **Cause:** all databases share one `Exchange` stream per gateway. `ReplyQueue::has_capacity` (`crates/kuroshio-gateway/src/service/reply_queue.rs`)
  stops reading it at 64 MiB of unanswered requests, whatever their database, and each request for the dead region stays for 10 s.
  `Dispatcher::handle_call_timer` (`crates/kuroshio-client/src/dispatcher.rs`) copies those calls to the next gateway every 2 s, which fills all three
  streams. Heartbeats keep the gateways responsive, `Gateway::queue` is first-in, first-out, and a call in the state `Queued` never moves.
- **Repeats:** 4 of 4 runs. `--control` (the same outage with values of 100 bytes): 3 of 3 pass, maximum 26 ms.
- **Elsewhere:** `rust-watchers-block-commits.md` reaches the same limit without a fault.
- **Suggested fix:** stop reading only for unsent results. For unanswered requests, refuse a flow's excess above its share of the stream with
  `overloaded` and `credit_count` 0, so that it waits in its own throttle.
