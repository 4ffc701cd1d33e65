//! Small requests that need much memory or many rows stay within the node's budgets.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Wake;

use kuroshio_admission::NodeBudget;
use kuroshio_proto::*;

use super::host::{Host, build_route};
use super::scenarios::{DATABASE, OTHER_DATABASE, build_add, build_set, get_unknown_reason, start_host};
use crate::PipelineConfig;
use crate::job::Task;

const VALUE_BYTES: usize = 60_000;
const CHECK_COUNT: u32 = 80;

fn start_filled_host(key_count: u32) -> Host {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.fill_queue(key_count, VALUE_BYTES, None);
    host
}

/// Returns a commit whose rejection has 4.8 MB.
fn build_failing_commit(id: RequestId) -> Operation {
    let checks =
        (0..CHECK_COUNT).map(|index| Check::Versionstamp { key: key!["queue", index], expected: None });
    Operation::new_commit(id, Bundle { checks: checks.collect(), mutations: Vec::new() })
}

/// Writes 10,000 keys of 2 KB with TTLs.
fn write_long_keys(host: &mut Host, database: DatabaseId) {
    let suffix = "x".repeat(2000);
    for first_index in (0..10_000_u32).step_by(400) {
        let build_set = |index| Mutation::Set {
            key: key!["row", index, &*suffix],
            value: Value::Int(1),
            expiry: Some(Expiry::AfterMs(1 << 30)),
        };
        host.send_mutations(database, (first_index..first_index + 400).map(build_set).collect());
        host.run_until_idle();
    }
}

fn build_deletion() -> Mutation {
    Mutation::DeleteRange { range: KeyRange::from_prefix(&key!["row"]) }
}

fn build_read(ranges: Vec<RangeRead>) -> Operation {
    Operation::Read(ReadRequest { ranges, consistency: Consistency::Eventual, ..ReadRequest::default() })
}

fn build_count(reverse: bool) -> RangeRead {
    RangeRead { range: KeyRange::from_prefix(&key!["queue"]), limit: 10_000, reverse, count_only: true }
}

#[test]
fn recorded_outcomes_beyond_the_result_budget_wait_until_it_has_room() {
    let mut host = start_filled_host(CHECK_COUNT);
    let budget = host.budget.get_result_budget().clone();
    let ids: Vec<_> = (0..10).map(|_| host.generate_id()).collect();
    let outcomes: Vec<_> =
        ids.iter().map(|id| host.execute_operation(build_failing_commit(id.clone()))).collect();
    for build_operation in [build_failing_commit, Operation::Cancel, Operation::Lookup] {
        let tokens: Vec<_> =
            ids.iter().map(|id| host.send_request(DATABASE, build_operation(id.clone()))).collect();
        for _ in 0..3 * ids.len() {
            let previous_count = host.replies.len();
            host.advance_pipeline();
            let sent_bytes = (host.replies.len() - previous_count) * CHECK_COUNT as usize * VALUE_BYTES;
            assert!(sent_bytes <= budget.get_max_bytes(), "sent_bytes is {sent_bytes}");
            host.finish_jobs();
            host.confirm_barrier();
        }
        assert!(tokens.iter().map(|token| &host.replies[token]).eq(&outcomes));
        assert_eq!((budget.get_reserved_bytes(), host.budget.get_in_flight_bytes()), (0, 0));
    }
}

/// Runs `host` until it is idle. The replies between two rounds of jobs and barriers must fit in the result budget, beside one first execution.
fn run_with_bounded_replies(host: &mut Host) {
    let max_count =
        host.budget.get_result_budget().get_max_bytes() / (CHECK_COUNT as usize * VALUE_BYTES) + 1;
    loop {
        let previous_count = host.replies.len();
        (0..100).for_each(|_| host.advance_pipeline());
        let reply_count = host.replies.len() - previous_count;
        assert!(reply_count <= max_count, "reply_count is {reply_count}, expected at most {max_count}");
        if host.is_idle() {
            return;
        }
        host.finish_jobs();
        while host.commit_entry().is_some() || host.confirm_barrier().is_some() {}
        host.write_entries(host.committed.len());
        host.report_applied_entries();
    }
}

