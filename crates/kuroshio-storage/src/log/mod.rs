//! The Raft log that the shards of a node share.

mod record;

pub use record::*;
