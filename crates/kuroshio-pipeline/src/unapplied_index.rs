//! Indexes a follower's committed, unapplied entries, so that it serves reads and feed pages one message behind its leader.
//!
//! A follower applies entries in runs, hundreds of milliseconds late. [`UnappliedIndex`] decodes each entry once, under
//! the applier's epoch and predecessor test. A poll then costs only the events that it returns. The rows of a database
//! enter a [`RowLayer`] only once it is read, and their values remain slices of the entries.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;

use bumpalo::Bump;
use bytes::Bytes;
use foldhash::HashMap;
use kuroshio_admission::{ByteBudget, Reservation};
use kuroshio_proto::{ChangesRequest, DatabaseId, Route};
use kuroshio_storage::{LayeredSnapshot, RowLayer, StorageError, StoreSnapshot, Table};

use crate::applier::visit_writes;
use crate::feed::get_first_required_sequence;
use crate::format::descriptor::Descriptor;
use crate::format::entry::{BatchKind, DatabasePosition, decode_entry, iter_writes};
use crate::format::layout::{KeySpace, Section};
use crate::state_reader::{CommittedView, FeedBounds};

/// The feed records of a database's consecutive unapplied batches, which lead from `start` to `end`.
pub(crate) struct UnappliedFeed {
    start: DatabasePosition,
    end: DatabasePosition,
    pub bounds: FeedBounds,
    /// Each with the sequence number of its last event, in ascending order.
    pub records: Vec<(u64, Bytes)>,
}

impl UnappliedFeed {
    /// Returns whether one of the batches follows `position`. Otherwise the store already includes them all.
    pub fn has_successor(&self, position: DatabasePosition) -> bool {
        (self.start.generation..=self.end.generation).contains(&position.generation)
            && (self.start.batch_count..self.end.batch_count).contains(&position.batch_count)
            && (self.start.sequence..=self.end.sequence).contains(&position.sequence)
    }
}

/// The rows that a database's consecutive unapplied batches write.
#[derive(Default)]
struct UnappliedRows {
    /// The record after the last batch.
    descriptor: Bytes,
    layer: RowLayer,
    /// Covers `layer`.
    reservation: Option<Reservation>,
    /// The writes of each batch after those of `layer`.
    remaining_writes: VecDeque<Bytes>,
}

impl UnappliedRows {
    /// Adds the rows of one batch to the layer, and returns their number, or `None` if `budget` has no space for them.
    fn layer_writes(
        &mut self,
        key_space: KeySpace,
        writes: &Bytes,
        budget: &Arc<ByteBudget>,
    ) -> Result<Option<usize>, StorageError> {
        // Every bundle of a batch may write the same key.
        let (arena, mut rows) = (Bump::new(), HashMap::default());
        visit_writes(writes, true, &arena, |(section, suffix, value)| {
            if section.get_table() == Table::Data {
                rows.insert(key_space.build_key(section, suffix), value);
            }
        })?;
        let measure_row = |key: &[u8]| RowLayer::ROW_OVERHEAD_BYTES + key.len();
        // All layers are one holder, so they leave memory to the results of every node.
        let reservation = self.reservation.get_or_insert_with(|| budget.create_reservation(Some(u64::MAX)));
        if reservation.add_bulk_bytes(rows.keys().map(|key| measure_row(key)).sum()).is_err() {
            return Ok(None);
        }
        for (key, value) in &rows {
            if self.layer.insert_row(key, value.map(|value| writes.slice_ref(value))).is_some() {
                reservation.release_bytes(measure_row(key));
            }
        }
        Ok(Some(rows.len()))
    }
}

struct UnappliedDatabase {
    feed: UnappliedFeed,
    /// `None` if a batch does more than its writes, or if the rows exceed the memory budget.
    rows: Option<UnappliedRows>,
}

/// The batches of consecutive committed entries, by database.
#[derive(Default)]
pub struct UnappliedIndex {
    databases: HashMap<DatabaseId, UnappliedDatabase>,
}

