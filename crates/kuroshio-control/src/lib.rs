//! The control plane: the [`ClusterSpec`] from which a cluster is founded, and the [`Catalog`] of its
//! databases, tokens and topology.
//!
//! The catalog is a system database on the ordinary pipeline. Every node follows its change feed and persists
//! a copy, so the catalog is never on the commit path. This crate names no async runtime: it reaches shards,
//! clocks and randomness only through `ClusterClient`, and the disk only through [`ControlStorage`].

mod authentication;
mod bootstrap;
mod cache;
mod catalog;
mod catalog_client;
mod coalesced_reader;
mod database;
mod lifecycle;
mod plan;
mod record;
mod replication;
mod spec;
mod storage;
mod token;
mod token_hash;
mod topology;

pub use catalog::*;
pub use database::*;
pub use spec::*;
pub use storage::*;
pub use token::*;
pub use token_hash::TokenHash;
pub use topology::*;
