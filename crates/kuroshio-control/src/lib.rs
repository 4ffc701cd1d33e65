//! The control plane: the [`ClusterSpec`] from which a cluster is founded, the [`Catalog`] of its databases,
//! tokens and topology, and the regional controllers that place replicas.
//!
//! The catalog is a system database on the ordinary pipeline. Every node follows it through a tree of peers and
//! persists a copy, so the catalog is never on the commit path. This crate names no async runtime: it reaches
//! shards, peers, clocks and randomness only through `ClusterClient`, and the disk only through [`ControlStorage`].

mod authentication;
mod bootstrap;
mod cache;
mod catalog;
mod catalog_client;
mod change_finisher;
mod cluster_clock;
mod coalesced_reader;
mod confirmation;
mod database;
mod fence;
mod incarnation;
mod lifecycle;
mod membership;
mod move_driver;
mod move_transfer;
mod moves;
mod notifier;
mod placement;
mod plan;
mod record;
mod regional;
mod replication;
mod retirement;
mod shard_probe;
mod spec;
mod storage;
mod token;
mod token_binding;
mod token_hash;
mod topology;

pub use catalog::*;
pub use database::*;
pub use incarnation::Incarnation;
pub use membership::*;
pub use move_driver::{MoveConfig, MoveDriver, MoveMetrics};
pub use moves::MoveTarget;
pub use placement::*;
pub use spec::*;
pub use storage::*;
pub use token::*;
pub use token_hash::TokenHash;
pub use topology::*;
