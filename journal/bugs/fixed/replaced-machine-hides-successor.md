# A replaced machine confirmed a revocation through a peer that never reached its successor

It was the remainder of [this bug](replaced-machine-accepted-without-dns.md). Found by reading that fix, and shown by a model-run test.

- **Symptom.** A paused machine was replaced. One peer could not connect to the successor, and the other lost its link later. The old machine resumed, and a revocation
  answered 200. The successor still served `/metrics` to the token.
- **Cause.** A peer probes a node's address only for a process that is new to it, so it accepted the old one's report.
- **Fix.** A revocation uses no reports of nodes. A process that is cut off loses its [lease](../../decisions/token-fences.md).
- **Test.** `cut_off_process_refuses_a_revoked_token_although_its_peers_accept_another_process_of_its_node`.
