//! Durable state of a node: the Raft log that its shards share, the history segments, and the interface of the ordered store.

mod file_system;
mod gap_index;
mod history;
mod layered_snapshot;
mod live_scan;
mod log;
mod log_writer;
mod memory_store;
mod prefetch;
mod read_limiter;
mod read_window;
mod space_wait;
mod state_store;
mod write_pacer;

pub use file_system::*;
pub use gap_index::GapIndex;
pub use history::*;
pub use layered_snapshot::{LayeredSnapshot, RowLayer};
pub use live_scan::*;
pub use log::*;
pub use log_writer::*;
pub use memory_store::*;
pub use prefetch::Prefetch;
pub use read_limiter::*;
pub use read_window::*;
pub use space_wait::*;
pub use state_store::*;
pub use write_pacer::*;
