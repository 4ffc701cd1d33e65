//! The data commands of the program, against real node processes.

#[path = "../common/mod.rs"]
mod common;

mod backup;
mod backup_chains;
mod backup_faults;
mod backup_locations;
mod backup_outages;
mod backup_points;
mod daily;
mod deletion;
mod import;
mod import_sources;
mod model;
mod program;
mod revocation;
