//! Writes records to a partition, as a chain of bundles that each compare and advance its control row.
//!
//! So a duplicate, the bundle of a deposed driver, and one that follows lost commits have no effect, and any driver resumes at
//! the cursor.

use kuroshio_proto::{
    BufferPage, CheckpointId, DatabaseStatus, Key, KeyRange, Operation, Outcome, PartitionEntry,
    RequestError, RequestId, Response, Route,
};

use crate::driver::{Checkpoint, build_conflict};
use crate::layout::{ControlRow, build_format_error, build_partition_bundle};
use crate::source::{RecordSource, get_next_cursor, measure_record};

impl Checkpoint<'_> {
    /// Brings the partition of `entry` from the base to the frozen checkpoint. Returns false if it was there already.
    pub(crate) async fn flush_partition(&self, entry: &PartitionEntry) -> Result<bool, RequestError> {
        let route = self.driver.directory.locate_partition(entry);
        let row = self.require_readable_row(entry, self.read_partition(route, &[]).await?.control_row)?;
        // A flush that began under an earlier map keeps its wider range until the next checkpoint.
        let remainder = match &row.cursor {
            None if row.checkpoint_id == self.frozen_id => return Ok(false),
            None => (entry.range.start.clone(), entry.range.clone()),
            Some(cursor) => (cursor.clone(), row.range.clone()),
        };
        self.write_records(entry, Some(row), self.frozen_id, remainder, RecordSource::Buffer).await?;
        Ok(true)
    }

    /// Copies the base from `source` into the new partition of `entry`. Returns false if it had the copy already.
    pub(crate) async fn fill_partition(
        &self,
        entry: &PartitionEntry,
        source: RecordSource,
    ) -> Result<bool, RequestError> {
        let (route, base_id) = (self.driver.directory.locate_partition(entry), self.status.base_id);
        let row = self.read_partition(route, &[]).await?.control_row;
        let cursor = match &row {
            None => entry.range.start.clone(),
            Some(ControlRow { checkpoint_id, cursor: Some(cursor), range })
                if (*checkpoint_id, range) == (base_id, &entry.range) =>
            {
                cursor.clone()
            }
            Some(_) => return self.require_readable_row(entry, row).map(|_| false),
        };
        self.write_records(entry, row, base_id, (cursor, entry.range.clone()), source).await?;
        Ok(true)
    }

    /// Returns `row` if a current reader would accept it for `entry`. Otherwise this checkpoint has ended, or a shard has
    /// lost commits.
    pub(crate) fn require_readable_row(
        &self,
        entry: &PartitionEntry,
        row: Option<ControlRow>,
    ) -> Result<ControlRow, RequestError> {
        let (base_id, frozen_id) = (self.status.base_id, self.frozen_id);
        match row {
            Some(row)
                if row.is_readable_at(base_id, Some(frozen_id))
                    && row.range.start == entry.range.start
                    && row.covers_range(&entry.range) =>
            {
                Ok(row)
            }
            // Keys are tenants' data, so the message omits the ranges.
            _ => Err(build_conflict(format!(
                "partition {:?} has {:?}, expected {base_id:?} or {frozen_id:?} over its whole range",
                entry.name,
                row.map(|row| row.checkpoint_id)
            ))),
        }
    }

    pub(crate) async fn describe_partition(&self, route: Route) -> Result<DatabaseStatus, RequestError> {
        match self.driver.call_operation(route, &Operation::Describe).await? {
            Response::Database(status) => Ok(status),
            _ => Err(build_format_error("expected the status of a database").into()),
        }
    }

    /// Writes the records of `source` from `cursor` to the end of `range`, and leaves the partition complete at
    /// `checkpoint_id`. Its control row must be `current`.
    async fn write_records(
        &self,
        entry: &PartitionEntry,
        mut current: Option<ControlRow>,
        checkpoint_id: CheckpointId,
        (cursor, range): (Key, KeyRange),
        source: RecordSource,
    ) -> Result<(), RequestError> {
        let route = self.driver.directory.locate_partition(entry);
        // Request ids carry the partition's own time, so no difference between clocks expires them.
        let mut time_ms = self.describe_partition(route).await?.min_next_time_ms;
        let read_page = async |cursor: Option<Key>| match cursor {
            Some(start) => self.read_page(source, KeyRange { start, end: range.end.clone() }).await.map(Some),
            None => Ok(None),
        };
        let mut next_page: Option<BufferPage> = read_page(Some(cursor)).await?;
        while let Some(page) = next_page {
            let next = ControlRow { checkpoint_id, cursor: get_next_cursor(&page)?, range: range.clone() };
            let size_bytes: u64 = page.records.iter().map(measure_record).sum();
            let bundle = build_partition_bundle(&entry.name, current.as_ref(), &next, page.records);
            let mut random_bytes = [0; 10];
            self.driver.client.get_cluster().fill_random(&mut random_bytes);
            let commit = Operation::new_commit(RequestId::from_time(time_ms, &random_bytes), bundle);
            let (response, page) =
                futures::join!(self.driver.call_operation(route, &commit), read_page(next.cursor.clone()));
            match response? {
                Response::Outcome(Outcome::Committed(commit)) => time_ms = commit.time_ms,
                Response::Outcome(Outcome::NotCommitted(rejection)) => {
                    let reason = rejection.reason;
                    return Err(build_conflict(format!(
                        "partition {route:?} has rejected a bundle: {reason:?}"
                    )));
                }
                _ => return Err(build_format_error("expected an outcome").into()),
            }
            let mut metrics = self.driver.metrics.lock();
            *match source {
                RecordSource::Buffer => &mut metrics.flushed_bytes,
                RecordSource::Base(_) | RecordSource::Empty => &mut metrics.copied_bytes,
            } += size_bytes;
            (current, next_page) = (Some(next), page?);
        }
        Ok(())
    }
}
