# A sole voter waited without end while its node's router was full

Found by the simulator as seed 881755 at `1043ed4f`, in one of 1,200 runs.

- **Symptom.** After the faults had ended, the empty sole voter of shard 0.1 stayed in recovery, so the check of liveness failed.
- **Cause.** It waited for the catalog's confirmation, not for its remote watermark. The router refused each of those reads: a tenant's database had the same hashed memory counter as the catalog, and its requests,
  which waited for that voter, filled the share. The reserve of system databases was compared with that counter too.
- **Fix.** No tenant shares a counter with a system database.
- **Test.** `tenant_with_the_counter_of_the_catalog_leaves_its_share`. The seed has another run on later commits.
