//! The bound of future commit times, from which a backup takes the times that it covers.

use kuroshio_proto::{DatabaseSettings, Operation, Response};

use super::host::Host;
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
