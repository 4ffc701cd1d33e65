//! `kuroshio verify`: SDK and HTTP clients load a real cluster while faults are injected, and every answer is checked.
//!
//! The `workload` runs in rounds, each on fresh databases. The `recorder` keeps the history of each database,
//! and `kuroshio-checker` checks it while the next round runs, so memory does not grow with the duration. The
//! `injector` runs one episode of faults at a time, and requires the cluster to recover after each. Some databases of each
//! round also go through `moves`, `backups` or a `recreation`. An `application` adds calls from a `client_process`.

mod application;
mod arguments;
mod backups;
mod client_process;
mod clock_jumps;
mod dev_cluster;
mod disk;
mod fault_kind;
mod http_client;
mod injector;
mod isolation;
mod json_forms;
mod moves;
mod nodes;
mod placement;
mod quotas;
mod recorder;
mod recreation;
mod replacement;
mod run;
mod transactions;
mod workload;

pub use arguments::VerifyArguments;
pub use disk::{copy_directory, flip_bit, list_files, reset_directory};
pub use recorder::{RecordedDatabase, RunClock};
pub use run::run_verify;
