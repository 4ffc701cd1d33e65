# In a cut-off region, each eventual read waited for its timeout

- **Found by** model-run tests, with [the loss of these reads](../open/cut-off-region-loses-eventual-reads.md), which stays open.
- **Cause.** Without a read lease, `bind_read` makes the read strong, and the router waited 10 s for a leader.
- **Fix.** Such a read gets `unavailable` at once if the ingresses of all other regions have failed and the shard has no majority in this region.
- **Limit.** While any other region answers, a detour may reach the leader, so the read waits as a strong one does.
- **Test.** `cut_off_region_refuses_an_eventual_read_without_waiting_for_its_deadline` in `crates/kuroshio/tests/faults/paths.rs`.
