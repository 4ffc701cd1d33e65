//! The read that follows the outcome of a commit.

use kuroshio_proto::*;

use super::host::Host;
use super::scenarios::{DATABASE, build_set, get_unknown_reason, start_host};
use crate::PipelineConfig;

/// Returns a commit that writes one row of `value_bytes`, and reads it `key_count` times.
fn build_commit(host: &mut Host, value_bytes: usize, key_count: usize) -> Operation {
    let bundle = Bundle { checks: Vec::new(), mutations: vec![build_set(key!["row"], value_bytes, None)] };
    let read = ReadRequest { keys: vec![key!["row"]; key_count], ..ReadRequest::default() };
    Operation::new_commit_with_read(host.generate_id(), bundle, Some(read))
}

fn split_reply(result: OperationResult) -> (Outcome, CommitReadResult) {
    let OutcomeReply { outcome, read } = result.unwrap().into_outcome_reply().unwrap();
    (outcome, read.unwrap())
}

#[test]
fn first_copy_reads_after_its_commit_without_a_barrier_and_a_retry_reads_again() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let commit = build_commit(&mut host, 3, 1);
    let token = host.send_request(DATABASE, commit.clone());
    host.run_evaluation();
    assert!(!host.replies.contains_key(&token));
    host.commit_entry().unwrap();
    host.run_evaluation();
    let (outcome, read) = split_reply(host.replies[&token].clone());
    assert_eq!(read.unwrap().entries[0].as_ref().unwrap().versionstamp.sequence, outcome.get_sequence());

    host.execute_mutations(vec![Mutation::Delete { key: key!["row"] }]).unwrap();
    let (repeated_outcome, read) = split_reply(host.execute_operation(commit));
    assert_eq!((repeated_outcome, read.unwrap().entries), (outcome, vec![None]));
    assert_eq!(host.pipeline.get_metrics().in_flight_bytes, 0);
}

#[test]
fn result_above_the_limit_fails_only_the_read() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    for (key_count, expected) in [(85, Ok(85)), (90, Err(UnknownReason::InvalidRequest))] {
        let commit = build_commit(&mut host, 60_000, key_count);
        let (outcome, read) = split_reply(host.execute_operation(commit));
        assert!(matches!(outcome, Outcome::Committed(_)));
        assert_eq!(read.map(|read| read.entries.len()).map_err(|error| error.reason), expected);
    }
    assert_eq!(host.budget.get_result_budget().get_reserved_bytes(), 0);
}

#[test]
fn refused_commit_releases_the_memory_of_its_read() {
    let settings = DatabaseSettings { max_commits_per_s: Some(1), ..DatabaseSettings::default() };
    let mut host = start_host(PipelineConfig::default(), settings);
    for expected_reason in [None, Some(UnknownReason::RateLimited)] {
        let commit = build_commit(&mut host, 3, 10);
        assert_eq!(get_unknown_reason(&host.execute_operation(commit)), expected_reason);
    }
    assert_eq!(host.pipeline.get_metrics().in_flight_bytes, 0);
}
