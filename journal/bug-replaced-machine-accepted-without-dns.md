# A replaced machine is accepted by a peer that cannot resolve the node's address

**Open.** It remains after [the fix for a silent address](bug-restarted-replaced-machine-confirms-revocation.md). `new_process_of_a_node_is_refused_while_its_address_cannot_be_resolved` shows it.

- **Effect.** The old machine can confirm a revocation for its successor. The same holds if a firewall answers for the running successor with resets.
- **Cause.** A peer that starts during an outage of DNS has no address to probe.
- **Why it stays.** Such a peer has only the connections that it accepts, and both machines have the same certificate. Refusing them would keep every node that
  restarts during the outage out of the cluster. Removing the node, and adding its successor as a new one, avoids the case.
