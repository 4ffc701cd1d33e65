# With one broken link inside a region, a gateway could not reach that leader's databases

- **Found by** model-run tests of the core. The gateway answered 503, while its `/readyz` was 200.
- **Cause.** A router relayed through a member that still named the leader only if that member was in another region.
- **Fix.** A member of the same region relays too, after the same 1 s. It gets only the node's own requests, so that two followers of a
  silent leader form no loop. Gateways of other regions already bypass such an ingress.
- **Tests.** `gateway_without_a_link_to_its_local_leader_reaches_it_through_a_member`, `followers_of_a_silent_leader_relay_each_request_once`.
