# A distant poller with `omit_empty` and a small `limit` fell behind without bound

- **Found by** a model-run test. `3fea47d4` has the bug too.
- **Symptom.** With `limit=10`, an RTT of 150 ms and 500 omitted events/s, three of five selected events arrived, ever later. With `limit=1`, none arrived in 18 s.
- **Cause.** Outside the window, the node fetched unfiltered pages of the subscriber's `limit`, so omitted events counted toward it. No page was short, and the poller never joined a window.
- **Fix.** The node multiplies the `limit` of its fetches by the ratio of all to selected events among the first 128 of the previous page. All five events then arrived: within 700 ms with `limit=10`, and 100 ms with `limit=1`.
- **Rejected without a build.** Pages of 10,000 events for every filter would repeat [the traffic of small polls](distant-subscriber-never-catches-up.md) if the filter selects most events.
- **Cost.** A growing scan fetches again the smaller pages that were read ahead. A subscriber that polls the shard itself, because the shared pages are exhausted, still scans `limit` events per round trip.
- **Test.** `omitted_events_do_not_count_toward_the_limit_of_a_distant_poller` in the simulator's `feed_relays.rs`. Without the fix, 1,000 events took 145 round trips instead of at most 8.
