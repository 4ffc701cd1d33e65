# A removed node formed a quorum with an erased one

- **Found by** model-run tests of known limits.
- **Symptom.** The removed node replicated its old state to a node with a new disk, and acknowledged a commit.
- **Cause.** Only the data directory recorded removals and memberships. The transport also checked only inbound TCP connections
  for a revocation, and learned of revocations after it had begun to listen.
- **Fix.** The watermarks hold the removals and the later commits. A machine that is installed again from files older than the removal still lacks them until it
  has a copy of the catalog.
- **Tests.** `node_with_an_empty_disk_still_refuses_a_removed_node`.

[The design](../../decisions/watermarks.md) has the options, costs and limits.
