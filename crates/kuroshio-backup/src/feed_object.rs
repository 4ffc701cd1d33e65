//! A feed object holds the records of all databases, so the number of objects does not grow with theirs.
//!
//! It is a header with the size of each block, and then the blocks. Each of them has its own checksum, so a restore reads
//! only the blocks of its databases. In format versions 1 and 2 it is a nonempty list of events, from version 2 on its
//! `min_next_time_ms`, and a checksum.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use kuroshio_proto::codec;
use object_store::PutMode;
use serde::{Deserialize, Serialize};

use crate::chain::ChainId;
use crate::object::{CHECKSUM_BYTES, ObjectDirectory, ObjectName, encode_with_checksum, verify_checksum};
use crate::record::Record;

/// Exceeds the size of a header with all 257 blocks.
const MAX_HEADER_BYTES: u64 = 4096;

pub(crate) struct FeedObject {
    pub records: Vec<Record>,
    pub size_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Header {
    /// 0, which is not the length of a nonempty list.
    marker: u8,
    /// The number and the size of each block, in ascending order.
    blocks: Vec<(u16, u64)>,
}

/// Returns the header at the start of `bytes`, and its size.
fn decode_header(path: &str, bytes: &[u8]) -> Result<(Header, usize)> {
    let (header, rest) = codec::decode_prefix(bytes)?;
    let size_bytes = bytes.len() - rest.len() + CHECKSUM_BYTES;
    verify_checksum(path, bytes.get(..size_bytes).context("it is truncated")?)?;
    Ok((header, size_bytes))
}

fn decode_blocks(path: &str, blocks: &[(u16, u64)], mut bytes: &[u8]) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for &(_, size_bytes) in blocks {
        let block = bytes.split_off(..size_bytes as usize).context("it is truncated")?;
        records.extend(codec::decode::<Vec<Record>>(verify_checksum(path, block)?)?);
    }
    ensure!(bytes.is_empty(), "it has {} bytes after its last block, expected 0", bytes.len());
    Ok(records)
}

fn decode_object(path: &str, bytes: &[u8]) -> Result<Vec<Record>> {
    if bytes.first() == Some(&0) {
        let (header, header_bytes) = decode_header(path, bytes)?;
        return decode_blocks(path, &header.blocks, &bytes[header_bytes..]);
    }
    let (events, trailer) = codec::decode_prefix(verify_checksum(path, bytes)?)?;
    let min_next_time_ms = if trailer.is_empty() { 0 } else { codec::decode(trailer)? };
    Ok(vec![Record::Events { chain: ChainId::SOLE, events, min_next_time_ms }])
}

impl ObjectDirectory {
    /// Sorts `records` by block and writes them. Returns the size of the object, or `None` if another one has `index`.
    pub async fn create_feed_object(&self, index: u64, records: &mut [Record]) -> Result<Option<u64>> {
        let path = self.build_path(ObjectName::Feed(index));
        records.sort_by_cached_key(Record::get_block);
        let (mut header, mut parts) = (Header { marker: 0, blocks: Vec::new() }, Vec::new());
        for records in records.chunk_by(|first, second| first.get_block() == second.get_block()) {
            let block = encode_with_checksum(&path, &records);
            header.blocks.push((records[0].get_block(), block.len() as u64));
            parts.push(block);
        }
        parts.insert(0, encode_with_checksum(&path, &header));
        let content = { parts }.concat();
        let size_bytes = content.len() as u64;
        self.progress.inc(size_bytes);
        Ok(self.location.write_bytes(&path, content, PutMode::Create).await?.then_some(size_bytes))
    }

    /// Returns `None` if the object does not exist.
    pub async fn find_feed_object(&self, index: u64) -> Result<Option<FeedObject>> {
        let name = ObjectName::Feed(index);
        let path = self.build_path(name);
        let Some(bytes) = self.location.read_bytes(&path, None).await? else { return Ok(None) };
        let records = decode_object(&path, &bytes).with_context(|| self.describe_damage(name))?;
        Ok(Some(FeedObject { records, size_bytes: bytes.len() as u64 }))
    }

    /// Returns the records of the blocks `numbers`, or all.
    pub async fn read_feed_blocks(
        &self,
        index: u64,
        numbers: Option<RangeInclusive<u16>>,
    ) -> Result<FeedObject> {
        let name = ObjectName::Feed(index);
        let Some(numbers) = numbers else {
            return self.find_feed_object(index).await?.with_context(|| self.describe_absence(name));
        };
        let path = &self.build_path(name);
        let read_range = |range| async move {
            self.location.read_bytes(path, Some(range)).await?.with_context(|| self.describe_absence(name))
        };
        let (Header { mut blocks, .. }, header_bytes) =
            decode_header(path, &read_range(0..MAX_HEADER_BYTES).await?)
                .with_context(|| self.describe_damage(name))?;
        let preceding_blocks = blocks.iter().filter(|(number, _)| number < numbers.start());
        let offset = header_bytes as u64 + preceding_blocks.map(|(_, size_bytes)| size_bytes).sum::<u64>();
        blocks.retain(|(number, _)| numbers.contains(number));
        let size_bytes = blocks.iter().map(|(_, size_bytes)| size_bytes).sum();
        let bytes =
            if size_bytes > 0 { read_range(offset..offset + size_bytes).await? } else { Default::default() };
        let records = decode_blocks(path, &blocks, &bytes).with_context(|| self.describe_damage(name))?;
        Ok(FeedObject { records, size_bytes })
    }
}
