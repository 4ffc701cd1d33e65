# One tenant's largest result at a gateway excluded other tenants' reads from that node's replicas

Found by a model-run test. It was a regression of the second attempt at [the memory of large results](../open/large-results-exceed-memory.md).

- **Symptom.** With `memory_mib = 512`, one caller read 82 MB in a loop through a node. Another tenant's reads of 21 MB from a database that this node led got `overloaded`, 19 times of 20.
- **Cause.** The gateway and the replicas shared 64 MiB for the parts of results beyond half of their budgets. One result filled it until its client had read it. The gateway queued for it, and a replica refused at once.
- **Fix.** That budget is removed. It had no proven gain, and no order makes it fair: it holds one result, for as long as a slow client chooses.
- **Cost.** A node can again hold two results of 80 MB, one as a gateway and one as a replica.
- **Test.** `largest_result_at_a_gateway_excludes_no_read_from_its_replicas`.
