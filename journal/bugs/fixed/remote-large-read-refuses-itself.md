# A large read through another region was refused on an idle cluster

Found by a model-run test. It was a regression of the shares of relayed results.

- **Symptom.** With `memory_mib = 512`, 8 of 10 reads of 21 MB through another region got `overloaded`, without other load.
- **Cause.** An ingress reserves a relayed result in its node's result budget. If its own replica had answered, that replica's reservation of a `DoneInPlace` lived until the router returned.
  Each counted as half of the budget, and large results may use three quarters.
- **Fix.** The router releases the replica's reservation first.
- **Test.** `result_of_the_ingress_own_replica_counts_once`.
