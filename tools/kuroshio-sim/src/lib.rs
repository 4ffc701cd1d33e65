//! A deterministic simulator of a Kuroshio cluster.
//!
//! It runs the production replica, pipeline, router, log and catalog, with the in-memory store and file system, as
//! one sequence of events in virtual time. Every delay and every fault derives from a seed, so a seed replays its
//! run exactly. A violation of safety or liveness panics.
//!
//! | Module | Responsibility |
//! |---|---|
//! | `simulation`, `event`, `executor`, `handle` | The event loop, and asynchronous tasks in virtual time |
//! | `node`, `network` | The simulated machines and links, and the host of the production code |
//! | `fault` | Fault injection, the promised fault model, and the random schedule |
//! | `audit` | The invariants that are checked after every turn of a replica |
//! | `workload` | Clients, whose histories `kuroshio-checker` checks |
//! | `placement` | Clusters that the production controllers manage |
//! | `config`, `run`, `campaign`, `coverage` | The random run of one seed, and the report of many |
//!
//! [`run_seed`] performs a random run. A scripted scenario drives a [`Simulation`] itself.

mod audit;
mod campaign;
mod config;
mod coverage;
mod environment;
mod event;
mod executor;
mod fault;
mod growth;
mod handle;
mod large_outcomes;
mod lasting_cut;
mod lasting_fault;
mod late_relay;
mod liveness;
mod lost_history;
mod machine_image;
mod network;
mod node;
mod partitions;
mod placement;
mod random;
mod rolling_upgrade;
mod run;
mod simulation;
mod slow_leader;
mod small_disks;
mod suspended_leader;
mod trace;
mod workload;

pub use campaign::{CampaignReport, run_campaign};
pub use config::SimulationConfig;
pub use coverage::{Counter, Coverage, RarePath};
pub use fault::{FaultKind, IoFault};
pub use handle::ClusterHandle;
pub use network::{LinkFault, NetworkConditions};
pub use node::{DiskImage, JobFault, RollbackScope};
pub use placement::{PlacementDisk, build_fast_placement};
pub use run::{RunReport, run_seed};
pub use simulation::{LIVENESS_TIMEOUT, Simulation, TaskResult};
pub use trace::enable_trace;
pub use workload::{
    DatabaseClient, FixedRateLoad, FixedRateOptions, Load, LoadOptions, LoadStatistics, OperationKind,
    Subscriber,
};
