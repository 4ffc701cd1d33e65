use std::collections::BTreeMap;

use proptest::prelude::*;

use super::*;
use crate::{RankResult, RankSelector, Standing, key};

#[derive(Clone, Default)]
struct Fixture {
    rows: BTreeMap<Vec<u8>, Value>,
    positions: BTreeMap<Member, Position>,
    move_count: u64,
}

/// Every seventh name is long, so that leaves have few members.
fn build_member(index: u64) -> Member {
    Member::new(format!("{index:0width$}", width = if index.is_multiple_of(7) { 500 } else { 1 }))
}

fn compute_hash(number: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes())
}

impl Fixture {
    fn move_member(&mut self, member: &Member, score: Option<i64>) -> Result<(), DamagedSet> {
        self.move_count += 1;
        let (prefix, mut new) =
            (key!["board"], score.map(|score| Position::new(score, self.move_count << 44, 999)));
        let mut tree = RankTree::new(&prefix, |key| Ok::<_, DamagedSet>(self.rows.get(key).cloned()));
        let old = tree.get_position(member)?;
        let writes = tree.move_member(member, old, new.as_mut())?;
        let written_bytes: usize =
            writes.iter().map(|(_, value)| 1000 + value.as_ref().map_or(0, Value::get_size_bytes)).sum();
        assert!(written_bytes <= compute_max_written_bytes(1000, new.is_some()));
        for (key, value) in
            writes.into_iter().chain([(build_member_key(&prefix, member), new.map(Position::to_value))])
        {
            self.rows.remove(&key[..]);
            self.rows.extend(value.map(|value| (key.to_vec(), value)));
        }
        self.positions.remove(member);
        self.positions.extend(new.map(|position| (member.clone(), position)));
        Ok(())
    }

    fn read_selection(&self, selector: RankSelector) -> Result<RankResult, DamagedSet> {
        RankTree::new(&key!["board"], |key| Ok(self.rows.get(key).cloned())).read_selection(&selector)
    }

    fn get_height(&self) -> u8 {
        let root = self.rows.get(&key!["board", "$rank", crate::BigInt::ZERO][..]);
        if let Some(Value::Bytes(root)) = root { root[0] } else { 0 }
    }

    fn assert_ranks(&self) {
        let mut sorted = Vec::from_iter(&self.positions);
        sorted.sort_by_key(|(_, position)| (std::cmp::Reverse(position.score), position.order));
        let expected =
            Vec::from_iter((1..).zip(sorted).map(|(rank, (member, position))| {
                (member.clone(), Standing { score: position.score, rank })
            }));
        let all = self.read_selection(RankSelector::Ranks { start_rank: 1, limit: u32::MAX }).unwrap();
        assert!(all.members.as_ref() == Some(&expected), "the list differs after {} moves", self.move_count);
        for (index, (member, standing)) in expected.iter().enumerate() {
            let members = Some(expected[index.saturating_sub(2)..expected.len().min(index + 3)].to_vec());
            let result =
                self.read_selection(RankSelector::Member { member: member.clone(), around: Some(2) });
            assert_eq!(result, Ok(RankResult { standing: Some(*standing), members }));
        }
    }
}

#[test]
fn ranks_are_exact_while_the_tree_grows_to_three_levels_of_branches_and_vanishes() {
    const MEMBER_COUNT: u64 = 60_000;
    let mut fixture = Fixture::default();
    let phases: [fn(u64) -> Option<i64>; 4] = [
        |index| Some(compute_hash(index) as i64),
        |index| Some((compute_hash(index) % 5) as i64 - 2),
        |index| Some(index as i64),
        |index| index.is_multiple_of(500).then_some(i64::MIN),
    ];
    for (phase_index, compute_score) in phases.into_iter().chain([(|_| None) as _]).enumerate() {
        for index in 0..MEMBER_COUNT {
            fixture.move_member(&build_member(index), compute_score(index)).unwrap();
        }
        fixture.assert_ranks();
        assert!(phase_index > 0 || fixture.get_height() == 3, "the height is {}", fixture.get_height());
    }
    assert_eq!(fixture.rows, BTreeMap::new());
}

#[test]
fn rising_scores_leave_no_rows_behind() {
    let mut fixture = Fixture::default();
    for score in 0..50_000 {
        fixture.move_member(&build_member(compute_hash(score) % 100), Some(score as i64)).unwrap();
    }
    fixture.assert_ranks();
    assert!(
        fixture.rows.len() <= 200 && fixture.get_height() == 1,
        "the set has {} rows",
        fixture.rows.len()
    );
}

#[test]
fn member_row_is_canonical_and_is_read_in_both_forms() {
    let (prefix, member) = (key!["board"], Member::new(1));
    for sequence in [1, 10_u64.pow(18), 12 * 10_u64.pow(17), 4 * 10_u64.pow(18), u64::MAX] {
        let position = Position::new(7, sequence, 0);
        let text = format!(r#"{{"order":{sequence}000,"score":7}}"#);
        let canonical = Value::from_json_text(&text).unwrap();
        assert_eq!(position.to_value(), canonical);
        for value in [Value::Json(text.into()), canonical] {
            let mut tree = RankTree::new(&prefix, |_| Ok::<_, DamagedSet>(Some(value.clone())));
            assert_eq!(tree.get_position(&member), Ok(Some(position)));
        }
    }
    for order in ["-1", "1.5", "1.25e+1", "1e+39", "1e-1", "\"1\""] {
        let value = Value::Json(format!(r#"{{"order":{order},"score":7}}"#).into());
        assert_eq!(
            RankTree::new(&prefix, |_| Ok(Some(value.clone()))).get_position(&member),
            Err(DamagedSet)
        );
    }
}

proptest! {
    #[test]
    fn overwritten_row_causes_no_panic_and_no_endless_work(
        row in prop_oneof![0..3_u64, 0..700_u64],
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 0..4),
        length in prop::option::of(0..60_usize),
    ) {
        let mut fixture = Fixture::default();
        (0..700).for_each(|index| fixture.move_member(&build_member(index), Some(index as i64 % 50)).unwrap());
        if let Some(Value::Bytes(content)) = fixture.rows.get_mut(&key!["board", "$rank", crate::BigInt::from(row)][..]) {
            let mut bytes = content.to_vec();
            changes.iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
            bytes.truncate(length.unwrap_or(usize::MAX));
            *content = bytes.into();
        }
        let result = fixture.read_selection(RankSelector::Ranks { start_rank: 1, limit: 1000 });
        prop_assert!(result.iter().flat_map(|result| &result.members).all(|members| members.len() <= 1000));
        for (index, score) in (0..700).map(|index| (index, Some(7))).chain((0..700).map(|index| (index, None))) {
            let _ = fixture.read_selection(RankSelector::Member { member: build_member(index), around: Some(3) });
            let _ = fixture.move_member(&build_member(index), score);
        }
    }
}
