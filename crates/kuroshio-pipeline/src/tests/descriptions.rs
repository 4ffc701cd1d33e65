//! The bound of future commit times, from which a backup takes the times that it covers.

use kuroshio_proto::{DatabaseSettings, Operation, Response};

use super::host::Host;
use super::purges::fetch_status;
use super::scenarios::{DATABASE, build_add, start_host};
use crate::PipelineConfig;

/// Returns `sequence` and `min_next_time_ms`. The read barrier takes 50 ms, and no entry commits.
fn describe_database(host: &mut Host) -> (u64, u64) {
    let token = host.send_request(DATABASE, Operation::Describe);
    host.run_evaluation();
    host.advance_time(50);
    host.confirm_barrier().unwrap();
    host.run_evaluation();
    let Ok(Response::Database(status)) = &host.replies[&token] else { panic!("expected a status") };
    (status.sequence, status.min_next_time_ms)
}

#[test]
fn next_commit_time_is_bounded_by_the_first_uncommitted_bundle_and_the_start_of_the_barrier() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let start_ms = host.now.wall_ms;
    assert_eq!(describe_database(&mut host), (0, start_ms));
    for _ in 0..2 {
        host.send_mutations(DATABASE, vec![build_add()]);
        host.run_evaluation();
        host.advance_time(100);
    }
    assert_eq!(describe_database(&mut host), (0, start_ms + 50));
    host.run_until_idle();
    assert_eq!(describe_database(&mut host), (2, start_ms + 300));
}

#[test]
fn creation_time_is_that_of_the_latest_creation_and_follows_no_commit_time() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let start_ms = host.now.wall_ms;
    let configure_later = |host: &mut Host, revision| {
        host.advance_time(100);
        host.execute_operation(Operation::Configure { revision, settings: Default::default() }).unwrap();
        fetch_status(host).creation_time_ms
    };
    assert_eq!(configure_later(&mut host, 2), start_ms);
    host.execute_operation(Operation::Delete { revision: 3 }).unwrap();
    let creation_time_ms = configure_later(&mut host, 4);
    assert_eq!(creation_time_ms, start_ms + 200);

    host.now.wall_ms -= 50;
    host.advance_time(0);
    host.send_mutations(DATABASE, vec![build_add()]);
    host.run_until_idle();
    assert_eq!(fetch_status(&mut host).creation_time_ms, creation_time_ms - 50);
}
