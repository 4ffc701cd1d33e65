//! The work and the memory of range operations do not grow with expired rows, deletions or unrequested rows.

use bytes::Bytes;
use kuroshio_proto::*;
use kuroshio_state::{CommittedView, ReadProgress, SnapshotRead};
use kuroshio_storage::{StateStore, Table};

use super::host::{Host, SHARD};
use super::scenarios::{DATABASE, start_host};
use crate::PipelineConfig;

const BACKLOG_ROW_COUNT: u64 = 50_000;
const MAX_TURN_ROW_COUNT: u64 = 8192;

fn start_default_host() -> Host {
    start_host(PipelineConfig::default(), DatabaseSettings::default())
}

fn build_push(prefix: Key, value_bytes: usize, expiry: Option<Expiry>) -> Mutation {
    Mutation::Push { prefix, value: Value::Bytes(Bytes::from(vec![7; value_bytes])), expiry }
}

fn build_pop(prefix: Key, count: u32) -> Mutation {
    Mutation::Pop { prefix, count, min_count: count, into: None }
}

fn build_head_read() -> ReadRequest {
    let range = KeyRange::from_prefix(&key!["queue"]);
    ReadRequest {
        ranges: vec![RangeRead { range, limit: 1, reverse: false, count_only: false }],
        ..Default::default()
    }
}

/// The work of a run. A row is counted when it is fetched, and whenever it is visited in memory.
#[derive(Debug, Default)]
struct Work {
    row_count: u64,
    max_turn_row_count: u64,
    max_turn_expired_key_count: u64,
    job_count: u64,
    max_in_flight_bytes: usize,
    max_cache_bytes: usize,
}

impl Host {
    fn push_rows(&mut self, row_count: u64, expiry: Option<Expiry>) {
        for _ in 0..row_count / 1000 {
            self.execute_mutations(vec![build_push(key!["queue"], 100, expiry); 1000]).unwrap();
        }
    }

    /// Runs until the pipeline is idle, and requires that no request was refused or rejected.
    fn measure_work(&mut self) -> Work {
        let mut work = Work::default();
        while !self.is_idle() {
            let before = self.pipeline.get_metrics();
            self.finish_jobs();
            while self.commit_entry().is_some() || self.confirm_barrier().is_some() {}
            self.advance_pipeline();
            let after = self.pipeline.get_metrics();
            let row_count = (after.scanned_row_count - before.scanned_row_count)
                + (after.fetched_key_count - before.fetched_key_count);
            work.row_count += row_count;
            work.max_turn_row_count = work.max_turn_row_count.max(row_count);
            work.max_turn_expired_key_count =
                work.max_turn_expired_key_count.max(after.expired_key_count - before.expired_key_count);
            work.job_count += after.job_count - before.job_count;
            work.max_in_flight_bytes = work.max_in_flight_bytes.max(self.budget.get_in_flight_bytes());
            work.max_cache_bytes = work.max_cache_bytes.max(self.budget.get_cache_bytes());
            // The store is as slow as it can be: it applies entries only when nothing else can happen.
            let committed = std::mem::take(&mut self.committed);
            let is_blocked = self.is_idle();
            self.committed = committed;
            if is_blocked {
                self.write_entries(self.committed.len());
                self.report_applied_entries();
            }
        }
        assert_eq!(self.pipeline.get_metrics().waiter_count, 0);
        for reply in std::mem::take(&mut self.replies).into_values() {
            match reply.unwrap() {
                Response::Read(read) => assert_eq!(read.ranges[0].entries[0].expires_at_ms, None),
                response => {
                    assert!(matches!(response, Response::Outcome(Outcome::Committed(_))), "{response:?}")
                }
            }
        }
        work
    }

    fn send_count_checks(&mut self, id: &str, prefixes: impl IntoIterator<Item = Key>) {
        let build_check =
            |prefix| Check::CountAtMost { range: KeyRange::from_prefix(&prefix), count: 10_000 };
        let bundle =
            Bundle { checks: prefixes.into_iter().map(build_check).collect(), mutations: Vec::new() };
        self.send_request(DATABASE, Operation::new_commit(id.parse().unwrap(), bundle));
    }
}

/// Returns a host with a queue of expired rows, whose removal is not due yet, before 1,000 live ones.
fn start_host_with_expired_rows(is_cached: bool) -> Host {
    let mut host = start_default_host();
    host.send_count_checks("cover", [key!["queue"]]);
    host.push_rows(BACKLOG_ROW_COUNT, Some(Expiry::AfterMs(60_000)));
    host.push_rows(1000, None);
    if !is_cached {
        host.change_epoch(0);
    }
    host.advance_time(60_000);
    host.execute_mutations(Vec::new()).unwrap();
    host
}

