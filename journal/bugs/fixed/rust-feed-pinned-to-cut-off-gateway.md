# One cut-off node stalled Rust `watch_changes` streams until `FeedTrimmed`

Found by model-run tests of the clients. Up to half of the streams delivered nothing for 42 s.

**Cause.** Each poll began on the database's fixed gateway, whose heartbeats kept it responsive, and left it only after 22 s.

**Fix.** `FeedAffinity` avoids a gateway for a database after a refusal or timeout, for 5 minutes or until it answers a poll. Polls wait for 5 s
instead of 20 s.

**Cost.** An idle stream polls four times as often.

**Test.** `polls_avoid_a_gateway_that_sent_only_heartbeats`.
