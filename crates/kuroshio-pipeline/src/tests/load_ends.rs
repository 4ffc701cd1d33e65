//! The conditions under which the end of a restore or import opens a database, and the horizon that it leaves.

use kuroshio_proto::transfer::{LoadEnd, build_load_key};
use kuroshio_proto::{Bundle, Check, DatabaseSettings, Operation, Response, UnknownReason};

use super::host::Host;
use super::scenarios::{
    DATABASE, build_add, build_changes, get_unknown_reason, list_feed_records, start_host,
};
use crate::PipelineConfig;

fn start_load() -> Host {
    start_host(PipelineConfig::default(), DatabaseSettings { load_id: Some(7), ..Default::default() })
}

/// Returns the resulting load id.
fn request_load_id(host: &mut Host, revision: u64, load_id: Option<u64>) -> Option<u64> {
    let settings = DatabaseSettings { load_id, ..Default::default() };
    match host.execute_operation(Operation::Configure { revision, settings }) {
        Ok(Response::Database(status)) => status.settings.load_id,
        result => panic!("the result is {result:?}, expected a status"),
    }
}

#[test]
fn load_ends_only_in_its_term_and_with_its_horizon() {
    let mut host = start_load();
    let horizon_s = (host.now.wall_ms / 1000 + 3600) as u32;
    let [first_id, second_id] = [1, 2].map(|term| Some(LoadEnd { term, horizon_s }.encode_load_id()));
    host.change_epoch(0);
    assert_eq!(request_load_id(&mut host, 2, first_id), first_id);
    assert_eq!(request_load_id(&mut host, 3, second_id), None);
    host.send_mutations(DATABASE, vec![build_add()]);
    host.run_until_idle();
    assert_eq!(host.count_replies(UnknownReason::RequestIdExpired), 1);
}

#[test]
fn update_after_a_lost_end_keeps_the_database_incomplete() {
    assert_eq!(request_load_id(&mut start_load(), 3, None), Some(7));
}

fn build_load_check() -> Check {
    Check::Versionstamp { key: build_load_key(7), expected: None }
}

#[test]
fn end_of_a_load_trims_its_feed() {
    let mut host = start_load();
    let bundle = Bundle { checks: vec![build_load_check()], mutations: vec![build_add()] };
    let commit = Operation::new_commit(host.generate_id(), bundle);
    host.execute_operation(commit).unwrap();
    assert_eq!(request_load_id(&mut host, 2, None), None);
    assert_eq!(
        get_unknown_reason(&host.execute_operation(build_changes(0))),
        Some(UnknownReason::FeedTrimmed)
    );
    assert_eq!(list_feed_records(&host), []);

    host.advance_time(1000);
    host.send_mutations(DATABASE, vec![build_add()]);
    host.run_until_idle();
    assert_eq!(request_load_id(&mut host, 3, None), None);
    assert!(
        matches!(host.execute_operation(build_changes(1)), Ok(Response::Changes(page)) if page.events.len() == 1)
    );
}

#[test]
fn load_refuses_the_substitute_bundles_of_earlier_command_lines() {
    let mut host = start_load();
    let checks =
        vec![build_load_check(), Check::Counter { key: build_load_key(7), at_least: Some(1), at_most: None }];
    let commit = Operation::new_commit("order".parse().unwrap(), Bundle { checks, mutations: Vec::new() });
    assert_eq!(get_unknown_reason(&host.execute_operation(commit)), Some(UnknownReason::Conflict));
    request_load_id(&mut host, 2, None);
    let lookup = host.execute_operation(Operation::Lookup("order".parse().unwrap()));
    assert_eq!(get_unknown_reason(&lookup), Some(UnknownReason::NotSeen));
}
