# A replaced machine that returned confirmed a revocation for its successor

Found by model-run tests of the operator's procedures.

**Symptom.** The old machine took the node's messages and confirmed. Its successor received nothing, and accepted the revoked token.

**Cause.** Both have the node's certificate, and a peer selects the newest connection.

**Fix.** The TCP handshake carries a random process id. When the id of a peer changes, the acceptor dials the peer's address, and refuses the initiator if another process
answers. The refused process serves as little as [a removed node](removed-node-accepts-revoked-token.md), and closes its links to other regions, until a peer accepts it again.

| Rejected | Reason |
|---|---|
| The latest start wins | A reboot of the old machine would displace its successor |
| The existing connection wins | A hung process keeps its connections, and could never be replaced |
| Refuse superseded disk ids | A node that once started on an unmounted `data/` returns with its earlier id |

**Cost.** One more handshake per peer after a restart, and up to 1 s if the address does not answer.

**Limits.** See the cases of [a silent address](restarted-replaced-machine-confirms-revocation.md) and [an unresolved one](replaced-machine-accepted-without-dns.md). A region of one node has no TCP peer to decide. The old machine accepts its tokens while it is cut off.

**Tests.** `of_two_processes_of_a_node_only_the_one_at_its_address_is_accepted`, `earlier_process_of_a_node_is_refused_while_its_successor_is_unreachable`.
