//! Serves feed pages on a follower, so that the subscribers of a busy database do not load its leader.
//!
//! A committed event never changes, so any replica that has one may return it. A follower applies entries late, and
//! therefore also takes events from its committed, unapplied entries, under the applier's epoch and predecessor test.
//! Every answer that is not a page with events is left to the leader.

use bytes::Bytes;
use kuroshio_proto::{ChangesRequest, DatabaseId, ShardId, ShardReply};
use kuroshio_storage::{ReadMode, StorageError, StoreSnapshot};

use crate::feed::{FeedRead, Selection};
use crate::format::descriptor::Descriptor;
use crate::format::entry::{BatchKind, DatabasePosition, decode_entry, iter_writes};
use crate::format::layout::{KeySpace, Section, StoreView};
use crate::job::convert_blocking_error;
use crate::result_meter::ResultLimit;

fn has_feed_after(descriptor: &Descriptor, after: u64, min_revision: u64) -> bool {
    let Descriptor { header, contents, .. } = descriptor;
    header.is_active_since(min_revision)
        && header.settings.load_id.is_none()
        && after >= contents.feed_trimmed_sequence
}

/// Returns a page with at least one event, or `None` if only the leader can answer `request`. `entries` are
/// consecutive committed entries with their Raft terms; `snapshot` includes every earlier entry, and possibly the first
/// of these. May block on the disk.
pub fn serve_follower_changes(
    shard: ShardId,
    snapshot: &dyn StoreSnapshot,
    entries: &[(u64, Bytes)],
    database: DatabaseId,
    request: &ChangesRequest,
    limit: ResultLimit,
) -> Result<Option<ShardReply>, StorageError> {
    let view = StoreView { snapshot, key_space: KeySpace { shard, database }, mode: ReadMode::Blocking };
    let mut descriptor = Descriptor::load_record(view).map_err(convert_blocking_error)?;
    let Some(after) = request.after.filter(|&after| has_feed_after(&descriptor, after, request.min_revision))
    else {
        return Ok(None);
    };
    let (applied_sequence, mut unapplied_records) = (descriptor.header.sequence, Vec::new());
    for (raft_term, entry) in entries {
        let (evaluation_term, batches) = decode_entry(entry)?;
        for batch in batches.take_while(|_| evaluation_term == *raft_term) {
            let batch = batch?;
            // A batch with another predecessor is already in the snapshot.
            if batch.database != database || batch.predecessor != DatabasePosition::from(&descriptor) {
                continue;
            }
            descriptor = Descriptor::decode_record(batch.descriptor)?;
            if batch.kind != BatchKind::Ordinary || !has_feed_after(&descriptor, after, request.min_revision)
            {
                return Ok(None);
            }
            for write in iter_writes(batch.writes).take_while(|_| descriptor.header.sequence > after) {
                if let (Section::Feed, _, Some(record)) = write? {
                    unapplied_records.push(entry.slice_ref(record));
                }
            }
        }
    }
    let last_sequence = descriptor.header.sequence.min(after.saturating_add(request.limit.into()));
    if last_sequence <= after {
        return Ok(None);
    }
    let selection = Selection::new(request.prefix.as_ref());
    let read = FeedRead { after, last_sequence, selection, applied_sequence, unapplied_records, limit };
    Ok(Some(ShardReply::Done(read.read_page(view).map_err(convert_blocking_error)?)))
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::*;
    use kuroshio_storage::StateStore;

    use super::*;
    use crate::PipelineConfig;
    use crate::tests::host::{Host, SHARD};
    use crate::tests::scenarios::{DATABASE, start_host};

    fn build_request(after: u64, limit: u32) -> ChangesRequest {
        ChangesRequest { after: Some(after), limit, wait_ms: 0, prefix: None, min_revision: 0 }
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
        let limit = host.budget.build_result_limit(NodeId(1), false);
        let snapshot = host.replica.store.take_snapshot();
        match serve_follower_changes(SHARD, &*snapshot, entries, DATABASE, request, limit).unwrap()? {
            ShardReply::Done(reply) => Some(codec::decode(&reply).unwrap()),
            reply => panic!("reply is {reply:?}, expected a result"),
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
