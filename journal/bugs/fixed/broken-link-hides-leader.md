# With one broken link inside a region, a gateway could not reach that leader's databases

- **Found by** model-run tests of the core. The gateway answered 503, while its `/readyz` was 200.
- **Cause.** A router relayed through a member that still named the leader only if that member was in another region.
- **Fix.** A member of the same region relays too, after the same 1 s without any message from the leader. It gets only the requests of the
  node's own callers, so two followers of a silent leader form no loop. Gateways of other regions already bypass such an ingress.
- **First attempt.** a52ec89 was reverted, because three scenarios in `retries.rs` lost or delayed a message by disrupting only this link.
  They now disrupt the gateway's links to all three members in the same direction, with the same assertions.
- **Cost.** The first request takes about 1.1 s, and later ones one more hop. A leader that is silent for 1 s while a member still
  names it gets one more copy of each waiting request.
- **Tests.** `gateway_commits_while_only_its_link_to_the_leader_is_broken`, `gateway_with_a_broken_link_to_the_leader_commits_once_through_a_follower`,
  `gateway_without_a_link_to_its_local_leader_reaches_it_through_a_member`, `followers_of_a_silent_leader_relay_each_request_once`.
