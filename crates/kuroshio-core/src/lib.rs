//! A node without its clocks, threads, sockets and files: the routers, the replicas, and everything between them.
//!
//! ```text
//! requests, messages --> NodeCore --requests--> router partition --+--> inbox --> ShardLoop (one per replica)
//!                           |   `-----------Raft messages----------'                 |
//!                           `<------------------- ReplicaOutput ---------------------'
//! ```
//!
//! A *host* passes events to [`NodeCore`], runs each [`ShardLoop`] when it is woken or its deadline has passed, and
//! performs the resulting [`NodeOutput`]s. The server, the simulator and the scenario tests are such hosts.
//!
//! Any thread may call the core, and no lock is taken by all traffic. A host with one thread gets deterministic results.

mod config;
mod database_samples;
mod node_clock;
mod node_core;
mod output;
mod read_replicas;
mod replica_memory;
mod request_sample;
mod routers;
mod shard_handle;
mod shard_loop;
mod shards;
mod speed_monitor;
mod tick;
mod watermarks;

pub use config::CoreConfig;
pub use node_clock::{
    CLOCK_AGREEMENT_DURATION, CLOCK_START_POLL_INTERVAL, CLOCK_UPDATE_INTERVAL, NodeClock, SystemReading,
};
pub use node_core::NodeCore;
pub use output::{NodeOutput, Outputs};
pub use request_sample::{RequestSample, SampleStatus};
pub use routers::LinkState;
pub use shard_handle::{ReplicaCall, ShardHandle, ShardInput, ShardReport};
pub use shard_loop::ShardLoop;
pub use shards::{ShardOpening, TopologyView};
pub use speed_monitor::HostUsage;
pub use tick::{Pause, TickPolicy};
pub use watermarks::{NodeWatermarks, WatermarkTable};
