# A deletion did not wait for the read lease of a node that was just removed

**Found by** a model-run test of the core.

**Symptom.** A drained node followed a feed and was cut off. The operator removed it, and a tenant deleted the database 0.3 s later. The deletion returned
after 1 s, and a later poll on that node got three events.

**Cause.** `wait_for_read_leases` ended early once every node of the current topology had reported. The removed node was no longer among them, but its lease still ran.

**Fix.** A confirmation of the fences records how many removals it covers. A deletion ends early only if that is all of them.
The removal's commit time would not do: a removed node can renew its leases through nodes and shards that have not heard of the removal.

**Cost.** A deletion takes 6 s instead of 1 s until the next confirmation after a removal. `cluster remove` includes one, so that mainly concerns removals by earlier releases.
A confirmation needs one more read of the catalog, and in a cluster with a removed node one more commit.

**Test.** `deletion_waits_for_the_lease_of_a_removed_node_until_its_fence_is_confirmed` in `tools/kuroshio-sim/tests/scenarios/revocations.rs`.
