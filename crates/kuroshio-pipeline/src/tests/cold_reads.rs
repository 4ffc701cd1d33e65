//! The jobs of a database whose rows are not cached.

use kuroshio_proto::*;
use kuroshio_state::format::layout::{KeySpace, StoreView};
use kuroshio_storage::{ReadMode, StateStore};

use super::host::{Host, SHARD};
use super::scenarios::{DATABASE, start_host};
use crate::evaluator::{Missing, RangeAccess};
use crate::fetch::{Fetch, FetchOptions};
use crate::job::Task;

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

/// A task that restarted at its first row would need more than 10^19 attempts.
#[test]
fn scans_continue_after_their_cached_rows() {
    const ROW_COUNT: u32 = 200;
    let mut host = start_host(Default::default(), DatabaseSettings::default());
    for index in 0..ROW_COUNT {
        let value = Value::Bytes(vec![7; 100].into());
        host.send_mutations(DATABASE, vec![Mutation::Set { key: key!["row", index], value, expiry: None }]);
        host.run_until_idle();
    }
    host.change_epoch(0);
    host.send_request(DATABASE, Operation::Read(ReadRequest { keys: vec![key![0]], ..Default::default() }));
    host.run_until_idle();
    let range = KeyRange::from_prefix(&key!["row"]);
    let build_range =
        |reverse| RangeRead { range: range.clone(), limit: ROW_COUNT - 1, reverse, count_only: false };
    let read = ReadRequest {
        keys: (0..ROW_COUNT).map(|index| key!["row", index]).collect(),
        ranges: [false, true].map(build_range).into(),
        consistency: Consistency::Eventual,
        ..Default::default()
    };
    let changes = ChangesRequest {
        after: Some(0),
        limit: ROW_COUNT,
        wait_ms: 0,
        prefix: None,
        ..ChangesRequest::default()
    };
    host.send_request(DATABASE, Operation::Read(read));
    host.send_request(DATABASE, Operation::Changes(changes));
    host.advance_pipeline();
    host.confirm_barrier();
    host.advance_pipeline();
    let mut tasks: Vec<_> = host.jobs.drain(..).map(|job| *job.task).collect();
    let ranges = vec![RangeAccess { range, row_count: ROW_COUNT as usize, needs_values: true }];
    let options = FetchOptions { max_bytes: 1 << 20, ..Default::default() };
    let fetch = Fetch::plan_fetches(Missing { ranges, ..Default::default() }, options, 32).remove(0);
    tasks.push(Task::Fetch { batch_number: 0, fetch });
    assert_eq!(tasks.len(), 3);

    host.replica.store.set_not_cached_probability(0.2);
    let (snapshot, key_space) =
        (host.replica.store.take_snapshot(), KeySpace { shard: SHARD, database: DATABASE });
    let view = StoreView { snapshot: &*snapshot, key_space, mode: ReadMode::CachedOnly };
    let get_reply = |task: &Task| match task {
        Task::Read { output, .. } => output.reply.clone(),
        Task::ReadFeed { reply, .. } => reply.clone(),
        _ => unreachable!("only reads have replies"),
    };
    for mut task in tasks {
        let attempt_count = (0..1000).position(|_| task.attempt_task(None, view).is_ok());
        assert!(attempt_count > Some(10), "attempt_count is {attempt_count:?}");
        if let Task::Fetch { fetch, .. } = &task {
            assert_eq!(fetch.count_fetched_keys(), ROW_COUNT as usize);
        } else {
            let reply = get_reply(&task);
            task.attempt_task(None, StoreView { mode: ReadMode::Blocking, ..view }).unwrap();
            assert_eq!(reply, get_reply(&task));
        }
    }
}
