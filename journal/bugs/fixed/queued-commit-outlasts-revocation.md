# A commit that an ingress held took effect after a confirmed revocation

- **Found by** a model-run test. Links in the home region failed, and a gateway of another region relayed 12 commits, was killed and restarted.
  The revocation answered 200. A strong read then returned 1, and 1201 after 3 s more.
- **Cause.** A gateway's permits ended with its process, but its ingress retransmitted the request until its timeout.
- **Attempt.** A node deferred its report until the writes that it relayed had ended. That needed a second round, because an ingress can report before a gateway's last write arrives.
- **Fix.** The request carries its authentication, and the leader compares it with its [fences](../../decisions/token-fences.md).
- **Test.** `commit_that_an_ingress_holds_for_a_restarted_gateway_has_no_effect_after_a_revocation`.
