# During one region's outage, a gateway refused half of the same token's commits to healthy databases

- **Found by** model-run tests of the core.
- **Cause.** A unary request to the dead region held 4 KiB of two budgets of the gateway for 10 s, and 400 bytes of the router. So the
  token's share was full long before the router's share for silent shards.
- **Fix.** Each submission tells the router its cost at the gateway, and what is free for its token in both budgets (`CallerMemory`). The
  silent shards of a region may hold 32 times what is free beyond a headroom, which is about what one database gets, so a failover or a
  pause keeps its backlog. After 10 s of silence requests time out anyway, and the factor becomes a half.
- **Cost.** A backlog of many databases behind a silent shard is refused about 5% earlier. A new write of KV Connect ends at this refusal,
  because its retries for 30 s would keep the memory.
- **Limits.** Until the requests of the first 10 s have timed out, only small requests fit ([fixed later](outage-start-refuses-large-requests.md)). Feed requests have their own budget, without this rule.
- **Tests.** `requests_to_a_stopped_region_leave_memory_for_a_local_database`,
  `silent_shards_hold_most_of_the_memory_of_their_caller_in_a_pause_and_a_third_in_an_outage`.
