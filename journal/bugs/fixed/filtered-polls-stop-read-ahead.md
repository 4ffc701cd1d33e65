# Distant pollers with `omit_empty` stop the read-ahead of other databases

- **Found by** a model-run test. It is the remainder of [a fixed bug](../fixed/small-polls-stop-read-ahead.md).
- **Symptom.** At an RTT of 500 ms, a stream caught up with 150 MB in 22.2 s beside ten pollers (`limit=10`, 1 of 40 small events selected), and in 11.6 s alone. Before `e7df3e66` it took 20.9 s.
  With four pollers of `limit=100` that select 1 of 3 events, that commit reduced a stream from 1,710 to 1,077 events/s (one run each).
- **Cause.** The filter raises the limit of the fetch to 320 or more. From a limit of 313, a fetch reserves 5 MiB for its round trip whatever the size of the events, and four or five of them fill the budget for read-ahead.
  By the code, unfiltered pollers with such a `limit` do the same.
- **Failed attempt.** A prediction from the uncapped result of `estimate_stride` still fails the test. It uses the size of an event in the gateway's memory, which for small events is several times that in the shard's result.
- **At first not built.** A prediction from the size in the shard's result would let hundreds of pages be in flight without a reservation. On arrival they could exceed the share of read-ahead, and take the memory of streams and relays.
  A fix must reserve the predicted size of each page, instead of nothing or 5 MiB.
- **Fix.** A fetch reserves twice its predicted size, and limits the result to that. The rates were not measured again.
- **Test.** `filtered_pages_of_small_events_do_not_exhaust_the_budget_for_read_ahead` in the simulator's `feed_relays.rs`.
