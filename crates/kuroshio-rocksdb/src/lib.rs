//! The production [`BaseStore`](kuroshio_storage::BaseStore), on RocksDB.
//!
//! Each table is a column family. RocksDB's write-ahead log is off, because the Raft log serves as one, and
//! all column families flush atomically. After a crash the store therefore holds a prefix of the write
//! batches, each one whole.

mod blob_files;
mod error;
mod file_format;
mod file_reads;
mod flush_listener;
mod garbage;
mod hot_rows;
mod level_sizes;
mod manifest;
mod options;
mod reclamation;
mod snapshot;
mod statistics;
mod store;
mod write_pacing;

pub use options::{RocksOptions, get_max_open_file_count};
pub use statistics::RocksStatistics;
pub use store::RocksStore;
