# An extreme round-trip time kept nodes from starting

- **Found by** model-run tests of the operator's tools. After `add-region --rtt-ms 1e30`, every replica of the catalog aborted at its
  start.
- **Cause.** The value had no upper limit, and became a `Duration`.
- **Fix.** New regions accept at most 5,000 ms, [later 1,000 ms](highest-rtt-stops-catalog.md). `Topology::get_rtt_ms` clamps stored values, so an affected cluster starts again.
- **Test.** `extreme_round_trip_time_is_refused` in `crates/kuroshio/tests/operations/cluster_directory.rs`.
