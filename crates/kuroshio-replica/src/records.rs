//! The records that a replica keeps in the log and in the state store. Each begins with a format version.

use bytes::Bytes;
use kuroshio_proto::{ShardId, codec};
use kuroshio_storage::{ReadError, StorageError, Table, WriteBatch};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::entry_log::{EntryPosition, TermBoundary};
use crate::membership::{Identity, Membership, ReplicaId};

const FORMAT_VERSION: u8 = 1;
/// The version of a [`HardState`] that is followed by a list of term gaps. It is only read.
const TERM_GAPS_FORMAT_VERSION: u8 = 2;

/// The tables whose content is the same on every replica.
pub(crate) const REPLICATED_TABLES: [Table; 4] =
    [Table::Metadata, Table::Data, Table::Requests, Table::History];

/// The payload of `LogRecord::State`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub identity: Identity,
    pub term: u64,
    pub vote: ReplicaId,
    /// The position after which the log's entries begin.
    pub base: EntryPosition,
    /// A committed membership that is at least as new as `base`.
    pub membership: Membership,
}

impl HardState {
    pub fn decode_payload(input: Option<Bytes>) -> Result<Option<Self>, StorageError> {
        let Some([TERM_GAPS_FORMAT_VERSION, content @ ..]) = input.as_deref() else {
            return decode_record(input);
        };
        decode_content::<(Self, Vec<TermBoundary>)>(content).map(|(state, _)| Some(state))
    }
}

/// Describes the replicated tables. It is written in the same batch as they are.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AppliedState {
    pub position: EntryPosition,
    /// A committed membership that is at least as new as `position`.
    pub membership: Membership,
}

/// The value of [`get_store_state_key`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum StoreState {
    Applied(AppliedState),
    /// The replicated tables hold part of a snapshot.
    Installing,
}

pub(crate) fn get_key_prefix(shard: ShardId) -> [u8; 4] {
    shard.0.to_be_bytes()
}

/// Returns the first key after those of `shard`.
pub(crate) fn get_key_limit(shard: ShardId) -> [u8; 4] {
    shard.0.checked_add(1).expect("the highest shard id is reserved").to_be_bytes()
}

pub(crate) fn get_store_state_key(shard: ShardId) -> Vec<u8> {
    [&get_key_prefix(shard)[..], &[0]].concat()
}

/// Returns the key of the membership that removed this node. It keeps a founder from founding the shard again,
/// and directs a replica with an old disk to the later voters.
pub(crate) fn get_tombstone_key(shard: ShardId) -> Vec<u8> {
    [&get_key_prefix(shard)[..], &[1]].concat()
}

pub(crate) fn put_store_state(batch: &mut WriteBatch, shard: ShardId, state: &StoreState) {
    batch.put_key(Table::Replica, &get_store_state_key(shard), &encode_record(state));
}

pub(crate) fn delete_replicated_tables(batch: &mut WriteBatch, shard: ShardId) {
    for table in REPLICATED_TABLES {
        batch.delete_range(table, &get_key_prefix(shard), &get_key_limit(shard));
    }
}

pub(crate) fn encode_record<T: Serialize>(record: &T) -> Bytes {
    codec::encode(&(FORMAT_VERSION, record))
}

fn decode_content<T: DeserializeOwned>(content: &[u8]) -> Result<T, StorageError> {
    let name = std::any::type_name::<T>();
    codec::decode(content).map_err(|error| StorageError::UnsupportedFormat(format!("{name}: {error}")))
}

pub(crate) fn decode_record<T: DeserializeOwned>(input: Option<Bytes>) -> Result<Option<T>, StorageError> {
    let name = std::any::type_name::<T>();
    match input.as_deref() {
        None => Ok(None),
        Some([FORMAT_VERSION, content @ ..]) => decode_content(content).map(Some),
        Some([version, ..]) => Err(StorageError::UnsupportedFormat(format!(
            "{name} has version {version}, expected {FORMAT_VERSION}"
        ))),
        Some([]) => Err(StorageError::Corruption(format!("{name} is empty"))),
    }
}

/// Converts the error of a read in `ReadMode::Blocking`.
pub(crate) fn convert_read_error(error: ReadError) -> StorageError {
    error.into_storage_error()
}
