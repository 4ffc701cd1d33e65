# `status` was healthy while links within a region were down

- **Found by** model-run tests of the operator's tools. Commits through the affected nodes timed out, and `/readyz` was 200.
- **Cause.** Only links that are kept warm were reported, and those led to other regions. A message from any region counted as contact.
- **Fix.** The links within a region are kept warm too. A node without replicas is not ready if it has none of them and its control
  shard has declared it dead. That takes `repair_delay_ms`, but the death of its peers cannot cause it.
- **Test.** `status_names_a_down_link_between_nodes_that_share_no_shard`. The readiness rule needs a packet filter, and was checked only by a script outside the suite.
- **Rejected.** Reporting the latest failed attempt of an idle link: it would stay after the link had healed.
- **Cost.** One or two idle TCP connections per pair of nodes in a region, and four connection attempts per second to a dead node.
