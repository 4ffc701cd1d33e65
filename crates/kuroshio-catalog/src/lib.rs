//! The [`ClusterSpec`] from which a cluster is founded, and the [`Catalog`] of its databases, tokens and topology.
//! `kuroshio-placement` and `kuroshio-moves` are built on it.
//!
//! The catalog is a system database on the ordinary pipeline. Every node follows it through a tree of peers and
//! persists a copy, so the catalog is never on the commit path. This crate names no async runtime: it reaches
//! shards, peers, clocks and randomness only through `ClusterClient`, and the disk only through [`ControlStorage`].

mod authentication;
mod backup_leases;
mod binding_check;
mod bootstrap;
mod cache;
mod catalog;
mod catalog_client;
mod change_finisher;
mod change_scope;
mod cluster_clock;
mod cluster_version;
mod coalesced_reader;
mod confirmation;
mod database;
mod deleted_databases;
mod deletions;
mod fence;
mod finalization;
#[doc(hidden)]
pub mod fixtures;
mod freshness;
mod heads;
mod history;
mod incarnation;
mod incomplete_loads;
mod legacy_tokens;
mod lifecycle;
mod location;
mod lost_changes;
mod lost_moves;
mod lost_regions;
mod membership;
mod migration;
mod moves;
mod notifier;
mod partitions;
mod plan;
mod read_lease;
mod record;
mod regional;
mod replication;
mod requested_moves;
mod retirement;
mod second_voter;
mod shard_comparison;
mod shard_probe;
mod spec;
mod storage;
mod stored_token;
mod succession;
mod token;
mod token_binding;
mod token_fences;
mod token_hash;
mod token_lease;
mod token_migration;
mod token_transfer;
mod topology;
mod unlisted_databases;

pub use catalog::*;
pub use catalog_client::{CatalogClient, build_response_type_error};
pub use change_scope::run_authenticated_change;
pub use cluster_version::{UnsupportedVersion, VersionRecord};
pub use database::*;
pub use deleted_databases::DatabaseIdentity;
pub use deletions::DatabaseDeletion;
pub use fence::{Author, commit_fenced_records};
pub use finalization::Finalization;
pub use freshness::Freshness;
pub use heads::group_by_shard;
pub use incarnation::{Binding, Incarnation};
pub use membership::*;
pub use moves::{MoveTarget, build_step_request};
pub use partitions::{PARTITION_NAME_KEY, PartitionName, build_partition_settings, is_partition_name};
pub use plan::{REPLICA_COUNT, count_control_replicas};
pub use record::Record;
pub use regional::RegionalDatabase;
pub use replication::Contacts;
pub use retirement::{RegionDatabases, describe_running_region};
pub use spec::*;
pub use storage::*;
pub use succession::AuthorizedDatabase;
pub use token::*;
pub use token_hash::TokenHash;
pub use token_lease::LEASE_EXPIRY_DELAY;
pub use token_transfer::{ExportedToken, Rebinding};
pub use topology::*;
