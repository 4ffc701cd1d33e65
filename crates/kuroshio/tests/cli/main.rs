//! The data commands of the program, against real node processes.

#[path = "../common/mod.rs"]
mod common;

mod backup;
mod backup_all;
mod backup_chains;
mod backup_clocks;
mod backup_evidence;
mod backup_faults;
mod backup_locations;
mod backup_lost_shards;
mod backup_outages;
mod backup_outcomes;
mod backup_overlaps;
mod backup_points;
mod backup_regions;
mod backup_tokens;
// It is a crate of its own. This declaration lets rustfmt find it.
#[cfg(any())]
mod clock_offset;
mod daily;
mod deletion;
mod erasures;
mod expressions;
mod game_actions;
mod import;
mod import_sources;
mod incarnations;
mod large_values;
mod model;
mod program;
mod purges;
mod revocation;
