//! Scripted faults, each modelled on a failure that was reported in another replicated store. Every scenario runs
//! under the simulator's invariants, and ends with the history checker. `RUST_LOG=info` prints its trace.

mod catalog_tree;
mod clocks;
mod discovery;
mod disks;
mod domain_loss;
mod feed;
mod feed_relays;
mod follower_reads;
mod graceful_stops;
mod limited_links;
mod log_relocation;
mod lost_quorum;
mod lost_regions;
mod membership;
mod move_targets;
mod moves;
mod new_regions;
mod old_disks;
mod outvoted_clocks;
mod overload;
mod paths;
mod pending_creations;
mod read_replicas;
mod reads;
mod remote_watermarks;
mod repairs;
mod restarts;
mod retries;
mod retry_storms;
mod revocations;
mod scenario;
mod slow_nodes;
mod snapshots;
mod stalled_transfers;
mod ticks;
