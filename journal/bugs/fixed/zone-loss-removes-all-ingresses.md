# The loss of one zone, or the registration of six nodes, cut a gateway off from a region for 35 s

- **Found by** model-run tests of the core.
- **Cause.** A gateway's ingresses were three consecutive nodes of a list whose tail had only the largest zone, or only the newest nodes,
  which count as active before they start. Each change of the list replaced the former ingresses, and no other node was tried.
- **Fix.** The first ingress is followed by one node of each other zone. Healthy former ingresses outlast any number of changes. While
  all are suspect, the gateway pings three further nodes per second, and uses the first that answers.
- **Rejected.** Sending requests to every node in turn would make each gateway connect to all nodes of a region that pauses.
- **Cost.** The nodes of a small zone have more idle links. During a region's outage, each gateway starts three more handshakes per second.
- **Tests.** `every_gateway_has_an_ingress_in_each_of_three_unequal_zones`,
  `healthy_ingress_stays_in_use_through_the_registration_of_many_stopped_nodes`, `gateway_whose_ingresses_are_all_silent_finds_a_further_node`.
