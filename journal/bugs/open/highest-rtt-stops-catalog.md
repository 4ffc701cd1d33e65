# At the highest permitted round-trip time, no database can be created

Found by the simulator, in a test of [the timeouts of backups](../fixed/high-rtt-stops-backup-all.md). With three regions, a creation and a listing succeed at 2,500 ms, and the catalog counts as unavailable at 5,000 ms.

**Cause.** From reading, a request to the catalog has a fixed timeout of 5 s, and one commit takes a round trip. Leases and confirmations have further fixed times. No fix was attempted.

**Test.** `remote_database_is_created_and_listed_at_the_highest_rtt`, expected to fail.