#[test]
fn range_operations_visit_cached_expired_rows_once_in_slices_and_load_no_others() {
    for (is_cached, max_row_count) in [(true, BACKLOG_ROW_COUNT + 4000), (false, 4000)] {
        let mut host = start_host_with_expired_rows(is_cached);
        for _ in 0..100 {
            host.send_mutations(DATABASE, vec![build_pop(key!["queue"], 1)]);
        }
        host.send_count_checks("count", [key!["queue"]]);
        host.send_mutations(
            DATABASE,
            vec![Mutation::DeleteRange { range: KeyRange::from_prefix(&key!["queue"]) }],
        );
        let work = host.measure_work();
        assert!(work.row_count <= max_row_count && work.max_turn_row_count <= MAX_TURN_ROW_COUNT, "{work:?}");

        host.advance_time(5000);
        for _ in 0..BACKLOG_ROW_COUNT.div_ceil(8000) {
            host.advance_pipeline();
            assert!(host.measure_work().max_turn_expired_key_count <= 250);
        }
        assert_eq!(host.replica.list_records(Table::Data), []);
    }
}

#[test]
fn strong_reads_share_one_pass_over_expired_rows() {
    let mut host = start_host_with_expired_rows(false);
    // The first read needs four slices. The later ones skip the run on the event loop.
    for expected_job_count in [4, 0, 0] {
        host.send_request(DATABASE, Operation::Read(build_head_read()));
        assert_eq!(host.measure_work().job_count, expected_job_count);
    }
}

#[test]
fn follower_passes_one_slice_per_read_and_leaves_the_answer_to_the_leader_meanwhile() {
    let host = start_host_with_expired_rows(false);
    let is_answered = [(); 5].map(|()| {
        let (snapshot, limit) =
            (host.replica.store.take_snapshot(), host.budget.build_result_limit(NodeId(0), None));
        let mut read = SnapshotRead::from(build_head_read());
        read.confirm_state(0);
        let result = read.read_slice(&CommittedView::from_snapshot(SHARD, DATABASE, snapshot), &limit);
        matches!(result.unwrap(), ReadProgress::Answered(_))
    });
    assert_eq!(is_answered, [false, false, false, true, true]);
}

#[test]
fn reads_and_fetches_pass_unapplied_deletions_in_slices() {
    let mut host = start_default_host();
    host.push_rows(BACKLOG_ROW_COUNT + 1000, None);
    let records = host.replica.list_records(Table::Data);
    for records in records[..BACKLOG_ROW_COUNT as usize].chunks(1000) {
        let deletions =
            records.iter().map(|(key, _)| Mutation::Delete { key: Key(key[13..].to_vec().into()) });
        host.send_mutations(DATABASE, deletions.collect());
    }
    host.run_evaluation();
    host.send_mutations(DATABASE, vec![build_pop(key!["queue"], 1)]);
    for _ in 0..20 {
        host.send_request(DATABASE, Operation::Read(build_head_read()));
    }
    let work = host.measure_work();
    assert!(
        work.row_count <= 4 * BACKLOG_ROW_COUNT && work.max_turn_row_count <= MAX_TURN_ROW_COUNT,
        "{work:?}"
    );
}

#[test]
fn apply_becomes_urgent_when_reads_repeatedly_pass_unapplied_pops() {
    let mut host = start_default_host();
    host.push_rows(2000, None);
    // The second round checks that an apply resets the count.
    for _ in 0..2 {
        host.send_mutations(DATABASE, vec![build_pop(key!["queue"], 5); 100]);
        host.run_evaluation();
        while host.commit_entry().is_some() {}
        let urgent_read_count = (1..100).find(|_| {
            let request = ReadRequest { consistency: Consistency::Eventual, ..build_head_read() };
            let token = host.send_request(DATABASE, Operation::Read(request));
            host.run_evaluation();
            assert!(matches!(host.replies[&token], Ok(Response::Read(_))));
            host.pipeline.is_apply_urgent()
        });
        assert_eq!(urgent_read_count, Some(8192_u32.div_ceil(500)));
        host.run_until_idle();
        assert!(!host.pipeline.is_apply_urgent());
    }
}

#[test]
fn read_behind_many_unapplied_pops_runs_in_a_job() {
    for (pop_count, expected_job_count) in [(10, 0), (100, 1)] {
        let mut host = start_default_host();
        host.push_rows(1000, None);
        host.send_mutations(DATABASE, vec![build_pop(key!["queue"], 5); pop_count]);
        host.run_evaluation();
        while host.commit_entry().is_some() {}
        let request = ReadRequest { consistency: Consistency::Eventual, ..build_head_read() };
        host.send_request(DATABASE, Operation::Read(request));
        host.advance_pipeline();
        assert_eq!(host.jobs.len(), expected_job_count);
    }
}

