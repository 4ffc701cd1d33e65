//! Reads and writes the partitions of a database that is larger than a disk. `docs/internals/partitions.md` has the design.
//!
//! The [`BaseFetcher`] reads records for the owner's pipeline, and the [`CheckpointDriver`] writes a frozen buffer to the
//! partitions. Both rely only on each partition's [`ControlRow`]: no reader registers, and no clock decides. They reach
//! shards and clocks only through `ClusterClient`.

mod config;
mod directory;
mod driver;
mod fetcher;
mod layout;
mod source;
mod split;
mod writer;

pub use config::CheckpointConfig;
pub use directory::PartitionDirectory;
pub use driver::{CheckpointDriver, CheckpointMetrics};
pub use fetcher::{BaseFetcher, FetchMetrics};
pub use layout::{ControlRow, PartitionPage, build_partition_read};
