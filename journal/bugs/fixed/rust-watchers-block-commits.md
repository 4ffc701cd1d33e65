# Idle `watch_changes` streams stalled all other calls of a Rust client

Found by model-run tests of the clients. Beside 17,000 streams, commits took 13 s.

**Cause.** Their polls reached the stream's [limit of unanswered requests](rust-outage-blocks-other-databases.md).

**Fix.** That limit is gone. Polls would then fill the node's budget instead, so a stream with 1,024 tasks or more starts polls only within half of
it. Commits took 4 ms beside 100,000 streams.

**Cost.** Surplus polls are refused and retried, so their events arrive late. By calculation, that starts at about 37,000 per node with `memory_mib =
4096`.

**Test.** `surplus_polls_of_a_stream_leave_memory_to_commits`.