#[test]
fn work_of_a_bundle_is_linear_in_its_range_operations() {
    let move_rows =
        Mutation::Pop { prefix: key!["queue"], count: 5, min_count: 5, into: Some(key!["taken"]) };
    let delete_rows = Mutation::DeleteRange { range: KeyRange::from_prefix(&key!["queue"]) };
    for mutation in [build_pop(key!["queue"], 5), move_rows, delete_rows] {
        let mut host = start_default_host();
        host.push_rows(6000, None);
        host.change_epoch(0);
        host.execute_mutations(vec![build_pop(key!["queue"], 1)]).unwrap();
        host.send_mutations(DATABASE, vec![mutation; 1000]);
        let work = host.measure_work();
        assert!(work.row_count <= 10 * 6000, "{work:?}");
    }
}

#[test]
fn many_empty_ranges_do_not_evict_the_range_of_a_queue() {
    let mut host = start_default_host();
    host.push_rows(1000, None);
    host.execute_mutations(vec![build_pop(key!["queue"], 1)]).unwrap();
    let cache_bytes = host.budget.get_cache_bytes();
    for bundle_index in 0..200 {
        host.send_count_checks(
            &format!("check-{bundle_index}"),
            (0..100).map(|index| key!["other", bundle_index, index]),
        );
        assert!(host.measure_work().max_cache_bytes < cache_bytes + (1 << 20));
    }
    let fetched_key_count = host.pipeline.get_metrics().fetched_key_count;
    host.execute_mutations(vec![build_pop(key!["queue"], 1)]).unwrap();
    assert_eq!(host.pipeline.get_metrics().fetched_key_count, fetched_key_count);
}

#[test]
fn pops_of_many_queues_read_little_ahead_and_are_charged_for_it() {
    let mut host = start_default_host();
    for index in 0..400 {
        host.execute_mutations(vec![build_push(key![index], 4000, None); 32]).unwrap();
    }
    host.change_epoch(0);
    for index in 0..400 {
        host.send_mutations(DATABASE, vec![build_pop(key![index], 1)]);
    }
    let work = host.measure_work();
    assert!(work.max_cache_bytes < 3 << 20, "{work:?}");
    // Each value is in flight twice: as a fetched row, and in its outcome.
    assert!(work.max_in_flight_bytes > 2 * 400 * 4000, "{work:?}");
}

#[test]
fn evaluation_waits_for_the_apply_once_fetched_rows_fill_their_memory() {
    let mut host = start_default_host();
    for index in 0..60 {
        host.execute_mutations(vec![build_push(key![index], 60_000, None); 16]).unwrap();
    }
    host.change_epoch(0);
    // Each pop fetches a megabyte and is rejected, so its outcome is small.
    for index in 0..60 {
        host.send_mutations(DATABASE, vec![build_pop(key![index], 17)]);
    }
    host.run_evaluation();
    let metrics = host.pipeline.get_metrics();
    assert!(metrics.cache_bytes < 24 << 20 && host.pipeline.is_apply_urgent(), "{metrics:?}");
    host.run_until_idle();
    assert_eq!(
        (host.pipeline.get_metrics().rejected_bundle_count, host.budget.get_in_flight_bytes()),
        (60, 0)
    );
    assert!(!host.pipeline.is_apply_urgent());
}

#[test]
fn stored_feed_event_is_decoded_in_a_job_only_if_it_is_large() {
    let mut host = start_default_host();
    for (after, (change_count, expected_job_count)) in (0..).zip([(1, 0), (1000, 1), (1, 0)]) {
        host.execute_mutations(vec![build_push(key!["queue"], 200, None); change_count]).unwrap();
        let earlier_job_count = host.pipeline.get_metrics().job_count;
        let request = ChangesRequest {
            after: Some(after),
            limit: 1,
            wait_ms: 0,
            prefix: None,
            ..ChangesRequest::default()
        };
        let Ok(Response::Changes(page)) = host.execute_operation(Operation::Changes(request)) else {
            panic!("expected a page after {after}")
        };
        let job_count = host.pipeline.get_metrics().job_count - earlier_job_count;
        assert_eq!((page.events[0].changes.len(), job_count), (change_count, expected_job_count));
    }
}

#[test]
fn cache_of_a_deleted_database_is_freed_in_a_job_only_if_it_is_large() {
    let [small_job_count, large_job_count] = [1, 1000].map(|push_count| {
        let mut host = start_default_host();
        for _ in 0..30 {
            host.execute_mutations(vec![build_push(key!["queue"], 1, None); push_count]).unwrap();
        }
        let earlier_job_count = host.pipeline.get_metrics().job_count;
        host.execute_operation(Operation::Delete { revision: 2 }).unwrap();
        host.advance_pipeline();
        host.pipeline.get_metrics().job_count - earlier_job_count
    });
    assert_eq!(large_job_count, small_job_count + 1);
}
