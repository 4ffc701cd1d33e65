# A gateway repeated a feed poll while its page was in transit

Found by model-run tests of limited links.

- **Symptom:** at 20 Mbit/s and 150 ms, a subscriber in another region got one or two pages of 4 MiB, and then only 503 `timeout`. The send queue kept growing.
- **Cause:** the ingress ignored copies of a request only until it had queued the result, and announced that result once, for 3 s. Each later copy queued another page.
- **Fix:** [the sender tracks the result](../../decisions/messages-in-transit.md), ignores copies, and repeats the announcement, which also suspends the deadline. A result that nobody awaits is withdrawn.
- **Tests:** `each_feed_page_takes_the_time_of_one_transfer` and `each_remote_commit_takes_the_time_of_one_transfer` in the simulator, whose links between regions now have streams; `crates/kuroshio-routing/tests/transit.rs`.
- **Cost:** a large result can arrive later than 10 s after its request.
