//! The limit on a database's unevaluated bundles, and the queue of its reads.

use kuroshio_proto::*;

use super::host::{Host, build_route};
use super::scenarios::{DATABASE, build_add, build_changes, start_host};
use crate::PipelineConfig;

fn start_default_host() -> Host {
    start_host(PipelineConfig::default(), DatabaseSettings::default())
}

/// Sends bundles while the database takes them, and returns their number.
fn fill_database(host: &mut Host, mut build_mutation: impl FnMut() -> Mutation) -> usize {
    let mut bundle_count = 0;
    while host.pipeline.has_bundle_capacity(DATABASE) {
        host.send_mutations(DATABASE, vec![build_mutation()]);
        bundle_count += 1;
    }
    bundle_count
}

/// Runs turns without an evaluation for 20 ms.
fn expire_progress(host: &mut Host) {
    for _ in 0..2 {
        host.advance_time(10);
        host.advance_pipeline();
    }
}

fn build_set(key: Key, value_bytes: usize) -> Mutation {
    Mutation::Set { key, value: vec![0; value_bytes].into(), expiry: None }
}

/// Returns a read of too many keys for the event loop.
fn build_large_read() -> Operation {
    let keys = (0..50_u32).map(|index| key![index]).collect();
    Operation::Read(ReadRequest { keys, consistency: Consistency::Eventual, ..ReadRequest::default() })
}

/// Lets the running jobs take 10 ms.
fn run_job_round(host: &mut Host) {
    host.advance_pipeline();
    host.advance_time(10);
    host.finish_jobs();
}

#[test]
fn database_takes_as_many_bundles_as_it_recently_evaluated() {
    let mut host = start_default_host();
    for expected_count in [256, 512, 1024] {
        assert_eq!(fill_database(&mut host, build_add), expected_count);
        host.run_until_idle();
    }
    expire_progress(&mut host);
    let mut indexes = 0_u32..;
    assert_eq!(fill_database(&mut host, || build_set(key![indexes.next().unwrap()], 1)), 256);
    host.advance_pipeline();
    assert!(!host.jobs.is_empty() && !host.pipeline.has_bundle_capacity(DATABASE));
    assert!(host.pipeline.has_bundle_capacity(DatabaseId(DATABASE.0 + 1)));
    host.run_evaluation();
    assert!(host.pipeline.has_bundle_capacity(DATABASE));
}

#[test]
fn long_waits_between_turns_do_not_lower_the_bundle_count() {
    let mut host = start_default_host();
    for expected_count in [256, 512, 768, 1024] {
        host.advance_time(50);
        host.advance_pipeline();
        assert_eq!(fill_database(&mut host, build_add), expected_count);
        host.run_until_idle();
    }
}

#[test]
fn database_takes_no_bundle_while_its_fetch_is_late() {
    let mut host = start_default_host();
    host.replica.store.set_not_cached_probability(1.0);
    host.send_mutations(DATABASE, vec![build_add()]);
    for (duration_ms, expected) in [(0, true), (9, true), (1, false)] {
        host.advance_time(duration_ms);
        host.advance_pipeline();
        assert_eq!(host.pipeline.has_bundle_capacity(DATABASE), expected);
    }
    host.finish_jobs();
    assert!(host.pipeline.has_bundle_capacity(DATABASE));
}

#[test]
fn fetch_does_not_wait_for_the_jobs_of_reads() {
    let mut host = start_default_host();
    let job_count = PipelineConfig::default().max_database_job_count;
    (0..2 * job_count).for_each(|_| _ = host.send_request(DATABASE, build_large_read()));
    host.advance_pipeline();
    let read_jobs = std::mem::take(&mut host.jobs);
    assert_eq!(read_jobs.len(), job_count);
    host.replica.store.set_not_cached_probability(1.0);
    host.send_mutations(DATABASE, vec![build_add()]);
    host.run_evaluation();
    assert_eq!(host.proposed.len(), 1);
}

