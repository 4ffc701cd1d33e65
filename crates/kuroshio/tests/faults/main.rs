//! The guarantees under faults, on real processes. The tests of the promises record their calls and have them checked by
//! `kuroshio-checker`. They assert exact results, and never a rate or a latency.

mod absent_nodes;
mod affinity;
mod backlogs;
#[path = "../common/mod.rs"]
mod common;
mod corrected_clocks;
mod failover;
mod feed_relays;
mod follower_reads;
mod full_disks;
mod hot_leaders;
mod ledger;
mod lost_shards;
mod machine_images;
mod old_disks;
mod outages;
mod partitions;
mod paths;
mod read_replicas;
mod restart;
mod resumption;
mod second_failure;
mod silent_shards;
mod slow_nodes;
mod small_shards;
mod verify_command;
