# `init` founded a region of one node with only a notice

- **Found by** a model-run review of the documented caveats.
- **Symptom.** Such a region acknowledges commits on one disk, whose loss destroys its databases.
- **Cause.** The rule on failure domains exempted it, as the cheapest development cluster.
- **Fix.** `init` requires `allow_fewer_zones = true`. A plan whose hosts are all loopback addresses stays exempt, like `dev`: it has one machine in any case. Existing clusters keep their notice.
- **Test.** `plan_with_a_region_of_one_node_needs_the_declaration`.
