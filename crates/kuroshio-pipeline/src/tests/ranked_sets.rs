//! Ranked sets with two levels of branches, compared with a sorted list.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kuroshio_proto::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::host::Host;
use super::scenarios::{DATABASE, start_host};
use crate::PipelineConfig;
use crate::job::Task;

fn build_score(member: u32, score: Option<i64>) -> Mutation {
    let (prefix, member) = (key!["board"], Member::new(member));
    match score {
        Some(score) => Mutation::SetScore { prefix, member, score, mode: ScoreMode::Add },
        None => Mutation::RemoveScore { prefix, member },
    }
}

fn read_ranks(host: &mut Host, ranks: Vec<RankRead>) -> OperationResult {
    host.execute_operation(Operation::Read(ReadRequest { ranks, ..ReadRequest::default() }))
}

/// `positions` has the score of each member, and the number of the update that set it.
fn assert_ranks(host: &mut Host, positions: &BTreeMap<u32, (Reverse<i64>, usize)>) {
    let mut sorted = Vec::from_iter(positions);
    sorted.sort_by_key(|(_, position)| **position);
    let members: Vec<_> = (1..)
        .zip(&sorted)
        .map(|(rank, (member, (score, _)))| (Member::new(**member), Standing { score: score.0, rank }))
        .collect();
    let (mut queries, mut expected) = (Vec::new(), Vec::new());
    for index in (0..members.len()).rev().step_by(97).chain((!members.is_empty()).then_some(0)) {
        let list_from = |start: usize| Some(members[start..members.len().min(index + 3)].to_vec());
        queries.push(RankRead::for_member(key!["board"], *sorted[index].0, Some(2)));
        expected.push(RankResult {
            standing: Some(members[index].1),
            members: list_from(index.saturating_sub(2)),
        });
        queries.push(RankRead::for_ranks(key!["board"], index as u64 + 1, 3));
        expected.push(RankResult { standing: None, members: list_from(index) });
    }
    for start_rank in [members.len() as u64 + 1, u64::MAX] {
        queries.push(RankRead::for_ranks(key!["board"], start_rank, 3));
        expected.push(RankResult { standing: None, members: Some(Vec::new()) });
    }
    assert_eq!(read_ranks(host, queries).unwrap().get_read().unwrap().ranks, expected);
}

#[test]
fn ranks_are_exact_while_the_tree_grows_and_vanishes() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let (mut random, mut positions) =
        (SmallRng::seed_from_u64(1), BTreeMap::<u32, (Reverse<i64>, usize)>::new());
    for bundle_index in 0..30_usize {
        let generate_mutation = |index: usize| {
            let member = random.random_range(0..8000);
            if bundle_index >= 22 || (bundle_index > 5 && random.random_ratio(1, 4)) {
                let member =
                    positions.range(member..).chain(&positions).next().map_or(member, |(member, _)| *member);
                positions.remove(&member);
                return build_score(member, None);
            }
            let amount = random.random_range(-20..20) * 2 + 1;
            let score = positions.get(&member).map_or(0, |(score, _)| score.0) + amount;
            positions.insert(member, (Reverse(score), bundle_index * 1000 + index));
            build_score(member, Some(amount))
        };
        host.execute_mutations((0..1000).map(generate_mutation).collect()).unwrap();
        assert_ranks(&mut host, &positions);
        if bundle_index % 3 == 0 {
            host.change_epoch(0);
        }
    }
    let Ok(Response::Database(status)) = host.execute_operation(Operation::Describe) else {
        panic!("expected a status")
    };
    assert_eq!((positions.len(), status.size_bytes), (0, 0));
}

/// Returns a new leader of a set in which each of 5,000 members has its name as its score. No row is cached.
fn start_cold_host() -> Host {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    for start in (0..5000).step_by(1000) {
        host.execute_mutations(
            (start..start + 1000).map(|member| build_score(member, Some(member.into()))).collect(),
        )
        .unwrap();
    }
    host.change_epoch(0);
    host.execute_mutations(vec![build_score(0, Some(-1))]).unwrap();
    host.replica.store.set_not_cached_probability(1.0);
    host
}

fn send_rank_read(host: &mut Host, member: u32) -> u64 {
    let ranks = vec![RankRead::for_member(key!["board"], member, Some(100))];
    host.send_request(
        DATABASE,
        Operation::Read(ReadRequest { ranks, consistency: Consistency::Eventual, ..Default::default() }),
    )
}

