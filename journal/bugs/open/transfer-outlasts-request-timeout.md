# A reply can take longer than 10 s during a large transfer between nodes

**Open.** Found by model-run tests of the fixes for slow links.

- **Cause.** The router [awaits a transfer that has begun](../../decisions/messages-in-transit.md), so its timeout measures a lack of progress.
- **Failed attempt.** With a fixed deadline the reply is punctual, but a commit or a feed page that needs 25 s gets `timeout` in place of its result.
  `each_remote_commit_takes_the_time_of_one_transfer` and `each_feed_page_takes_the_time_of_one_transfer` fail. The first performs the same call as the test below, and expects its outcome.
- **Not built: answer at the deadline, and let the retry join the transfer.** A strong read cannot join, because the result is older than the retry, and a read has no id that would show it to be one. On a database
  that changes, it would never succeed. A commit can join only at the same gateway, and the SDKs change gateways after a timeout, so each would carry a copy. A caller that does not retry loses a result that it gets today.
- **What a fix needs.** An interim reply that names the transfer, and a call that continues it, on every interface.
- **Test.** `commit_gets_a_reply_within_the_request_timeout_during_its_transfer` is expected to fail.
