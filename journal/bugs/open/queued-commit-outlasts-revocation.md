# A commit that an ingress holds can take effect after a confirmed revocation

- **Open.** `46e4bfa` has it too.
- **Found by** a model-run test. Links in the home region failed, and a gateway of another region relayed 12 commits, was killed and restarted.
  The revocation answered 200. A strong read then returned 1, and 1201 after 3 s more.
- **Cause.** A gateway's permits end with its process, but its ingress retransmits the request until its timeout. `write_confirmation` checks only the
  node's own permits, and [`DescribeWrites`](../fixed/appended-commit-outlasts-revocation.md) covers only what a leader has received.
- **Attempt.** A node defers its report until the writes that it relays at that moment have ended. A revocation then needs a second round, because an
  ingress can report before a gateway's last write arrives. This was not tested under load or with random seeds, so it is not included.
- **Tests,** expected to fail: `revocation_waits_for_a_commit_that_an_ingress_holds_for_a_restarted_gateway`,
  `revocation_waits_for_a_commit_that_reaches_an_ingress_after_its_first_report`.
