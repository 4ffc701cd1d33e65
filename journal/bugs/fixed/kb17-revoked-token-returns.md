# A token worked again after its revocation had returned 200

Found by model-run tests of the known issues.

**Symptom.** A node restarted on an old disk while the catalog was down, and the token committed for 6 to 7 s.

**Cause.** A stored copy of any age was valid for authentication at once.

**Fix.** After a start, scoped tokens wait until the copy has the catalog's latest confirmation request, or the sequence number that the node itself has
last reported to its control shard. The highest report of the region was rejected for that: only a dead node may have such a copy. It serves only a node without a report.

**Cost.** A node that starts while neither shard has a quorum accepts only the admin token, also for metrics and the status.

**Limit.** A region that is cut off during the revocation [keeps accepting the token](../fixed/revoked-token-in-isolated-region.md). The call answers 202 and names its nodes. They receive the same
packets, none, whether the catalog's region has failed or has revoked a token. So a maximum age of the copy would stop all commits of healthy
regions during an outage of the catalog.

**Tests.** `copy_on_an_old_disk_does_not_revive_a_revoked_token`. `commands_name_the_nodes_that_have_not_confirmed` shows the open case.

[Token fences](../../decisions/token-fences.md) have since replaced this mechanism.
