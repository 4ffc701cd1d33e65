# The status page showed false health and false commits

- **Found by** model-run tests of the known issues.
- **Causes.** It kept its verdict during a request of up to 10 s. The commit rate counted all outcomes, and nothing counted refusals.
  Shards were known only from their replicas. An invalid header character was caught like a network error.
- **Fix.** The page fades after 3 s without a reply, and validates the token. Nodes count commits, rejections and refusals separately.
  The leaders of control shards list all shards, and the status names those without a reachable replica.
- **Limit.** Requests that a gateway refuses before decoding them are not counted.
- **Tests.** `status_page.mjs`, `only_tenant_commits_are_recorded_with_their_status`,
  `status_names_an_isolated_node_without_replicas_and_the_shards_of_a_dead_region`.
