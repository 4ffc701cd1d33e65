//! Reads of committed entries that are not yet applied.

use bytes::Bytes;
use kuroshio_proto::*;
use kuroshio_storage::StateStore;

use super::host::{Host, SHARD};
use super::scenarios::{DATABASE, start_host};
use crate::PipelineConfig;
use kuroshio_state::{CommittedView, ReadProgress, SnapshotRead, UnappliedIndex};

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

fn fetch_page(host: &Host, entries: &[(u64, Bytes)], request: &ChangesRequest) -> Option<OperationResult> {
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
            assert_eq!(fetch_page(&host, &entries, &ChangesRequest { history_id, ..request.clone() }), None);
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
    for (after, mut allowed_read_count, is_answer_expected) in [(4, 1, true), (4, 0, false), (3, 100, false)]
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
    assert!(matches!(page, Some(Ok(Response::Changes(ChangesResponse { next_after: 6, .. })))), "{page:?}");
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
