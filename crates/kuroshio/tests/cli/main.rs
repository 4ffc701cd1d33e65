//! The data commands of the program, against real node processes.

#[path = "../common/mod.rs"]
mod common;

mod backup;
mod backup_chains;
mod backup_faults;
mod backup_outages;
mod daily;
mod import;
mod model;
mod program;
mod revocation;