#[test]
fn copies_of_a_request_each_reserve_its_outcome() {
    let build_erasure = || Bundle::from_erased_range(KeyRange::from_prefix(&key!["player"])).mutations;
    for state in ["uncommitted", "unapplied", "unapplied during an erasure", "applied"] {
        for build_operation in [build_failing_commit, Operation::Cancel, Operation::Lookup] {
            let mut host = start_filled_host(CHECK_COUNT);
            if state == "unapplied during an erasure" {
                host.send_mutations(DATABASE, build_erasure());
            }
            let id = host.generate_id();
            let first_token = host.send_request(DATABASE, build_failing_commit(id.clone()));
            host.run_evaluation();
            while state != "uncommitted" && host.commit_entry().is_some() {}
            if state == "applied" {
                host.run_until_idle();
            }
            let tokens: Vec<_> =
                (0..30).map(|_| host.send_request(DATABASE, build_operation(id.clone()))).collect();
            host.advance_pipeline();
            host.confirm_barrier();
            run_with_bounded_replies(&mut host);
            let outcome = &host.replies[&first_token];
            assert!(
                outcome.is_ok() && tokens.iter().all(|token| host.replies[token] == *outcome),
                "state is {state}"
            );
            let budget = &host.budget;
            assert_eq!(
                (budget.get_result_budget().get_reserved_bytes(), budget.get_in_flight_bytes()),
                (0, 0)
            );
        }
    }
}

#[test]
fn retransmissions_share_a_reservation_and_a_waiting_copy_is_never_executed_again() {
    let mut host = start_filled_host(CHECK_COUNT);
    let mut reservation = host.budget.get_result_budget().create_reservation(None);
    reservation.force_bytes(reservation.get_budget().get_max_bytes());
    let id = RequestId::Permanent("order".into());
    let address = ReplyAddress { node: NodeId(1), token: 0 };
    for _ in 0..2 {
        host.pipeline.handle_request(host.now, address, DATABASE, build_failing_commit(id.clone()));
    }
    let token = host.send_request(DATABASE, build_failing_commit(id));
    host.run_evaluation();
    while host.commit_entry().is_some() {}
    let first_reply = host.pipeline.take_replies();
    host.run_until_idle();
    assert_eq!(first_reply, [(address, ShardReply::Done(codec::encode(&host.replies[&0])))]);
    assert!(!host.replies.contains_key(&token));

    host.execute_operation(Operation::Delete { revision: 2 }).ok();
    host.execute_operation(Operation::Configure { revision: 3, settings: DatabaseSettings::default() })
        .unwrap();
    drop(reservation);
    host.run_until_idle();
    assert_eq!(get_unknown_reason(&host.replies[&token]), Some(UnknownReason::Unavailable));
    assert_eq!(host.budget.get_in_flight_bytes(), 0);
}

#[test]
fn copy_of_a_load_that_has_waited_for_memory_can_be_repeated() {
    let mut host =
        start_host(PipelineConfig::default(), DatabaseSettings { load_id: Some(7), ..Default::default() });
    let mut commit_in_load = |checks: Vec<Check>, mutations| {
        let load_check = Check::Versionstamp { key: transfer::build_load_key(7), expected: None };
        Operation::new_commit(
            host.generate_id(),
            Bundle { checks: [vec![load_check], checks].concat(), mutations },
        )
    };
    let write = commit_in_load(Vec::new(), vec![build_set(key!["save"], VALUE_BYTES, None)]);
    let commit =
        commit_in_load(vec![Check::Versionstamp { key: key!["save"], expected: None }], vec![build_add()]);
    host.execute_operation(write).unwrap();
    let mut reservation = host.budget.get_result_budget().create_reservation(None);
    reservation.force_bytes(reservation.get_budget().get_max_bytes());
    let [first_token, copy_token] = [(); 2].map(|()| host.send_request(DATABASE, commit.clone()));
    host.run_until_idle();
    drop(reservation);
    host.run_until_idle();
    assert_eq!(get_unknown_reason(&host.replies[&copy_token]), Some(UnknownReason::Unavailable));
    let outcome = host.execute_operation(commit);
    assert!(outcome.is_ok() && outcome == host.replies[&first_token]);
}

#[test]
fn few_databases_sweep_large_outcomes_at_once() {
    let mut host = start_filled_host(0);
    let databases = Vec::from_iter((10..22).map(|offset| DatabaseId(DATABASE.0 + offset)));
    for &database in &databases {
        host.send_request(
            database,
            Operation::Configure { revision: 1, settings: DatabaseSettings::default() },
        );
        host.run_until_idle();
        host.send_mutations(database, vec![build_set(key!["save"], VALUE_BYTES, None)]);
        let checks = vec![Check::Versionstamp { key: key!["save"], expected: None }; CHECK_COUNT as usize];
        let id = host.generate_id();
        host.send_request(database, Operation::new_commit(id, Bundle { checks, mutations: Vec::new() }));
        host.run_until_idle();
    }
    for &database in &databases {
        host.send_mutations(
            database,
            Bundle::from_erased_range(KeyRange::from_prefix(&key!["player"])).mutations,
        );
    }
    host.run_until_idle();
    for _ in 0..4 * databases.len() {
        host.advance_time(1000);
        (0..databases.len()).for_each(|_| host.advance_pipeline());
        let run_count =
            host.jobs.iter().filter(|job| matches!(*job.task, Task::ScanForMaintenance(_))).count();
        assert!(run_count <= 5, "run_count is {run_count}");
        host.run_until_idle();
    }
    for database in databases {
        let token = host.send_request(database, Operation::Describe);
        host.run_until_idle();
        assert!(matches!(&host.replies[&token], Ok(Response::Database(status)) if status.erasure_count == 0));
    }
    assert_eq!(host.budget.get_sweep_budget().get_reserved_bytes(), 0);
}

