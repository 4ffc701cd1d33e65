# A few pollers with a small `limit` still stopped the read-ahead of other databases

- **Found by** a model-run test of [the fix for one poller](small-poll-takes-read-ahead-of-other-databases.md).
- **Symptom.** At an RTT of 500 ms, a stream caught up with 150 MB in 24.6 s beside eight pollers with `limit=10`, and in 11.6 s alone.
- **Cause.** A page that was not read ahead still reserved the size of the largest page. A few of them stopped all read-ahead, so every further poll fetched such a page.
- **Fix.** Every fetch predicts its size from the page that its reader continues. Without one, a `limit` of up to 312 reserves nothing early. The stream now takes 11.5 s beside the pollers.
- **Cost.** With such a `limit`, a page above 128 KiB takes a second round trip if the node no longer has the previous page: at the first poll, or after a pause of over a second.
- **Test.** `awaited_small_pages_do_not_exhaust_the_budget_for_read_ahead` in the simulator's `feed_relays.rs`, which fails without the fix.
