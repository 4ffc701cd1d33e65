//! The asynchronous Rust SDK of Kuroshio.
//!
//! A [`Client`] keeps one batching gRPC stream to each of its gateways. It retries a commit under the same
//! request id, through any gateway, so the commit takes effect at most once and has one of three outcomes.
//!
//! ```no_run
//! use kuroshio_client::{BundleBuilder, Client, ClientConfig, CommitOutcome, key};
//!
//! # async fn buy_sword() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(ClientConfig::new(["http://127.0.0.1:4500"], "TOKEN")).await?;
//! let purchase = BundleBuilder::new()
//!     .check_at_least(key!["gold", 42], 100)
//!     .add_to_counter(key!["gold", 42], -100)
//!     .set_value(key!["item", 42, "sword"], "level 1");
//! match client.get_database("shop").commit(purchase).await {
//!     CommitOutcome::Committed(commit) => println!("bought at {}", commit.versionstamp),
//!     CommitOutcome::NotCommitted(cause) => println!("not bought: {cause}"),
//!     CommitOutcome::Unknown { request_id, cause } => println!("resolve {request_id} later: {cause}"),
//! }
//! # Ok(())
//! # }
//! ```

mod admin;
mod affinity;
mod backlog;
mod backup;
mod binding;
mod builder;
mod client;
mod cluster_file;
mod config;
mod connection;
mod copy_allowance;
mod database;
mod dispatcher;
mod due_entries;
mod feed_affinity;
mod feed_groups;
mod health;
mod outcome;
mod pause_detection;
mod plaintext;
mod ranking;
mod retry;
mod sequence_table;
mod token;
mod transaction;
mod transport;
mod unary;

pub use admin::*;
pub use builder::BundleBuilder;
pub use client::{Client, ConnectError};
pub use cluster_file::{ClusterFile, ClusterFileError, ClusterNode};
pub use config::ClientConfig;
pub use database::{Database, FeedStart, generate_request_id};
pub use dispatcher::ClientMetrics;
pub use kuroshio_grpc::EncodedChanges;
pub use kuroshio_proto::{
    BigInt, Bounds, Bundle, Change, ChangesRequest, ChangesResponse, Check, Commit, CommitReadResult,
    ComputedField, Consistency, CounterOperation, DatabaseSettings, Entry, Expiry, ExpressionError,
    ExpressionFailure, ExpressionLocation, FailedCheck, FeedEvent, FeedFilter, FeedPosition, HistoryId,
    InvalidRequest, JsonText, Key, KeyPart, KeyRange, Member, Mutation, MutationResult, Outcome, PatchAction,
    PatchError, PatchFailure, PatchOperation, RangeRead, RangeResult, RangeToken, RankRead, RankResult,
    RankSelector, ReadRequest, ReadResponse, Rejection, RejectionReason, RequestError, RequestId, ScoreMode,
    Standing, Unknown, UnknownReason, Value, Versionstamp, key, limits,
};
pub use outcome::{CommitOutcome, NotCommitted};
pub use plaintext::is_remote_plaintext_url;
pub use token::*;
pub use transaction::{Transaction, TransactionError, TransactionOutput};
