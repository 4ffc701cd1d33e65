//! A bundle stays within its footprint and fits in one message, whatever the rows that it meets.

use bytes::Bytes;
use kuroshio_proto::limits::{MAX_OUTPUT_BYTES, MAX_VALUE_BYTES};
use kuroshio_proto::rank_tree::{MAX_ROW_BYTES, Position, build_member_key};
use kuroshio_proto::*;

use super::host::Host;
use super::scenarios::{DATABASE, build_set, start_host};
use crate::PipelineConfig;

const OLD_POSITION: Position = Position { score: -1000, order: 1 };

fn start_default_host() -> Host {
    start_host(PipelineConfig::default(), DatabaseSettings::default())
}

fn build_prefix(index: usize) -> Key {
    key![format!("{index:500}")]
}

fn build_score(prefix: Key, member: u32) -> Mutation {
    Mutation::SetScore { prefix, member: Member::new(member), score: 1000, mode: ScoreMode::Set }
}

/// Returns the writes of a tree of the greatest height, in which a new score of member 0 splits every node of one path and
/// changes every count of another. Each row of counts has `padding_bytes` of surplus counts.
fn build_tallest_tree(prefix: &Key, padding_bytes: usize) -> Vec<Mutation> {
    let encode_entry = |position: Position, member: &[u8]| {
        codec::encode(&(position.score, position.order, Bytes::copy_from_slice(member))).to_vec()
    };
    let filler = (0..10).flat_map(|order| encode_entry(Position { score: -2000, order }, &[7; 550]));
    let filler = Vec::from_iter(filler);
    let old_entry = encode_entry(OLD_POSITION, Member::new(0).as_key());
    let mut rows = vec![
        (2, vec![100]),
        (10, [&[0], &filler[..]].concat()),
        (40, [&[0], &old_entry[..], &filler].concat()),
    ];
    let mut add_branch = |row: u64, height: u64, child_rows: Vec<u64>| {
        let children = (0_u128..)
            .zip(&child_rows)
            .flat_map(|(order, row)| [&[0; 8], &order.to_le_bytes()[..10], &row.to_le_bytes()[..6]].concat());
        rows.push((row, [height as u8].into_iter().chain(children).collect()));
        let counts = [codec::encode(&100_000_u64).to_vec(), vec![2; child_rows.len() - 1 + padding_bytes]];
        rows.push((row + 1, counts.concat()));
    };
    for height in 1..=7 {
        let child_rows = [vec![8 + 2 * height; 127], vec![38 + 2 * height]].concat();
        add_branch(if height == 7 { 0 } else { 10 + 2 * height }, height, child_rows);
        add_branch(40 + 2 * height, height, vec![38 + 2 * height]);
    }
    let rows = rows.into_iter().map(|(row, content)| {
        (prefix.append_bytes(&key!["$rank", BigInt::from(row)]), Value::Bytes(content.into()))
    });
    let rows = rows.chain([(build_member_key(prefix, &Member::new(0)), OLD_POSITION.to_value())]);
    rows.map(|(key, value)| Mutation::Set { key, value, expiry: None }).collect()
}

#[test]
fn score_and_query_of_a_set_with_surplus_counts_report_the_damage() {
    for padding_bytes in [0, 1, MAX_ROW_BYTES - 200] {
        let mut host = start_default_host();
        host.execute_mutations(build_tallest_tree(&key!["board"], padding_bytes)).unwrap();
        let ranks = vec![RankRead::for_member(key!["board"], 0, None)];
        let read = host.execute_operation(Operation::Read(ReadRequest { ranks, ..ReadRequest::default() }));
        let rejection = host.execute_mutations(vec![build_score(key!["board"], 0)]).err();
        assert_eq!(rejection, (padding_bytes > 0).then_some(RejectionReason::TypeMismatch));
        assert_eq!(read.is_ok(), padding_bytes == 0, "{read:?}");
    }
}

#[test]
fn bundle_above_the_output_limit_is_rejected_and_has_no_entry_of_that_size() {
    let mut host = start_default_host();
    for index in 0..500 {
        host.execute_mutations(build_tallest_tree(&build_prefix(index), 0)).unwrap();
    }
    for start in (0..10_000).step_by(500) {
        let build_key = |index: u32| key!["long", format!("{index:2030}")];
        host.execute_mutations(
            (start..start + 500).map(|index| build_set(build_key(index), 1, None)).collect(),
        )
        .unwrap();
    }
    let deletion = Mutation::DeleteRange { range: KeyRange::from_prefix(&key!["long"]) };
    let scores = Vec::from_iter((0..500).map(|index| build_score(build_prefix(index), 0)));
    let token = host.send_mutations(DATABASE, [scores.clone(), vec![deletion.clone()]].concat());
    host.run_evaluation();
    assert!(host.proposed.iter().all(|entry| entry.len() < MAX_OUTPUT_BYTES / 64));
    host.run_until_idle();
    let outcome = host.replies[&token].as_ref().unwrap().get_outcome().unwrap();
    assert!(matches!(
        outcome,
        Outcome::NotCommitted(Rejection { reason: RejectionReason::ResultTooLarge, .. })
    ));
    // Each part alone is within the limit.
    host.execute_mutations(scores).unwrap();
    host.execute_mutations(vec![deletion]).unwrap();
}

#[test]
fn enlarged_member_row_is_damaged_and_is_not_fetched() {
    for padding_bytes in [100, MAX_VALUE_BYTES - 100] {
        let mut host = start_default_host();
        let text = format!(r#"{{"order":1,"padding":"{}","score":1000}}"#, "x".repeat(padding_bytes));
        for member in 0..100 {
            let key = build_member_key(&key!["board"], &Member::new(member));
            let value = Value::Json(text.clone().into());
            host.execute_mutations(vec![Mutation::Set { key, value, expiry: None }]).unwrap();
        }
        host.change_epoch(0);
        // The prefetch of the bundle omits the later values.
        let scores = (0..100).map(|member| build_score(key!["board"], member));
        let token = host.send_mutations(DATABASE, scores.collect());
        host.run_evaluation();
        assert!(host.budget.get_in_flight_bytes() < 4 << 20, "{:?}", host.pipeline.get_metrics());
        host.run_until_idle();
        let outcome = host.replies[&token].as_ref().unwrap().get_outcome().unwrap();
        assert!(matches!(
            outcome,
            Outcome::NotCommitted(Rejection { reason: RejectionReason::TypeMismatch, .. })
        ));
    }
}