#[test]
fn retry_without_memory_delays_no_other_request_and_ends_at_its_deadline() {
    let mut host = start_filled_host(CHECK_COUNT);
    let id = host.generate_id();
    host.execute_operation(build_failing_commit(id.clone())).unwrap();
    let mut reservation = host.budget.get_result_budget().create_reservation(None);
    reservation.force_bytes(reservation.get_budget().get_max_bytes());
    for build_operation in [build_failing_commit, Operation::Cancel, Operation::Lookup] {
        let address = ReplyAddress { node: NodeId(1), token: 0 };
        host.pipeline.handle_fenced_request(
            host.now,
            address,
            build_route(DATABASE),
            50,
            build_operation(id.clone()),
        );
        host.execute_mutations(vec![build_add()]).unwrap();
        assert!(!host.replies.contains_key(&0));
        assert_eq!(host.pipeline.get_next_deadline_us(), Some(host.now.monotonic_us + 50_000));
        host.advance_time(50);
        host.run_until_idle();
        assert_eq!(get_unknown_reason(&host.replies.remove(&0).unwrap()), Some(UnknownReason::Timeout));
        assert_eq!(host.budget.get_in_flight_bytes(), 0);
    }
}

#[test]
fn release_of_memory_wakes_the_host_of_a_waiting_retry() {
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    let (mut host, counter) = (start_filled_host(CHECK_COUNT), Arc::new(WakeCounter(0.into())));
    host.pipeline = host.pipeline.with_waker(counter.clone().into());
    let id = host.generate_id();
    let outcome = host.execute_operation(build_failing_commit(id.clone()));
    let mut reservation = host.budget.get_result_budget().create_reservation(None);
    reservation.force_bytes(reservation.get_budget().get_max_bytes());
    let token = host.send_request(DATABASE, build_failing_commit(id));
    host.run_until_idle();
    assert_eq!((host.replies.get(&token), counter.0.load(Relaxed)), (None, 0));
    drop(reservation);
    assert_eq!(counter.0.load(Relaxed), 1);
    host.run_until_idle();
    assert_eq!(host.replies[&token], outcome);
}

#[test]
fn evaluation_of_large_outcomes_waits_for_the_apply_of_earlier_ones() {
    let mut host = start_filled_host(CHECK_COUNT);
    for _ in 0..20 {
        let id = host.generate_id();
        host.send_request(DATABASE, build_failing_commit(id));
    }
    host.run_evaluation();
    let in_flight_bytes = host.budget.get_in_flight_bytes();
    assert!(in_flight_bytes < 32 << 20, "in_flight_bytes is {in_flight_bytes}");
    host.run_until_idle();
    assert_eq!(host.replies.values().filter(|reply| reply.is_ok()).count(), 20);
    assert_eq!(host.budget.get_expansion_budget(false).get_reserved_bytes(), 0);
}

#[test]
fn large_range_deletions_of_two_databases_take_turns() {
    let mut host = start_filled_host(0);
    for database in [DATABASE, OTHER_DATABASE] {
        write_long_keys(&mut host, database);
    }
    host.change_epoch(0);
    let tokens =
        [DATABASE, OTHER_DATABASE].map(|database| host.send_mutations(database, vec![build_deletion()]));
    host.run_evaluation();
    assert_eq!(host.proposed.len(), 1);
    assert!(host.proposed[0].len() < 21 << 20, "the entry has {} bytes", host.proposed[0].len());
    let fetched_key_count = host.pipeline.get_metrics().fetched_key_count;
    assert!(fetched_key_count < 13_000, "fetched_key_count is {fetched_key_count}");
    host.run_until_idle();
    for token in tokens {
        assert!(matches!(host.replies[&token], Ok(Response::Outcome(Outcome::Committed(_)))));
    }
    assert_eq!(host.replica.list_records(kuroshio_storage::Table::Requests).len(), 0);
    assert_eq!(host.budget.get_expansion_budget(false).get_reserved_bytes(), 0);
}

