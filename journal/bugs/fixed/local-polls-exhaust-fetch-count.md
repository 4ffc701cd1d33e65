# Pollers of local backlogs stopped the read-ahead of distant feeds

- **Found by** a model-run test of [the bound on fetches](small-polls-saturate-gateway.md) (`e7df3e66`), of which it is a regression.
- **Symptom.** Beside 12 pollers of local backlogs (`limit=10`, 90 polls/s each), another token's distant poller (`limit=50`, RTT 150 ms) got one page per round trip. At 500 events/s, its lag grew from 2,000 to about 3,500 events in 10 s.
- **Cause.** A page of a local feed stays for a second, so a fast poller holds all 64 fetches of its feed. Eight of them reached half of the node's count, at which read-ahead stops.
- **Fix.** Local and distant feeds have separate counts. The distant poller now catches up in those 10 s.
- **Cost.** A node can have twice as many fetches. The count per feed, which bounds the scan of each poll, and the memory budget are unchanged.
- **Remainder.** [Distant pollers can still take the whole count](distant-pollers-exhaust-fetch-count.md).
- **Test.** `fetches_of_local_feeds_do_not_exhaust_the_count_of_distant_feeds` in the simulator's `feed_relays.rs`, which fails without the fix.
