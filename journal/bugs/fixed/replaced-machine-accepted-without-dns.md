# A replaced machine was accepted by a peer that could not resolve the node's address

- **Found by** a review of [the fix for a silent address](restarted-replaced-machine-confirms-revocation.md). The old machine could confirm a revocation for its successor.
- **Cause.** A peer accepted a new process if its probe failed in any way but silence: without DNS, on a reset, or before it knew the address.
- **Fix.** A new process is accepted only if it answers at the node's address. One that connected before the address was known is probed when it becomes known, and disconnected unless it answers.
- **Tests.** `new_process_of_a_node_is_refused_while_its_address_is_unresolved_or_resets_connections`, `process_that_connected_before_its_address_was_known_is_verified_then`.
- **Cost.** A node that starts during an outage of DNS stays out of its region until DNS returns. Before, its peers' connections let it in. The documents already said that a starting node needs DNS.
- **Limit.** A peer that has never seen the successor still accepts the process that it knew before the replacement, which leaves [an open bug](../fixed/replaced-machine-hides-successor.md).
