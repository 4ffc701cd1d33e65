//! The jobs of a database whose rows are not cached.

use kuroshio_proto::*;

use super::host::Host;
use super::scenarios::{DATABASE, start_host};

/// Returns the number of jobs for `read_count` reads of one key each in one turn.
fn count_read_jobs(host: &mut Host, read_count: u32) -> usize {
    host.replies.clear();
    for index in 0..read_count {
        let read =
            ReadRequest { keys: vec![key![index]], consistency: Consistency::Eventual, ..Default::default() };
        host.send_request(DATABASE, Operation::Read(read));
    }
    host.advance_pipeline();
    assert!(host.jobs.iter().all(|job| job.get_prefetch().is_some()));
    let job_count = host.jobs.len();
    host.run_until_idle();
    assert_eq!(host.replies.values().flatten().count(), read_count as usize);
    job_count
}

#[test]
fn cold_reads_share_jobs_and_return_to_the_event_loop_once_they_are_cached() {
    let mut host = start_host(Default::default(), DatabaseSettings::default());
    host.replica.store.set_not_cached_probability(1.0);
    assert_eq!(count_read_jobs(&mut host, 96), 3);
    host.replica.store.set_not_cached_probability(0.0);
    let job_counts = [(); 10].map(|()| count_read_jobs(&mut host, 1));
    assert_eq!(job_counts, [1, 1, 1, 1, 1, 1, 1, 0, 0, 0]);
}
