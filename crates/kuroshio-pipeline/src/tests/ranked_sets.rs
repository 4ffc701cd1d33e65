//! Ranked sets with rows in every level, compared with a sorted list.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kuroshio_proto::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::host::Host;
use super::scenarios::{get_unknown_reason, start_host};
use crate::PipelineConfig;
use crate::format::ranked_set::{Position, TOP_LEVEL};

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
fn ranks_are_exact_while_rows_of_every_level_come_and_go() {
    let has_top_row =
        |sequence| (0..1000).any(|index| Position::new(0, sequence, index).compute_height() == TOP_LEVEL);
    let initial_sequence = (5..).find(|&sequence| has_top_row(sequence)).unwrap() - 5;
    let mut host =
        start_host(PipelineConfig::default(), DatabaseSettings { initial_sequence, ..Default::default() });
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
fn set_without_its_rank_rows_is_reported_as_damaged() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let range = KeyRange::from_prefix(&key!["board", "$rank"]);
    host.execute_mutations(vec![build_score(1, Some(1)), Mutation::DeleteRange { range }]).unwrap();
    assert_eq!(host.execute_mutations(vec![build_score(1, Some(1))]), Err(RejectionReason::TypeMismatch));
    let result = read_ranks(&mut host, vec![RankRead::for_member(key!["board"], 1, None)]);
    assert_eq!(get_unknown_reason(&result), Some(UnknownReason::Conflict));
}
