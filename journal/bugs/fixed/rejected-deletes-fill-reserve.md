# Rejected deletes used up the disk reserve

- **Found by** model-run tests of storage. The record of each failed check held a 60 kB value, and 3,800 of them ended all three
  replicas.
- **Cause.** Every bundle of removals was exempt from the reserve, without a bound. So were cancellations, and the snapshot of a voter.
- **Fix.** `DiskState` replaces the flag, in the heartbeat replies too. With half of the fixed reserve used, checks and pops are
  refused. With three quarters, all tenant requests that write are refused, and every snapshot pauses.
- **Rejected.** Thresholds on the free space alone. If they count the space of compactions as free, a later compaction fills the disk.
  If they do not, a disk that foreign files filled refuses even the first delete. So that space counts as free until the log has
  written an eighth of the fixed reserve.
- **Test.** `records_of_rejected_deletes_leave_space_to_delete_the_database` in `crates/kuroshio/tests/operations/full_disk.rs`. The
  fault `DiskAtReserve` of the simulator draws all three states.
