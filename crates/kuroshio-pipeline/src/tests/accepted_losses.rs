//! The sequence numbers that a database skips in a term that follows an accepted loss of commits.

use bytes::Bytes;
use kuroshio_proto::*;

use super::host::Host;
use super::scenarios::{DATABASE, build_add, build_changes, get_unknown_reason, start_host};
use crate::PipelineConfig;

const GAP: u64 = 1 << 32;
const NEW_DATABASE: DatabaseId = DatabaseId(DATABASE.0 + 100);

fn accept_loss(host: &mut Host) {
    host.term += TERMS_PER_ACCEPTED_LOSS;
    host.change_epoch(0);
}

fn call_database(host: &mut Host, database: DatabaseId, operation: Operation) -> Response {
    let token = host.send_request(database, operation);
    host.run_until_idle();
    host.replies.remove(&token).unwrap().unwrap()
}

/// Returns the sequence number of the commit.
fn commit_addition(host: &mut Host, database: DatabaseId) -> u64 {
    let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add()] };
    let operation = Operation::new_commit(host.generate_id(), bundle);
    match call_database(host, database, operation) {
        Response::Outcome(outcome @ Outcome::Committed(_)) => outcome.get_sequence(),
        response => panic!("the response is {response:?}, expected a commit"),
    }
}

/// Returns a host whose `DATABASE` had one commit before the loss.
fn start_resumed_host(settings: DatabaseSettings) -> Host {
    let mut host = start_host(PipelineConfig::default(), settings);
    assert_eq!(commit_addition(&mut host, DATABASE), 1);
    accept_loss(&mut host);
    host
}

#[test]
fn position_of_the_lost_history_is_trimmed_without_a_commit() {
    let mut host = start_resumed_host(DatabaseSettings::default());
    let request =
        ChangesRequest { after: Some(5), limit: 1, wait_ms: 1000, prefix: None, ..ChangesRequest::default() };
    let result = host.execute_operation(Operation::Changes(request));
    assert_eq!(get_unknown_reason(&result), Some(UnknownReason::FeedTrimmed));
}

#[test]
fn database_skips_once_per_loss() {
    let mut host = start_resumed_host(DatabaseSettings::default());
    assert_eq!(commit_addition(&mut host, DATABASE), GAP + 2);
    host.change_epoch(0);
    assert_eq!(commit_addition(&mut host, DATABASE), GAP + 3);
    let Response::Changes(page) = call_database(&mut host, DATABASE, build_changes(GAP + 1)) else {
        panic!("expected a page")
    };
    assert_eq!(page.events.len(), 2);
    accept_loss(&mut host);
    assert_eq!(commit_addition(&mut host, DATABASE), 2 * GAP + 4);
}

#[test]
fn trim_that_was_planned_before_the_skip_has_no_effect() {
    let mut host = start_resumed_host(DatabaseSettings { feed_retention_ms: 1000, ..Default::default() });
    host.advance_time(5000);
    host.run_until_idle();
    let result = host.execute_operation(build_changes(5));
    assert_eq!(get_unknown_reason(&result), Some(UnknownReason::FeedTrimmed));
}

#[test]
fn creation_skips_only_if_it_replaces_a_lost_one() {
    for (revision, expected_sequence) in [(1, 1), (2, GAP + 1)] {
        let mut host = start_resumed_host(DatabaseSettings::default());
        let settings = DatabaseSettings::default();
        call_database(&mut host, NEW_DATABASE, Operation::Configure { revision, settings });
        assert_eq!(commit_addition(&mut host, NEW_DATABASE), expected_sequence);
    }
}

