//! The order of a token fence and the requests that it refuses.

use kuroshio_proto::*;

use super::host::{Host, build_route};
use super::scenarios::{DATABASE, start_host};

const SECRET: SecretId = SecretId(1);

/// Returns the token of the reply.
fn send_authenticated(host: &mut Host, token: u64, secret: SecretId, operation: Operation) -> u64 {
    let authentication = Some(Authentication { secret, sequence: 1 });
    let route = FencedRoute { authentication, ..build_route(DATABASE) };
    host.pipeline.handle_fenced_request(
        host.now,
        ReplyAddress { node: NodeId(1), token },
        route,
        u32::MAX,
        operation,
    );
    token
}

fn build_commit(request_id: &str) -> Operation {
    let checks = vec![Check::Versionstamp { key: key![request_id], expected: None }];
    Operation::new_commit(request_id.parse().unwrap(), Bundle { checks, mutations: Vec::new() })
}

fn send_fence(host: &mut Host) -> u64 {
    let fences = FenceSet::new(0, [(FenceSubject::InvalidSecret(SECRET), 2)]);
    host.send_request(DatabaseId::TOKEN_FENCES, Operation::MergeFences { fences, known_checksum: 0 })
}

fn get_reason(host: &Host, token: u64) -> Option<UnknownReason> {
    match &host.replies[&token] {
        Ok(_) => None,
        Err(RequestError::Unknown(error)) => Some(error.reason),
        Err(error) => panic!("the reply is {error:?}, expected a valid request"),
    }
}

#[test]
fn fence_is_answered_once_it_is_durable_and_applies_to_the_first_requests_of_the_next_epoch() {
    let mut host = start_host(Default::default(), DatabaseSettings::default());
    let fence = send_fence(&mut host);
    host.run_evaluation();
    while host.confirm_barrier().is_some() {}
    host.run_evaluation();
    assert!(!host.replies.contains_key(&fence));
    host.run_until_idle();
    assert_eq!(get_reason(&host, fence), None);

    host.change_epoch(0);
    host.replica.store.set_not_cached_probability(1.0);
    let tokens = [
        send_authenticated(&mut host, 100, SECRET, build_commit("fenced")),
        send_authenticated(&mut host, 101, SECRET, Operation::Read(ReadRequest::default())),
        send_authenticated(&mut host, 102, SecretId(2), build_commit("valid")),
    ];
    host.run_until_idle();
    let refusal = Some(UnknownReason::Unauthenticated);
    assert_eq!(tokens.map(|token| get_reason(&host, token)), [refusal, refusal, None]);
    assert_eq!(host.pipeline.get_stamped_sequence(DATABASE), 1);
}

#[test]
fn fence_is_not_confirmed_before_a_stamped_write_that_waits_for_its_rows() {
    let mut host = start_host(Default::default(), DatabaseSettings::default());
    host.replica.store.set_not_cached_probability(1.0);
    let commit = send_authenticated(&mut host, 100, SECRET, build_commit("stamped"));
    // The lookup of the id precedes the stamp, and the fetch follows it.
    host.advance_pipeline();
    host.finish_jobs();
    host.advance_pipeline();
    assert_eq!(host.pipeline.get_stamped_sequence(DATABASE), 1);
    let fetches = std::mem::take(&mut host.jobs);
    let early_fence = send_fence(&mut host);
    host.run_until_idle();
    assert_eq!(get_reason(&host, early_fence), Some(UnknownReason::Unavailable));

    host.jobs = fetches;
    host.run_until_idle();
    let late_fence = send_fence(&mut host);
    host.run_until_idle();
    assert_eq!([commit, late_fence].map(|token| get_reason(&host, token)), [None, None]);
}