fn get_standing(host: &Host, token: u64) -> Option<Standing> {
    host.replies[&token].as_ref().unwrap().get_read().unwrap().ranks[0].standing
}

#[test]
fn cold_scores_share_their_rounds_of_fetches() {
    let mut host = start_cold_host();
    for member in (1..5000).step_by(10) {
        // The members gather in a few leaves, which therefore split.
        host.send_mutations(DATABASE, vec![build_score(member, Some(2500 - i64::from(member)))]);
    }
    let mut round_count = 0;
    host.advance_pipeline();
    let mut partition_round_count = 0;
    while !host.jobs.is_empty()
        || !host.partitions.fetches.is_empty()
        || host.pipeline.get_next_deadline_us() == Some(host.now.monotonic_us)
    {
        round_count +=
            usize::from(host.jobs.iter().any(|job| !matches!(*job.task, Task::EncodeEntry { .. })));
        partition_round_count += usize::from(!host.partitions.fetches.is_empty());
        while host.answer_fetch() {}
        // Without a turn, only the queued jobs of the same round start.
        while !host.jobs.is_empty() {
            host.finish_jobs();
            host.jobs.extend(std::iter::from_fn(|| host.pipeline.poll_job()));
        }
        host.advance_pipeline();
    }
    while host.commit_entry().is_some() {}
    host.collect_replies();
    assert!(
        // A job runs again after each round of fetches from partitions.
        host.replies.len() == 500 && round_count <= 5 + partition_round_count && partition_round_count <= 5,
        "{} replies after {round_count} rounds of jobs and {partition_round_count} of fetches",
        host.replies.len()
    );
}

#[test]
fn rank_read_sees_committed_scores_without_an_apply_and_no_uncommitted_ones() {
    let mut host = start_cold_host();
    for member in [1, 2] {
        while host.commit_entry().is_some() {}
        host.send_mutations(DATABASE, vec![build_score(member, Some(10_000))]);
        host.run_evaluation();
    }
    let tokens = [1, 2, 3000].map(|member| send_rank_read(&mut host, member));
    host.run_evaluation();
    let expected = [(10_001, 1), (2, 4999), (3000, 2001)].map(|(score, rank)| Some(Standing { score, rank }));
    assert_eq!(tokens.map(|token| get_standing(&host, token)), expected);
}

#[test]
fn extreme_scores_are_ordered_and_an_overflow_rejects_the_bundle() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let scores = [i64::MIN, i64::MAX, 0];
    host.execute_mutations(
        (0..).zip(scores).map(|(member, score)| build_score(member, Some(score))).collect(),
    )
    .unwrap();
    let overflow = vec![build_score(2, Some(1)), build_score(1, Some(1))];
    assert_eq!(host.execute_mutations(overflow), Err(RejectionReason::Overflow));
    assert_ranks(&mut host, &(0..).zip(scores.map(|score| (Reverse(score), 0))).collect());
}

#[test]
fn longest_list_of_a_cold_set_has_its_result_without_an_apply() {
    let mut host = start_cold_host();
    host.send_mutations(DATABASE, (0..5000).step_by(10).map(|member| build_score(member, Some(1))).collect());
    host.run_evaluation();
    while host.commit_entry().is_some() {}
    let ranks = vec![RankRead::for_ranks(key!["board"], 1, 10_000)];
    let request = ReadRequest { ranks, consistency: Consistency::Eventual, ..ReadRequest::default() };
    let token = host.send_request(DATABASE, Operation::Read(request));
    host.run_evaluation();
    let result = &host.replies[&token].as_ref().unwrap().get_read().unwrap().ranks[0];
    assert_eq!(result.members.as_ref().map(Vec::len), Some(5000));
}

#[test]
fn read_of_a_cold_key_and_many_ranks_beside_an_unapplied_commit_has_its_result() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.send_mutations(DATABASE, (0..1000).map(|member| build_score(member, Some(member.into()))).collect());
    host.run_evaluation();
    while host.commit_entry().is_some() {}
    host.replica.store.set_not_cached_probability(1.0);
    let request = ReadRequest {
        keys: vec![key!["profile"]],
        ranks: (0..1000).map(|member| RankRead::for_member(key!["board"], member, None)).collect(),
        consistency: Consistency::Eventual,
        ..ReadRequest::default()
    };
    let token = host.send_request(DATABASE, Operation::Read(request));
    host.run_evaluation();
    let ranks = &host.replies[&token].as_ref().unwrap().get_read().unwrap().ranks;
    assert!(ranks.iter().map(|result| result.standing.unwrap().rank).eq((1..=1000).rev()));
}
