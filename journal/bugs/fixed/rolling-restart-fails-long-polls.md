# A graceful stop answered waiting long polls with 503

- **Found by** model-run tests of [the confirmation of empty pages](long-poll-false-empty-page.md), before its release. A rolling
  restart must give no client an error.
- **Cause.** That fix replaced the unconfirmed empty page of a shutdown with an error.
- **Fix.** A stopping gateway ends the wait and reads one page from the shard. It answers 503 only if that takes over 2 s.
- **Test.** `long_poll_on_a_stopping_gateway_gets_an_empty_page_only_from_the_leader` in
  `crates/kuroshio-gateway/tests/server/feed.rs`, which replaces the test that required the error.