#[test]
fn fetch_does_not_wait_for_the_jobs_of_feed_pages() {
    let mut host = start_default_host();
    (0..200).for_each(|_| _ = host.send_mutations(DATABASE, vec![build_add()]));
    host.run_until_idle();
    let job_count = PipelineConfig::default().max_database_job_count;
    (0..2 * job_count).for_each(|_| _ = host.send_request(DATABASE, build_changes(0)));
    host.advance_pipeline();
    host.confirm_barrier();
    host.advance_pipeline();
    assert_eq!(std::mem::take(&mut host.jobs).len(), job_count);
    host.replica.store.set_not_cached_probability(1.0);
    let token = host.send_mutations(DATABASE, vec![build_set(key!["cold"], 1)]);
    host.run_evaluation();
    host.commit_entry().expect("the commit is proposed");
    host.collect_replies();
    assert!(host.replies.contains_key(&token));
}

#[test]
fn saturated_log_holds_bundles_back_but_a_stalled_one_does_not() {
    let mut host = start_default_host();
    (0..200_u32).for_each(|index| _ = host.send_mutations(DATABASE, vec![build_set(key![index], 50_000)]));
    host.run_evaluation();
    assert!(!host.pipeline.has_bundle_capacity(DATABASE));
    host.advance_time(200);
    host.advance_pipeline();
    assert!(host.pipeline.has_bundle_capacity(DATABASE));
    host.run_until_idle();
    assert!(host.pipeline.has_bundle_capacity(DATABASE));
}

/// A known issue: see `journal/bugs/open/many-databases-delay-remote-log.md`.
#[test]
#[should_panic(expected = "the remote log has no shared bound")]
fn many_databases_share_the_bound_of_a_remote_log_and_a_light_one_passes_it() {
    let mut host = start_default_host();
    let databases = Vec::from_iter((1..=40).map(|index| DatabaseId(DATABASE.0 + index)));
    for &database in &databases {
        host.send_request(database, Operation::Configure { revision: 1, settings: Default::default() });
    }
    host.run_until_idle();
    host.pipeline = host.pipeline.with_remote_replicas(true);
    let mut bundle_count = 0;
    for database in databases {
        if host.pipeline.has_bundle_capacity(database) {
            host.send_mutations(database, vec![build_set(key!["save"], 200_000)]);
            host.run_evaluation();
            bundle_count += 1;
        }
    }
    assert!(host.pipeline.has_bundle_capacity(DATABASE));
    assert!(bundle_count <= 6, "the remote log has no shared bound: bundle_count is {bundle_count}");
}

#[test]
fn remote_log_takes_what_it_has_recently_committed() {
    let mut host = start_default_host();
    host.pipeline = host.pipeline.with_remote_replicas(true);
    let fill_log = |host: &mut Host| {
        let mut bundle_count = 0;
        while host.pipeline.has_bundle_capacity(DATABASE) {
            host.send_mutations(DATABASE, vec![build_set(key!["save"], 200_000)]);
            host.run_evaluation();
            bundle_count += 1;
        }
        bundle_count
    };
    let bundle_counts = [0, 0, 0, 0, 0, 1000].map(|idle_ms| {
        host.run_until_idle();
        host.advance_time(idle_ms);
        host.advance_pipeline();
        fill_log(&mut host)
    });
    assert_eq!(bundle_counts, [6, 7, 14, 28, 42, 6]);
    for (duration_ms, expected) in [(1999, false), (1, true)] {
        host.advance_time(duration_ms);
        host.advance_pipeline();
        assert_eq!(host.pipeline.has_bundle_capacity(DATABASE), expected);
    }
}

#[test]
fn reads_beyond_the_capacity_of_the_jobs_wait_and_are_not_refused() {
    let mut host = start_default_host();
    let job_count = PipelineConfig::default().max_database_job_count;
    for _ in 0..100 {
        (0..3 * job_count).for_each(|_| _ = host.send_request(DATABASE, build_large_read()));
        run_job_round(&mut host);
    }
    let answer_count = host.replies.values().filter(|result| matches!(result, Ok(Response::Read(_)))).count();
    let waiter_count = host.pipeline.get_metrics().waiter_count as usize;
    assert_eq!(answer_count, 99 * job_count);
    assert_eq!((waiter_count, host.count_replies(UnknownReason::Overloaded)), (200 * job_count, 0));
}

