//! Deploying, watching, securing and upgrading a cluster of real processes.

#[path = "../common/mod.rs"]
mod common;

mod cluster_directory;
mod cluster_fixture;
mod configuration;
mod database_ranking;
mod deployment;
mod failure_domains;
mod foreign_data;
mod formats;
mod full_disk;
mod legacy_admin_tokens;
mod load;
mod local_links;
mod log_output;
mod lost_quorum;
mod memory;
mod migration;
mod outcome_records;
mod power_loss;
mod restart;
mod slow_streams;
mod tls;
mod upgrade;
mod visibility;
mod volatile_disk;
