# One token's distant pollers can take all of a node's fetches for read-ahead

- **Found by** a model-run test. It is the remainder of [a fixed bug](../fixed/local-polls-exhaust-fetch-count.md).
- **Symptom.** At an RTT of 300 ms, 150 pollers with `limit=10` reduced another token's poller with `limit=50` from 781 to 162 events/s. 1,500 with `limit=1` reduced a filtered one from 5,267 to 3 events/s (one run each).
  A poller falls behind without bound if its feed has more than one page per round trip. The rates were as low before `e7df3e66` introduced the counts.
- **Cause.** The 512 fetches for read-ahead of each order of magnitude of `limit` are taken in the order of arrival, like the memory for read-ahead. Neither has a share per token.
- **At first not built.** Shares per token need an owner for pages that several tokens read. Shares per database do not bound a token with many databases.
- **Fix.** A fetch counts toward its database and toward the token that started it, by the rule of the memory shares. The memory for read-ahead still has no share per token. The rates were not measured again.
- **Test.** `fetches_of_one_distant_database_or_token_do_not_stop_the_read_ahead_of_another` in the simulator's `feed_relays.rs`.