#[test]
fn move_skips_only_for_the_losses_of_its_source_and_for_later_ones() {
    for (is_source_resumed, expected_sequence) in [(false, 3), (true, GAP + 3)] {
        let [mut source, mut target] =
            [(); 2].map(|()| start_host(PipelineConfig::default(), Default::default()));
        let perform_step = |host: &mut Host, database, step| match call_database(
            host,
            database,
            Operation::Move { generation: 1, step },
        ) {
            Response::Move(status) => status.chunk,
            response => panic!("the response is {response:?}, expected a status"),
        };
        (0..2).for_each(|_| accept_loss(&mut target));
        // The two hosts would otherwise generate the same request ids.
        target.advance_time(1);
        commit_addition(&mut source, DATABASE);
        perform_step(&mut source, DATABASE, MoveStep::BeginExport { target: ShardId(99) });
        perform_step(
            &mut target,
            NEW_DATABASE,
            MoveStep::BeginImport { source: ShardId(99), source_generation: 0 },
        );
        let mut start = MoveCursor::Snapshot(Bytes::new());
        for index in 0.. {
            if index == 1 {
                if is_source_resumed {
                    accept_loss(&mut source);
                }
                perform_step(&mut source, DATABASE, MoveStep::Seal);
            }
            let chunk =
                perform_step(&mut source, DATABASE, MoveStep::ReadChunk { start, max_bytes: 1 << 20 })
                    .unwrap();
            start = chunk.end.clone();
            perform_step(&mut target, NEW_DATABASE, MoveStep::WriteChunk(chunk.into()));
            if start == MoveCursor::End {
                break;
            }
        }
        assert_eq!(commit_addition(&mut target, NEW_DATABASE), expected_sequence);
        accept_loss(&mut target);
        assert_eq!(commit_addition(&mut target, NEW_DATABASE), expected_sequence + GAP + 1);
    }
}

/// Moves the database away in generation 1, and reclaims its pointer in generation 2.
fn reclaim_departed_database(host: &mut Host) {
    let reclaim = MoveStep::Reclaim {
        previous_generation: 1,
        previous_residence: Residence::Departed { successor: ShardId(99) },
        min_revision: 0,
    };
    let export = MoveStep::BeginExport { target: ShardId(99) };
    for (generation, step) in [(1, export), (1, MoveStep::Seal), (1, MoveStep::Release), (2, reclaim)] {
        call_database(host, DATABASE, Operation::Move { generation, step });
    }
}

#[test]
fn creation_after_a_reclaimed_departure_continues_above_the_lost_copy() {
    for initial_sequence in [0, 1 << 52] {
        let mut host =
            start_host(Default::default(), DatabaseSettings { initial_sequence, ..Default::default() });
        commit_addition(&mut host, DATABASE);
        // The departed copy continues after this skip, which its last commit does not show.
        let loss_count = u64::from(initial_sequence == 0);
        (0..loss_count).for_each(|_| accept_loss(&mut host));
        reclaim_departed_database(&mut host);
        host.change_epoch(0);
        call_database(
            &mut host,
            DATABASE,
            Operation::Configure { revision: 2, settings: Default::default() },
        );
        assert!(commit_addition(&mut host, DATABASE) > initial_sequence + (loss_count + 1) * GAP);
        let result = host.execute_operation(build_changes(initial_sequence + 1));
        assert_eq!(get_unknown_reason(&result), Some(UnknownReason::FeedTrimmed));
    }
}

#[test]
fn import_begins_after_a_reclaimed_departure() {
    let mut host = start_host(Default::default(), Default::default());
    commit_addition(&mut host, DATABASE);
    reclaim_departed_database(&mut host);
    host.run_until_idle();
    let step = MoveStep::BeginImport { source: ShardId(98), source_generation: 2 };
    let response = call_database(&mut host, DATABASE, Operation::Move { generation: 3, step });
    host.run_until_idle();
    assert!(
        matches!(&response, Response::Move(status) if matches!(status.residence, Residence::Importing { .. })),
        "{response:?}"
    );
}

#[test]
fn source_of_a_lost_move_yields_only_without_a_later_event() {
    for has_concurrent_commit in [false, true] {
        let mut host = start_resumed_host(DatabaseSettings::default());
        let perform_step = |host: &mut Host, step| match call_database(
            host,
            DATABASE,
            Operation::Move { generation: 1, step },
        ) {
            Response::Move(status) => *status,
            response => panic!("the response is {response:?}, expected a status"),
        };
        call_database(&mut host, DATABASE, Operation::Describe);
        let (target, last_event) = (ShardId(99), perform_step(&mut host, MoveStep::Describe).last_event);
        assert_eq!(last_event.sequence, 1);
        if has_concurrent_commit {
            host.send_mutations(DATABASE, vec![build_add()]);
            host.run_evaluation();
        }
        let expected = if has_concurrent_commit { Residence::Resident } else { Residence::Sealed { target } };
        assert_eq!(perform_step(&mut host, MoveStep::Yield { target, last_event }).residence, expected);
    }
}

