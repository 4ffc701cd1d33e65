# A long poll confirmed its empty page at the former home of a moved database

- **Found by** model-run tests of [the confirmation of empty pages](long-poll-false-empty-page.md), before its release. The poll
  timed out when that region stopped.
- **Cause.** The confirmation used the route from the start of the poll.
- **Fix.** It resolves the database again.
- **Test.** `long_poll_that_began_during_a_move_does_not_depend_on_the_former_home` in `crates/kuroshio/tests/moves.rs`.
- **A second case.** That test later got one 503, which nine more runs did not reproduce. The probable cause: a request that the poll has already sent to the former home gets no `Moved` from a stopped region.
  An unanswered fetch or confirmation now restarts when the catalog's copy names another shard (`follow_route_changes`).
  Streams, the tail's own poll, and polls with `after=now` or `wait_ms` below 1000 still waited for their timeout, until [a later fix](feed-stalls-at-former-home.md) replaced that function.
  With it, every wait of the poll restarts at the new home, and the test passed 9 of 9 runs on an overloaded machine. The 503 itself was never reproduced.
