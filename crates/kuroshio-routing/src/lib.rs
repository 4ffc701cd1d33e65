//! Carries a request from the node that accepted it to the leader of its shard, and the reply back.

mod client;

pub use client::*;
