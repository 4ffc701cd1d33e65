# A cluster that an earlier release configured with a round-trip time of 2,000 ms or more can fail to create and move databases

The remainder of [an earlier fix](../fixed/highest-rtt-stops-catalog.md), which has the cause and the figures. It refuses only new values, so that such a cluster still starts.

**Test.** `remote_database_is_created_at_the_highest_rtt_of_an_earlier_release` in the simulator's `backups.rs` is expected to fail.
