//! The gateway on a real socket, in front of unreplicated in-memory shards whose requests the tests observe.

mod batch;
mod connection;
mod creation_limits;
mod decoding;
mod feed;
mod feed_text;
mod grpc;
mod harness;
mod incarnations;
mod incomplete_heads;
mod kv_connect;
mod kv_retries;
mod late_retries;
mod local_cluster;
mod lost_changes;
mod memory;
mod open_requests;
mod reconnection;
mod refusals;
mod revocation;
mod shared_connections;
mod shares;
mod stale_catalog;
mod stored_tokens;
mod successors;
mod tokens;
