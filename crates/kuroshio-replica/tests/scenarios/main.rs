//! Scenarios in which several replicas, with the real pipeline and log, run in virtual time.

mod catch_up;
mod clock_rounds;
mod cluster;
mod elections;
mod follower_reads;
mod large_entries;
mod late_watermarks;
mod long_scans;
mod membership;
mod overload;
mod paused_snapshots;
mod quiescence;
mod random_faults;
mod repeated_overrides;
mod replication;
mod restarts;
mod retirements;
mod returned_followers;
mod saturation;
mod separate_histories;
