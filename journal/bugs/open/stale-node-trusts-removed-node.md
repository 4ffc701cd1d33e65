# A node that has missed a removal accepts the removed node

- **Found by** reading.
- **Symptom.** It accepts the connection until its copy, or a lease from any shard, shows the removal. Leaders refuse the removed node's client requests, and neither node gets a token lease from the other.
- **Cause.** A node that was down during the removal, and then reaches only that peer, has the same inputs as if the peer were still a member.
- **Not fixed.** Nothing was built. Refusing peers until the catalog has answered stops every restart of a whole cluster, because the catalog's own election needs those connections. Short-lived
  certificates bound the time, but need a service that renews them, and its outage would end a healthy cluster.
- **Remedy.** A rotation of the authority, which [closes the connections](../fixed/kn25-connections-outlive-authority.md). A node that was absent needs the new files before it starts.
- **Test.** `node_that_missed_a_removal_refuses_the_removed_node`, an expected failure.

## Review

A second model-run reading checked this against `Node::apply_topology`. **The argument holds.** The node already refuses every removal that its copy, a lease or its watermarks show, and in the test neither node has any of them.

A removal that waits for every node would make the test's state unreachable, but could not remove a node while another is dead, and an image would undo it. Listing removals in the nodes' files needs the same
distribution as the rotation, and does not stop a stolen key of the authority. The review did not test what the removed node can do through the connection.

A third reading tried the one further input that precedes every removal: the drain. A node could refuse a peer that its copy shows as drained until the catalog answers. That would pass the test, whose node has seen the drain,
but not fix the bug, because a node can miss the drain too. It would also refuse a peer that was resumed since, which may be the only running node with the current topology.