/// An open bug: see `journal/bugs/open/lost-versionstamp-passes-check.md`. The two hosts draw the same epoch id.
#[test]
#[should_panic(expected = "the lost versionstamp has passed")]
fn versionstamp_of_an_unnoticed_loss_fails_its_check_in_an_epoch_with_the_same_id() {
    let [mut lost, mut resumed] = [(); 2].map(|()| start_host(PipelineConfig::default(), Default::default()));
    let commit_bundle = |host: &mut Host, checks, number| {
        let mutations = vec![Mutation::Set { key: key!["gold"], value: Value::Int(number), expiry: None }];
        let operation = Operation::new_commit(host.generate_id(), Bundle { checks, mutations });
        match call_database(host, DATABASE, operation) {
            Response::Outcome(Outcome::Committed(commit)) => Some(commit.versionstamp),
            _ => None,
        }
    };
    let expected = commit_bundle(&mut lost, Vec::new(), 1);
    resumed.advance_time(1000);
    commit_bundle(&mut resumed, Vec::new(), 2).unwrap();
    let checks = vec![Check::Versionstamp { key: key!["gold"], expected }];
    assert_eq!(commit_bundle(&mut resumed, checks, 3), None, "the lost versionstamp has passed");
}

fn start_overridden_host() -> Host {
    let config = PipelineConfig { has_route_confirmation: true, ..Default::default() };
    let mut host = start_host(config, DatabaseSettings::default());
    accept_loss(&mut host);
    host
}

/// Returns whether a read and a commit are served.
fn probe_access(host: &mut Host) -> [bool; 2] {
    let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add()] };
    [Operation::Read(ReadRequest::default()), Operation::new_commit(host.generate_id(), bundle)].map(
        |operation| {
            get_unknown_reason(&host.execute_operation(operation)) != Some(UnknownReason::Unavailable)
        },
    )
}

fn answer_confirmation(host: &mut Host, is_confirmed: bool) {
    host.pipeline.confirm_routes(&[(DATABASE, is_confirmed)]);
    host.advance_pipeline();
    host.run_until_idle();
}

#[test]
fn database_awaits_the_catalog_after_a_loss_in_each_epoch() {
    let mut host = start_overridden_host();
    for is_confirmed in [false, true] {
        host.change_epoch(0);
        assert_eq!(probe_access(&mut host), [false; 2]);
        answer_confirmation(&mut host, is_confirmed);
    }
    host.change_epoch(0);
    assert_eq!(commit_addition(&mut host, DATABASE), GAP + 1);
}

#[test]
fn database_serves_only_reads_without_the_catalog_until_that_routes_it_elsewhere() {
    let mut host = start_overridden_host();
    host.pipeline.permit_unconfirmed_reads([NEW_DATABASE].into());
    assert_eq!(probe_access(&mut host), [false; 2]);
    host.pipeline.permit_unconfirmed_reads([DATABASE].into());
    assert_eq!(probe_access(&mut host), [true, false]);
    answer_confirmation(&mut host, false);
    assert_eq!(probe_access(&mut host), [false; 2]);
}

#[test]
fn database_refuses_reads_and_commits_after_a_loss_until_its_route_is_confirmed() {
    let config = PipelineConfig { has_route_confirmation: true, ..Default::default() };
    let mut host = start_host(config, DatabaseSettings::default());
    accept_loss(&mut host);
    for is_confirmed in [false, true] {
        host.change_epoch(0);
        let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add()] };
        let commit = Operation::new_commit(host.generate_id(), bundle);
        for operation in [Operation::Read(ReadRequest::default()), build_changes(GAP), commit] {
            assert_eq!(
                get_unknown_reason(&host.execute_operation(operation)),
                Some(UnknownReason::Unavailable)
            );
        }
        assert_eq!(*host.pipeline.get_unconfirmed_routes(), [DATABASE].into());
        host.pipeline.confirm_routes(&[(DATABASE, is_confirmed)]);
        host.advance_pipeline();
        host.run_until_idle();
    }
    host.change_epoch(0);
    assert_eq!(commit_addition(&mut host, DATABASE), GAP + 1);
}
