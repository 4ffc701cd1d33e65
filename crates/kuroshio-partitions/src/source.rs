//! Reads the records that a checkpoint copies or measures, page by page.

use std::collections::VecDeque;

use bytes::Bytes;
use kuroshio_proto::limits::MAX_MUTATION_COUNT;
use kuroshio_proto::{
    BufferPage, CheckpointStep, Consistency, Key, KeyRange, Operation, RangeRead, RequestError, Response,
    Route,
};

use crate::driver::{Checkpoint, build_conflict};
use crate::layout::{PartitionPage, build_format_error, build_partition_read};

/// A bundle also has the control row, and a purge or the name.
const MAX_PAGE_RECORD_COUNT: u32 = MAX_MUTATION_COUNT as u32 - 2;

/// Records that cannot change while the checkpoint is current.
#[derive(Debug, Clone, Copy)]
pub(crate) enum RecordSource {
    /// The frozen buffer.
    Buffer,
    /// The base, in the partition at this route.
    Base(Route),
    /// The base where the map has no partition.
    Empty,
}

impl Checkpoint<'_> {
    /// Reads the control row of the partition at `route` from its leader, with `ranges`.
    pub(crate) async fn read_partition(
        &self,
        route: Route,
        ranges: &[RangeRead],
    ) -> Result<PartitionPage, RequestError> {
        let operation = Operation::Read(build_partition_read(&[], ranges, Consistency::Strong));
        Ok(PartitionPage::from_response(self.driver.call_operation(route, &operation).await?)?)
    }

    /// Returns the first records of `range` in `source`. A page of the base has the size limit of an ordinary read.
    pub(crate) async fn read_page(
        &self,
        source: RecordSource,
        range: KeyRange,
    ) -> Result<BufferPage, RequestError> {
        let max_bytes = self.driver.config.page_bytes;
        match source {
            RecordSource::Empty => Ok(BufferPage { records: Vec::new(), is_complete: true }),
            RecordSource::Buffer => {
                let (frozen_id, max_count) = (self.frozen_id, MAX_PAGE_RECORD_COUNT);
                let step = CheckpointStep::ReadBuffer { frozen_id, range, max_bytes, max_count };
                match self.driver.call_operation(self.owner, &Operation::Checkpoint(Box::new(step))).await? {
                    Response::Buffer(page) => Ok(page),
                    _ => Err(build_format_error("expected a page of the buffer").into()),
                }
            }
            RecordSource::Base(route) => {
                let read =
                    RangeRead { range, limit: MAX_PAGE_RECORD_COUNT, reverse: false, count_only: false };
                let PartitionPage { control_row, mut records } =
                    self.read_partition(route, std::slice::from_ref(&read)).await?;
                if !control_row.is_some_and(|row| {
                    row.is_complete_at(self.status.base_id) && row.covers_range(&read.range)
                }) {
                    return Err(build_conflict(format!("partition {route:?} has changed during its split")));
                }
                let page = records.ranges.pop().ok_or_else(|| build_format_error("it lacks a range"))?;
                let records = Vec::from_iter(page.records.into_iter().map(|(key, value)| (key, Some(value))));
                Ok(BufferPage { records, is_complete: page.remainder.is_none() })
            }
        }
    }
}

/// Returns the size that `record` takes in a partition, which is 0 for a removal.
pub(crate) fn measure_record((key, value): &(Key, Option<Bytes>)) -> u64 {
    value.as_ref().map_or(0, |value| (1 + key.len() + value.len()) as u64)
}

/// Returns the first key after `page`, or `None` if it is complete.
pub(crate) fn get_next_cursor(page: &BufferPage) -> Result<Option<Key>, RequestError> {
    match page.records.last() {
        _ if page.is_complete => Ok(None),
        Some((key, _)) => Ok(Some(key.get_successor())),
        None => Err(build_format_error("an incomplete page has no record").into()),
    }
}

/// Iterates over the keys of a range of a source, with the results of [`measure_record`].
pub(crate) struct SizeScan {
    source: RecordSource,
    sizes: VecDeque<(Key, u64)>,
    remainder: Option<KeyRange>,
}

impl SizeScan {
    pub fn new(source: RecordSource, range: &KeyRange) -> Self {
        Self { source, sizes: VecDeque::new(), remainder: Some(range.clone()) }
    }

    /// Returns the next key without consuming it.
    pub async fn peek_key(&mut self, checkpoint: &Checkpoint<'_>) -> Result<Option<Key>, RequestError> {
        if self.sizes.is_empty()
            && let Some(range) = self.remainder.take()
        {
            let page = checkpoint.read_page(self.source, range.clone()).await?;
            self.remainder = get_next_cursor(&page)?.map(|start| KeyRange { start, ..range });
            self.sizes.extend(page.records.iter().map(|record| (record.0.clone(), measure_record(record))));
        }
        Ok(self.sizes.front().map(|(key, _)| key.clone()))
    }

    /// Consumes the record that [`Self::peek_key`] has returned if it has `key`, and returns its size.
    pub fn take_size(&mut self, key: &Key) -> Option<u64> {
        self.sizes.pop_front_if(|(first_key, _)| first_key == key).map(|(_, size_bytes)| size_bytes)
    }
}