impl UnappliedIndex {
    /// Adds the next committed `entry`, and calls `visit_database` for each of its valid batches.
    pub fn add_entry(
        &mut self,
        raft_term: u64,
        entry: &Bytes,
        mut visit_database: impl FnMut(DatabaseId),
    ) -> Result<(), StorageError> {
        let (evaluation_term, batches) = decode_entry(entry)?;
        for batch in batches.take_while(|_| evaluation_term == raft_term) {
            let batch = batch?;
            let descriptor = Descriptor::decode_record(batch.descriptor)?;
            let (start, bounds) = (batch.predecessor, FeedBounds::new(&descriptor));
            let UnappliedDatabase { feed, rows } =
                self.databases.entry(batch.database).or_insert_with(|| {
                    let feed = UnappliedFeed { start, end: start, bounds, records: Vec::new() };
                    UnappliedDatabase { feed, rows: Some(UnappliedRows::default()) }
                });
            let is_ordinary = batch.kind == BatchKind::Ordinary && batch.predecessor == feed.end;
            feed.bounds.append_bounds(bounds);
            feed.bounds.is_servable &= is_ordinary && !descriptor.header.has_unconfirmed_route;
            feed.end = DatabasePosition::from(&descriptor);
            for write in iter_writes(batch.writes) {
                if let (Section::Feed, _, Some(record)) = write? {
                    feed.records.push((feed.end.sequence, entry.slice_ref(record)));
                }
            }
            rows.take_if(|_| !is_ordinary);
            if let Some(rows) = rows {
                rows.descriptor = entry.slice_ref(batch.descriptor);
                rows.remaining_writes.push_back(entry.slice_ref(batch.writes));
            }
            visit_database(batch.database);
        }
        Ok(())
    }

    /// Returns the state of a database after the last added entry, or `None` if that needs an apply. `base` must include
    /// every entry before the added ones, and none after them.
    ///
    /// It subtracts the newly layered rows from `allowed_row_count`, and is pending if more remain at 0.
    pub fn build_view(
        &mut self,
        Route { shard, database }: Route,
        base: &Arc<dyn StoreSnapshot>,
        budget: &Arc<ByteBudget>,
        allowed_row_count: &mut usize,
    ) -> Result<Poll<Option<CommittedView>>, StorageError> {
        let Some(unapplied) = self.databases.get_mut(&database) else {
            return Ok(Poll::Ready(Some(CommittedView::from_snapshot(shard, database, base.clone()))));
        };
        let key_space = KeySpace { shard, database };
        while let Some(rows) = &mut unapplied.rows {
            if let Some(writes) = rows.remaining_writes.pop_front_if(|_| *allowed_row_count > 0) {
                match rows.layer_writes(key_space, &writes, budget)? {
                    Some(row_count) => *allowed_row_count = allowed_row_count.saturating_sub(row_count),
                    None => unapplied.rows = None,
                }
            } else if rows.remaining_writes.is_empty() {
                let snapshot =
                    Arc::new(LayeredSnapshot { layer: rows.layer.clone(), base: Some(base.clone()) });
                let descriptor = Descriptor::decode_record(&rows.descriptor)?;
                return Ok(Poll::Ready(Some(CommittedView::from_descriptor(
                    key_space, snapshot, descriptor,
                ))));
            } else {
                return Ok(Poll::Pending);
            }
        }
        Ok(Poll::Ready(None))
    }

