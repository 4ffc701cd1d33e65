//! A refusal of one operation does not reach the others that wait under the same request id.

use kuroshio_proto::*;

use super::full_disk::{NO_EXPIRY_BYTES, NO_GROWTH_BYTES, NO_POP_BYTES};
use super::host::Host;
use super::scenarios::{DATABASE, build_add, build_pop, get_unknown_reason, start_host};
use crate::PipelineConfig;

/// Returns hosts that refuse every addition, with the reason of each.
fn start_refusing_hosts() -> [(Host, UnknownReason); 2] {
    let settings = DatabaseSettings { max_commits_per_s: Some(1), ..DatabaseSettings::default() };
    let mut limited_host = start_host(PipelineConfig::default(), settings);
    limited_host.execute_mutations(vec![build_add()]).unwrap();
    let mut full_host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    full_host.set_free_disk_bytes(NO_GROWTH_BYTES, false);
    [(limited_host, UnknownReason::RateLimited), (full_host, UnknownReason::DiskFull)]
}

fn build_commit(id: RequestId, mutation: Mutation) -> Operation {
    Operation::new_commit(id, Bundle { checks: Vec::new(), mutations: vec![mutation] })
}

/// Returns the result of an operation that arrives between two copies of an addition, which both get `reason`.
fn execute_beside_refusal(
    host: &mut Host,
    reason: UnknownReason,
    build_operation: fn(RequestId) -> Operation,
) -> OperationResult {
    let id = host.generate_id();
    let commit = build_commit(id.clone(), build_add());
    let tokens =
        [commit.clone(), build_operation(id), commit].map(|operation| host.send_request(DATABASE, operation));
    host.run_until_idle();
    let [first_result, result, last_result] = tokens.map(|token| host.replies.remove(&token).unwrap());
    assert_eq!([&first_result, &last_result].map(get_unknown_reason), [Some(reason); 2]);
    result
}

#[test]
fn cancellation_beside_a_refused_commit_is_recorded() {
    for (mut host, reason) in start_refusing_hosts() {
        let result = execute_beside_refusal(&mut host, reason, Operation::Cancel);
        let Ok(Response::Outcome(Outcome::NotCommitted(rejection))) = &result else {
            panic!("result is {result:?}, expected a rejection")
        };
        assert_eq!(rejection.reason, RejectionReason::Cancelled);
    }
}

#[test]
fn lookup_that_joined_a_refused_commit_finds_no_record() {
    for (mut host, reason) in start_refusing_hosts() {
        // A lookup joins a request only after its read barrier.
        let id = host.generate_id();
        let lookup_token = host.send_request(DATABASE, Operation::Lookup(id.clone()));
        host.pipeline.advance_stages(host.now).unwrap();
        let barrier = host.pipeline.poll_read_barrier().unwrap();
        let commit_token = host.send_request(DATABASE, build_commit(id, build_add()));
        host.pipeline.handle_read_barrier_confirmed(host.now, barrier);
        host.run_until_idle();
        let reasons = [commit_token, lookup_token].map(|token| get_unknown_reason(&host.replies[&token]));
        assert_eq!(reasons, [Some(reason), Some(UnknownReason::NotSeen)]);
    }
}

#[test]
fn other_bundle_beside_a_refused_commit_is_told_to_retry() {
    for (mut host, reason) in start_refusing_hosts() {
        let result = execute_beside_refusal(&mut host, reason, |id| {
            build_commit(id, Mutation::Delete { key: key!["total"] })
        });
        assert_eq!(get_unknown_reason(&result), Some(UnknownReason::Unavailable));
    }
}

#[test]
fn requests_behind_a_deletion_are_not_refused_before_its_commit() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.send_request(DATABASE, Operation::Delete { revision: 2 });
    let operations = [build_commit(host.generate_id(), build_add()), Operation::Cancel(host.generate_id())];
    let tokens = operations.map(|operation| {
        let token = host.send_request(DATABASE, operation);
        host.run_evaluation();
        while host.confirm_barrier().is_some() {
            host.run_evaluation();
        }
        assert_eq!(host.replies.get(&token), None);
        token
    });
    host.run_until_idle();
    let reasons = tokens.map(|token| get_unknown_reason(&host.replies[&token]));
    assert_eq!(reasons, [Some(UnknownReason::DatabaseNotFound); 2]);
}

#[test]
fn pops_with_and_without_into_work_at_the_disk_reserve_until_the_disk_is_low() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.fill_queue(4, 10, None);
    for into in [None, Some(key!["match", 1])] {
        host.set_free_disk_bytes(NO_POP_BYTES, false);
        let commit = build_commit(host.generate_id(), build_pop(1, into.clone()));
        assert_eq!(get_unknown_reason(&host.execute_operation(commit)), Some(UnknownReason::DiskFull));
        for free_bytes in [NO_GROWTH_BYTES, NO_EXPIRY_BYTES] {
            host.set_free_disk_bytes(free_bytes, false);
            host.execute_mutations(vec![build_pop(1, into.clone())]).unwrap();
        }
    }
}
