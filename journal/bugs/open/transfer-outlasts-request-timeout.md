# A reply can take longer than 10 s during a large transfer between nodes

**Open.** Found by model-run tests of the fixes for slow links.

- **Cause.** The router [awaits a transfer that has begun](../../decisions/messages-in-transit.md). With a fixed deadline, a request or result that needs over 10 s fails in every attempt.
- **Possible fix.** Answer at the deadline, and let the retry join the transfer. That does not help a retry through another gateway, or a strong read, whose result would be stale.
- **Test.** `commit_gets_a_reply_within_the_request_timeout_during_its_transfer` is expected to fail.