#[test]
fn burst_of_reads_is_served_until_its_deadline() {
    let mut host = start_default_host();
    let job_count = PipelineConfig::default().max_database_job_count;
    for token in 1000..1000 + 200 * job_count as u64 {
        let address = ReplyAddress { node: NodeId(1), token };
        host.pipeline.handle_fenced_request(
            host.now,
            address,
            build_route(DATABASE),
            1500,
            build_large_read(),
        );
    }
    (0..200).for_each(|_| run_job_round(&mut host));
    assert_eq!(host.count_replies(UnknownReason::Overloaded), 0);
    assert_eq!(host.count_replies(UnknownReason::Timeout), 49 * job_count);
}

#[test]
fn waiting_id_lookup_is_dropped_once_every_copy_has_expired() {
    let config = PipelineConfig { max_database_job_count: 1, ..PipelineConfig::default() };
    let mut host = start_host(config, DatabaseSettings::default());
    host.replica.store.set_not_cached_probability(1.0);
    let build_id = |text: &str| RequestId::Permanent(text.into());
    let build_commit = |text| {
        Operation::new_commit(build_id(text), Bundle { checks: Vec::new(), mutations: vec![build_add()] })
    };
    let send_request = |host: &mut Host, token, timeout_ms, operation| {
        let address = ReplyAddress { node: NodeId(1), token };
        host.pipeline.handle_fenced_request(host.now, address, build_route(DATABASE), timeout_ms, operation);
    };
    send_request(&mut host, 1000, 100, build_commit("running"));
    host.advance_pipeline();
    send_request(&mut host, 1001, 100, build_commit("expired"));
    send_request(&mut host, 1002, 100, build_commit("retried"));
    send_request(&mut host, 1003, 1000, build_commit("unexpired"));
    send_request(&mut host, 1004, 100, Operation::Lookup(build_id("unknown")));
    host.advance_pipeline();
    host.confirm_barrier();
    host.advance_pipeline();
    host.advance_time(100);
    send_request(&mut host, 1005, 100, build_commit("retried"));
    host.run_until_idle();

    assert_eq!(host.count_replies(UnknownReason::Timeout), 2);
    let is_committed = |token| matches!(host.replies[&token], Ok(Response::Outcome(Outcome::Committed(_))));
    assert_eq!(Vec::from_iter((1000..=1005).filter(|&token| is_committed(token))), [1000, 1002, 1003, 1005]);
    expire_progress(&mut host);
    assert_eq!(fill_database(&mut host, build_add), 256);
}

#[test]
fn apply_becomes_urgent_long_before_unapplied_bundles_are_refused() {
    let mut host = start_default_host();
    let mut urgent_count = None;
    let refused_count = (0..).find(|&bundle_count| {
        host.send_mutations(DATABASE, vec![build_set(key![0], 64 << 10)]);
        host.run_evaluation();
        host.commit_entry();
        urgent_count = urgent_count.or(host.pipeline.is_apply_urgent().then_some(bundle_count));
        host.pipeline.get_metrics().refused_count > 0
    });
    let (urgent_count, refused_count) = (urgent_count.unwrap(), refused_count.unwrap());
    assert!(
        (2 * urgent_count - 4..2 * urgent_count + 4).contains(&refused_count),
        "{urgent_count}, {refused_count}"
    );
}

#[test]
fn first_miss_of_an_unpinned_batch_fetches_all_its_keys_in_one_round() {
    let mut host =
        start_host(PipelineConfig { slice_row_count: 4, ..Default::default() }, DatabaseSettings::default());
    fill_database(&mut host, build_add);
    host.run_until_idle();
    let start = host.pipeline.get_metrics();
    host.send_mutations(DATABASE, vec![build_add()]);
    (0..100_u32).for_each(|index| _ = host.send_mutations(DATABASE, vec![build_set(key![index], 1)]));
    host.run_until_idle();
    let end = host.pipeline.get_metrics();
    // A pinned batch would stay whole, and a fetch per miss would divide it a hundred times.
    assert_eq!(
        (end.durable_bundle_count - start.durable_bundle_count, end.batch_count - start.batch_count),
        (101, 2)
    );
}
