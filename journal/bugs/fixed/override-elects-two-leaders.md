# `force-recovery --accept-data-loss` elected two leaders of every shard

- **Found by** model-run tests of the [override from a minority](current-disk-ends-old-voters.md), which caused it.
- **Symptom.** A replaced node and its replacement were the only ones that ran. Each became the sole voter, and both acknowledged
  commits.
- **Cause.** A replica compares itself only with the voters that it knows, and the command overrode every waiting node. Two former
  pairs of voters had the same fault without the flag.
- **Fix.** The command, which alone sees all nodes, chooses the newest replica of each shard. Only replicas that know it as a voter get
  the full override.
- **Test.** `override_resumes_only_the_newer_of_a_replaced_node_and_its_replacement`.
