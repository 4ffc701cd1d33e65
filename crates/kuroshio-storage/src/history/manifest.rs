//! The records in which the history describes itself, under the reserved shard id in the base store's [`Table::Replica`].

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use kuroshio_proto::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::extent::RESERVED_PREFIX;
use super::operations::read_value;
use super::segment::{FORMAT_VERSION, SegmentSize, check_format_version};
use crate::{Direction, ReadError, ReadMode, StorageError, StoreSnapshot, Table, WriteBatch};

/// A kind of record. The discriminant is part of its keys.
#[derive(Clone, Copy)]
pub(super) enum ManifestRecord {
    /// [`IndexHeader`], with the id 0.
    Header,
    /// By shard: the number of its last operation. It is written in the batch of that operation.
    WrittenNumber,
    /// By shard: the number of its last operation that the index reflects.
    IndexedNumber,
    /// By segment: [`SegmentUsage`].
    Segment,
    /// By segment: [`SegmentUsage::deleted_bytes`], unless that is 0.
    DeletedBytes,
}

impl ManifestRecord {
    pub fn build_key(self, id: u64) -> [u8; 13] {
        let mut key = [self as u8; 13];
        key[..4].copy_from_slice(&RESERVED_PREFIX);
        key[5..].copy_from_slice(&id.to_be_bytes());
        key
    }

    pub fn put_record(self, id: u64, value: &impl Serialize, batch: &mut WriteBatch) {
        batch.put_key(Table::Replica, &self.build_key(id), &codec::encode(&(FORMAT_VERSION, value)));
    }

    /// Returns all records of this kind by id.
    pub fn load_records<T: DeserializeOwned + Default>(
        self,
        base: &dyn StoreSnapshot,
    ) -> Result<BTreeMap<u64, T>, StorageError> {
        let (start, end, mut values) = (self.build_key(0), self.build_key(u64::MAX), Vec::new());
        base.scan_range(
            Table::Replica,
            &start,
            &end,
            Direction::Forward,
            ReadMode::Bulk,
            &mut |key, value| {
                values.extend(
                    key.last_chunk().map(|id| (u64::from_be_bytes(*id), Bytes::copy_from_slice(value))),
                );
                ControlFlow::Continue(())
            },
        )
        .map_err(ReadError::into_storage_error)?;
        values.into_iter().map(|(id, value)| Ok((id, decode_record(Some(value))?))).collect()
    }
}

/// Decodes a record. An absent one has the default value.
pub(super) fn decode_record<T: DeserializeOwned + Default>(value: Option<Bytes>) -> Result<T, StorageError> {
    let Some(mut input) = value.as_deref() else { return Ok(T::default()) };
    check_format_version("the history index", &mut input)?;
    read_value(&mut input)
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct IndexHeader {
    /// The number of write batches that have changed the index.
    pub revision: u64,
    /// The index reflects every sealed segment up to this one.
    pub indexed_segment: u64,
    /// Whether the base store holds no history record of its own any more.
    pub is_migrated: bool,
}

/// How much of a segment the index refers to.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SegmentUsage {
    pub size: SegmentSize,
    /// The shards that have live records, each with their stored size.
    pub shard_bytes: Vec<(u32, u64)>,
    /// The size of the dead records that were not trimmed: those of deleted databases and replicas.
    #[serde(skip)]
    pub deleted_bytes: u64,
    /// The time at which reclamation first found a dead record.
    #[serde(skip)]
    pub garbage_time_ms: Option<u64>,
    /// The size of the dead records whose deallocation this process has begun.
    #[serde(skip)]
    pub deallocated_bytes: u64,
}

impl SegmentUsage {
    pub fn get_live_bytes(&self) -> u64 {
        self.shard_bytes.iter().map(|(_, size_bytes)| size_bytes).sum()
    }

    pub fn get_garbage_bytes(&self) -> u64 {
        self.size.record_bytes.strict_sub(self.get_live_bytes())
    }

    pub fn get_shard_bytes(&self, shard: u32) -> u64 {
        self.shard_bytes.iter().find(|entry| entry.0 == shard).map_or(0, |entry| entry.1)
    }

    pub fn change_shard_bytes(&mut self, shard: u32, change_bytes: i64) {
        let size_bytes = self.get_shard_bytes(shard).strict_add_signed(change_bytes);
        self.shard_bytes.retain(|entry| entry.0 != shard);
        self.shard_bytes.extend((size_bytes > 0).then_some((shard, size_bytes)));
    }
}
