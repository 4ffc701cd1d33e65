# A poller with a small limit throttled other pollers of the same backlog

- **Found by** a model-run test. Two pollers at one position of a distant backlog had limits of 1 and 1,000. The second got one event per round trip in 29 of 30 attempts.
- **Cause.** A read joined any fetch that continued its position, whatever its `limit`. Both replies left together, so the next polls met again.
- **Fix.** A fetch records the `limit` of the read that started it. A read with a higher one ignores it, also when it reads ahead, unless the page has arrived and ends before its limit.
- **Cost.** A node fetches the same events again for each reader whose `limit` exceeds those of the earlier ones. The budget for feed pages bounds these fetches.
- **Test.** `distant_poller_with_a_small_limit_does_not_truncate_the_pages_of_another` in the simulator's `feed_relays.rs`. Without the fix, its pages had 1, 1, 100 and 1 events instead of 100 each.
