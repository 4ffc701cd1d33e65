//! Durable state of a node: the Raft log that its shards share, and the interface of the ordered store.

mod log;
mod memory_store;
mod state_store;

pub use log::*;
pub use memory_store::*;
pub use state_store::*;
