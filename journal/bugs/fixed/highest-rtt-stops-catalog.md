# The configuration accepted round-trip times at which no database could be created

Found by the simulator, in a test of [the timeouts of backups](high-rtt-stops-backup-all.md). `init` and `add-region` accepted 5,000 ms.

**Cause.** Requests to the catalog, probes of shards and confirmations have fixed timeouts of 3 to 7 s. The limit had been chosen only to prevent [an overflow](add-region-rtt-crash-loop.md).
One attempt of each change, in the simulator, with three regions and a region-survivable database:

| Round-trip time | Creation | Move | Revocation | Deletion |
|---|---|---|---|---|
| 700 ms | 10 s | 16 s | 17 s | 7 s |
| 1,000 ms | 14 s | 18 s | 21 s | 10 s |
| 1,500 ms | 21 s | 32 s | 29 s | 15 s |
| 2,000 ms | Fails | Fails | 36 s | 20 s |
| 2,500 ms | Fails | Fails | No node confirms | 25 s |

**Fix.** A new cluster or region accepts at most 1,000 ms, which is also the most that `kuroshio dev` emulates. There, real processes created a database in 15 s, and committed in 2 s.
Scaling the timeouts was rejected: a remote commit takes two round trips, which at 5,000 ms is its whole deadline, and the leases of 5 s determine when a revocation may answer.

**Cost.** Values from 1,001 to 1,500 ms, which worked in the simulator, are refused too. An existing cluster keeps its values and [its behavior](../open/earlier-rtt-stops-catalog.md).

**Tests.** `remote_database_is_created_and_listed_at_the_highest_rtt` runs each of those changes at the limit. The catalog's tests of invalid plans and membership changes check the refusal.