#[test]
fn job_encodes_a_large_deletion_on_a_node_with_one_event_loop() {
    let config = PipelineConfig { parallel_bundle_count: usize::MAX, ..PipelineConfig::default() };
    let mut host = start_host(config, DatabaseSettings::default());
    write_long_keys(&mut host, DATABASE);
    host.execute_mutations(vec![build_deletion()]).unwrap();
    assert_eq!(host.pipeline.get_metrics().parallel_batch_count, 1);
}

/// Returns the leaders of two shards on one node.
fn start_colocated_hosts(is_first_remote: bool) -> [Host; 2] {
    let budget = NodeBudget::new(0);
    [is_first_remote, false].map(|spans_regions| {
        let mut host = start_filled_host(CHECK_COUNT);
        host.budget = budget.clone();
        host.change_epoch(0);
        host.pipeline = host.pipeline.with_remote_replicas(spans_regions);
        host
    })
}

fn evaluate_failing_commits(host: &mut Host, commit_count: usize) {
    for _ in 0..commit_count {
        let id = host.generate_id();
        host.send_request(DATABASE, build_failing_commit(id));
    }
    host.run_evaluation();
}

#[test]
fn large_bundle_of_a_local_shard_does_not_wait_for_replication_between_regions() {
    let [mut remote_host, mut local_host] = start_colocated_hosts(true);
    write_long_keys(&mut remote_host, DATABASE);
    remote_host.send_mutations(DATABASE, vec![build_deletion()]);
    remote_host.run_evaluation();
    assert_eq!(remote_host.proposed.len(), 1);
    evaluate_failing_commits(&mut local_host, 1);
    assert_eq!(local_host.proposed.len(), 1);
}

#[test]
fn shard_with_further_large_bundles_does_not_overtake_a_waiting_shard() {
    let [mut busy_host, mut waiting_host] = start_colocated_hosts(false);
    for database in [DATABASE, OTHER_DATABASE] {
        write_long_keys(&mut busy_host, database);
    }
    busy_host.send_mutations(DATABASE, vec![build_deletion()]);
    busy_host.run_evaluation();
    evaluate_failing_commits(&mut waiting_host, 1);
    assert_eq!(waiting_host.proposed.len(), 0);
    busy_host.send_mutations(OTHER_DATABASE, vec![build_deletion()]);
    busy_host.run_evaluation();
    busy_host.commit_entry().unwrap();
    busy_host.write_entries(1);
    busy_host.report_applied_entries();
    busy_host.run_evaluation();
    waiting_host.run_evaluation();
    // The second deletion fills the budget, so the waiting shard has got its memory before it.
    let budget = busy_host.budget.get_expansion_budget(false);
    assert_eq!((busy_host.proposed.len(), waiting_host.proposed.len(), budget.has_claims()), (1, 1, false));
}

#[test]
fn long_read_takes_many_jobs_and_sees_one_state() {
    let mut host = start_filled_host(300);
    // These writes stay in the overlay while the read starts.
    let build_set =
        |index: u32| Mutation::Set { key: key!["queue", index, 0], value: Value::Int(1), expiry: None };
    host.send_mutations(DATABASE, (0..300).map(build_set).collect());
    host.run_evaluation();
    host.commit_entry().unwrap();
    let token = host.send_request(DATABASE, build_read(vec![build_count(false), build_count(true)]));
    for _ in 0..3 {
        host.finish_jobs();
        host.advance_pipeline();
    }
    assert!(!host.replies.contains_key(&token));
    host.execute_mutations(vec![Mutation::Delete { key: key!["queue", 0, 0] }]).unwrap();
    let Ok(Response::Read(response)) = &host.replies[&token] else { panic!("expected a read") };
    assert_eq!((response.ranges[0].count, &response.ranges[0]), (600, &response.ranges[1]));
}

#[test]
fn long_read_ends_at_its_deadline() {
    let mut host = start_filled_host(300);
    let (address, read) =
        (ReplyAddress { node: NodeId(1), token: 0 }, build_read(vec![build_count(false); 100]));
    host.pipeline.handle_fenced_request(host.now, address, build_route(DATABASE), 50, read);
    host.advance_pipeline();
    host.advance_time(50);
    host.execute_mutations(vec![build_add()]).unwrap();
    assert_eq!(get_unknown_reason(&host.replies[&0]), Some(UnknownReason::Timeout));
    assert_eq!(host.budget.get_in_flight_bytes(), 0);
}
