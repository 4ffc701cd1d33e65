# Pollers with a small `limit` on one distant backlog saturated their gateway

- **Found by** a model-run test of [the previous fix](small-poll-takes-read-ahead-of-other-databases.md) (`ef88aee8`), of which it is a regression.
- **Symptom.** With 500 pollers of `limit=1` at different positions (RTT 150 ms), a poll took 1,514 µs of CPU, and another tenant's local commits 2.5 s.
- **Cause.** Only bytes bounded the pages of a feed, and small ones take almost none. Each poll scanned thousands of fetches up to nine times, under a mutex of the whole node.
- **Fix.** A node has at most 64 fetches per feed and 1,024 in total for each order of magnitude of `limit`, so small pages exclude no stream or read replica. Read-ahead stops at half of each count,
  and near it discards the pages that were read. Beyond the count, a subscriber polls the shard itself, with its token's memory.
- **Result.** 174 and 181 µs per poll, and commits in 52 and 26 ms (median). `3fea47d4` took 230 µs and 24 ms beside the second run. With 3,000 pollers of `limit` 1 and 10, the gateway answered about 8,000 polls/s,
  and `3fea47d4` 1,300 (one run each). The machine's load average was about 190 on 32 cores.
- **Rejected without a build.** An index by position bounds the scan, but not the pages. One count for all limits would let small pollers exclude every other reader of their feed.
- **Cost.** From about seven distant readers with similar limits at different positions of one feed, not all get five pages ahead. The counts are taken in the order of arrival, whatever the token.
- **Tests.** `pollers_of_one_backlog_have_a_bounded_number_of_pages_and_exclude_no_larger_limit` and `pollers_of_many_backlogs_have_a_bounded_number_of_pages` in the simulator's `feed_relays.rs`. Both fail without the fix.
