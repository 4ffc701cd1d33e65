//! Carries a request from the node that accepted it to the leader of its shard, and the reply back.
//!
//! A [`Router`] performs no I/O. A router that is outside the shard's home region
//! acts as the *gateway*: it relays the request to an *ingress* in that region, and retransmits it. The path table
//! chooses the next hop of each transmission. A router in the home region, or on a node with a replica, sends the
//! request directly to the leader. It holds requests while the shard has no leader, and sends them to the new
//! leader in arrival order. A request for a database that has moved is forwarded, never returned.
//! Each transmission needs a credit of its receiver, and waits in this router until it has one.
//!
//! Routing affects only latency. Every operation is idempotent, so a router may repeat any request, and the
//! only answers that it originates are `unknown`.

mod affinity;
mod attempts;
mod client;
mod envelope;
mod leader_table;
mod message;
mod path_table;
mod read_meter;
mod read_planner;
mod retry_budget;
mod router;
mod timer_queue;
mod token_map;

pub use affinity::GatewayAffinity;
pub use client::*;
pub use envelope::*;
pub use message::*;
pub use path_table::{Detour, get_first_ingress_index};
pub use read_meter::READ_REPORT_INTERVAL_US;
pub use read_planner::{ReadOffloadConfig, ReadReplicaState};
pub use router::*;

/// A hash map whose iteration order depends only on its history, as the simulator requires.
type DeterministicMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
