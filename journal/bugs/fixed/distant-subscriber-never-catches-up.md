# A distant subscriber that was behind a busy feed never caught up

Found by a model-run review of the [feed relays](../../decisions/feed-relays.md#limits).

- **Symptom.** With a round trip of 600 ms and a feed of 3.6 MB/s, a stream's lag grew from 100 to 201 events in 30 s. A relay that was steadily late was never replaced either.
- **Cause.** Outside its node's window, a subscriber read one page per round trip, and a stream's page was as small as one event. Any pushed page, however old, paused the polls that could have shown the delay.
- **Fix.** The node reads up to five shared pages ahead in a feed of another region, for a reader that continues a page and for a stream whose client takes about 1 MB/s. Such a page starts at a bare sequence
  number and repeats its predecessor's last event, so it proves its history like any other. Every 3.5 s, a child asks the leader for the end of the feed. If it lacks that after 500 ms, it polls, and leaves a parent that adds no event for 2 s.
- **Failed attempt.** With the memory of both encodings reserved on arrival, a default node had no room for a second page. A page now reserves it at its first read.
- **Cost.** One event per page is transferred twice, and a reader that leaves wastes up to five pages. They start within 40% of the budget for feed pages: four on a default node, and one on the smallest, where it can take over half of the budget while it is read. The leader answers one more small query per child.
  Polls with a `wait_ms` below 1,000 still read from the shard.
- **Regression.** At first those pages had the largest size, whatever the reader's `limit`. In a model-run test, a poller with `limit=10` caused 90 times its traffic, and waited up to 8.6 s on a link of 20 Mbit/s.
  They now have at most its `limit` (`distant_poller_with_a_small_limit_waits_for_no_large_page`). That ended the read-ahead for pollers, which then always found their next page in flight.
  The previous page now gives the size of the events (`distant_poller_with_a_small_limit_gets_several_pages_per_round_trip`).
- **Tests.** `stream_reads_ahead_only_in_a_feed_of_another_region`, and in the simulator `distant_backlog_has_several_pages_in_flight` and `steadily_late_relay_is_replaced`.