    /// Returns the batches of `database`, without the records that precede the position of `request`.
    pub(crate) fn select_feed(
        &self,
        database: DatabaseId,
        request: &ChangesRequest,
    ) -> Option<UnappliedFeed> {
        let feed = &self.databases.get(&database)?.feed;
        let first_sequence = get_first_required_sequence(request.get_position()?);
        let first_index = feed.records.partition_point(|&(last_sequence, _)| last_sequence < first_sequence);
        Some(UnappliedFeed { records: feed.records[first_index..].to_vec(), ..*feed })
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::*;
    use kuroshio_storage::StateStore;

    use super::*;
    use crate::tests::host::{Host, SHARD};
    use crate::tests::scenarios::{DATABASE, start_host};
    use crate::{PipelineConfig, ReadProgress, SnapshotRead};

    fn build_request(after: u64, limit: u32) -> ChangesRequest {
        ChangesRequest { after: Some(after), limit, wait_ms: 0, prefix: None, ..ChangesRequest::default() }
    }

    /// Commits the proposed entries, and applies none.
    fn commit_entries(host: &mut Host) {
        host.run_evaluation();
        while host.commit_entry().is_some() {}
    }

    /// Returns a host with 8 events of `DATABASE` in 4 committed entries, between those of another database.
    fn start_unapplied_host() -> Host {
        let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
        for index in 0..4_i32 {
            for database in [DATABASE, DatabaseId(DATABASE.0 + 1), DATABASE] {
                let value = Value::Bytes(vec![index as u8, database.0 as u8].into());
                host.send_mutations(database, vec![Mutation::Set { key: key![index], value, expiry: None }]);
            }
            commit_entries(&mut host);
        }
        assert_eq!(host.committed.len(), 4);
        host
    }

    fn fetch_page(
        host: &Host,
        entries: &[(u64, Bytes)],
        request: &ChangesRequest,
    ) -> Option<OperationResult> {
        let limit = host.budget.build_result_limit(NodeId(1), None);
        let snapshot = host.replica.store.take_snapshot();
        let mut index = UnappliedIndex::default();
        for (raft_term, entry) in entries {
            index.add_entry(*raft_term, entry, drop).unwrap();
        }
        let mut read = SnapshotRead::from_operation(Operation::Changes(request.clone()), None).unwrap();
        read.capture_unapplied_events(&index, DATABASE);
        match read.read_slice(&CommittedView::from_snapshot(SHARD, DATABASE, snapshot), &limit).unwrap() {
            ReadProgress::Answered(ShardReply::Done(reply)) => Some(codec::decode(&reply).unwrap()),
            ReadProgress::NeedsLeader => None,
            progress => panic!("progress is {progress:?}, expected a result or a redirection"),
        }
    }

    #[test]
    fn page_equals_the_leaders_however_many_entries_the_snapshot_includes() {
        for applied_count in 0..=4 {
            let mut host = start_unapplied_host();
            let entries = host.committed.clone();
            host.write_entries(applied_count);
            for (after, limit) in (0..8).flat_map(|after| [(after, 1), (after, 3), (after, 100)]) {
                let request = build_request(after, limit);
                let token = host.send_request(DATABASE, Operation::Changes(request.clone()));
                host.run_evaluation();
                for first_index in 0..=applied_count {
                    let page = fetch_page(&host, &entries[first_index..], &request);
                    assert_eq!(page.as_ref(), Some(&host.replies[&token]), "{request:?}");
                }
            }
        }
    }

    #[test]
    fn only_positions_of_this_history_get_a_page() {
        for applied_count in 0..=4 {
            let mut host = start_unapplied_host();
            let entries = host.committed.clone();
            host.write_entries(applied_count);
            let mut request = build_request(0, 1);
            for sequence in 1..=8 {
                let Some(Ok(Response::Changes(page))) = fetch_page(&host, &entries, &request) else {
                    panic!("{request:?} has no page")
                };
                assert_eq!(page.position.sequence, sequence);
                request = request.with_position(page.position);
                let history_id = HistoryId { epoch_id: 999, ..request.history_id };
                assert_eq!(
                    fetch_page(&host, &entries, &ChangesRequest { history_id, ..request.clone() }),
                    None
                );
            }
        }
    }

    #[test]
    fn event_loop_reads_a_page_of_unapplied_events_within_its_allowance() {
        let mut host = start_unapplied_host();
        let mut index = UnappliedIndex::default();
        for (raft_term, entry) in &host.committed {
            index.add_entry(*raft_term, entry, drop).unwrap();
        }
        host.write_entries(2);
        let view = CommittedView::from_snapshot(SHARD, DATABASE, host.replica.store.take_snapshot());
        let limit = host.budget.build_result_limit(NodeId(1), None);
        for (after, mut allowed_read_count, is_answer_expected) in
            [(4, 1, true), (4, 0, false), (3, 100, false)]
        {
            let [mut job_read, mut inline_read] = [(); 2].map(|()| {
                let operation = Operation::Changes(build_request(after, 100));
                let mut read = SnapshotRead::from_operation(operation, None).unwrap();
                read.capture_unapplied_events(&index, DATABASE);
                read
            });
            let answer = job_read.read_slice(&view, &limit).unwrap();
            assert!(matches!(answer, ReadProgress::Answered(_)), "{answer:?}");
            let progress = inline_read.read_cached_slice(&view, &limit, &mut allowed_read_count).unwrap();
            if is_answer_expected {
                assert_eq!((progress, allowed_read_count), (answer, 0));
            } else {
                assert_eq!(progress, ReadProgress::Suspended, "after is {after}");
            }
        }
    }

    #[test]
    fn poll_takes_only_the_later_records_of_its_database() {
        let mut index = UnappliedIndex::default();
        for (raft_term, entry) in &start_unapplied_host().committed {
            let mut batch_count = 0;
            index.add_entry(*raft_term, entry, |_| batch_count += 1).unwrap();
            assert_eq!(batch_count, 2);
        }
        for (after, expected_count) in [(0, 4), (5, 2), (6, 1), (8, 0)] {
            let feed = index.select_feed(DATABASE, &build_request(after, 100)).unwrap();
            assert_eq!(feed.records.len(), expected_count, "after is {after}");
        }
    }

    #[test]
    fn batch_without_its_predecessor_has_no_events() {
        let host = start_unapplied_host();
        for missing_index in [0, 1] {
            let mut entries = host.committed.clone();
            entries.remove(missing_index);
            assert_eq!(fetch_page(&host, &entries, &build_request(4, 100)), None);
        }
    }

    #[test]
    fn snapshot_may_be_ahead_of_the_index() {
        let mut host = start_unapplied_host();
        let entries = host.committed.clone();
        host.write_entries(3);
        let page = fetch_page(&host, &entries[..1], &build_request(0, 100));
        assert!(
            matches!(page, Some(Ok(Response::Changes(ChangesResponse { next_after: 6, .. })))),
            "{page:?}"
        );
    }

    #[test]
    fn entry_of_another_term_has_no_events() {
        let host = start_unapplied_host();
        let mut entries = host.committed.clone();
        entries[2..].iter_mut().for_each(|(raft_term, _)| *raft_term += 1);
        let Some(Ok(Response::Changes(page))) = fetch_page(&host, &entries, &build_request(0, 100)) else {
            panic!("expected a page")
        };
        assert_eq!(page.next_after, 4);
        assert_eq!(fetch_page(&host, &entries, &build_request(4, 100)), None);
    }

    #[test]
    fn leader_answers_at_the_end_of_the_feed_and_after_a_deletion() {
        let mut host = start_unapplied_host();
        assert_eq!(fetch_page(&host, &host.committed, &build_request(8, 100)), None);
        assert_eq!(
            fetch_page(&host, &host.committed, &ChangesRequest { after: None, ..build_request(0, 1) }),
            None
        );
        host.send_request(DATABASE, Operation::Delete { revision: 2 });
        commit_entries(&mut host);
        assert_eq!(fetch_page(&host, &host.committed, &build_request(0, 100)), None);
        host.run_until_idle();
        assert_eq!(fetch_page(&host, &[], &build_request(0, 100)), None);
    }

    #[test]
    fn leader_answers_for_a_trimmed_position() {
        let settings = DatabaseSettings { feed_retention_ms: 1000, ..DatabaseSettings::default() };
        let mut host = start_host(PipelineConfig::default(), settings);
        for delay_ms in [0, 5000] {
            host.advance_time(delay_ms);
            host.run_until_idle();
            host.send_mutations(DATABASE, vec![Mutation::Delete { key: key![1] }]);
            host.run_until_idle();
        }
        assert_eq!(fetch_page(&host, &[], &build_request(0, 100)), None);
        assert!(matches!(fetch_page(&host, &[], &build_request(1, 100)), Some(Ok(Response::Changes(_)))));
    }
}
