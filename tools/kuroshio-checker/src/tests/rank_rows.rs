//! The decoder of `"$rank"` rows accepts the server's trees of every height, and finds each kind of damage.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kuroshio_proto::rank_tree::{DamagedSet, Position, RankTree};
use kuroshio_proto::{BigInt, Key, Member, Value, key};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{RankEntry, decode_rank_rows};

#[derive(Default)]
struct RankedSet {
    rows: BTreeMap<Key, Value>,
    positions: BTreeMap<u32, Position>,
}

/// A leaf holds few of these names, so a small set has a high tree.
fn build_member(number: u32) -> Member {
    Member::new(format!("{number:0100}"))
}

fn build_row_key(row: u32) -> Key {
    key!["board", "$rank", BigInt::from(row)]
}

impl RankedSet {
    fn move_member(&mut self, number: u32, mut new: Option<Position>) {
        let old = self.positions.remove(&number);
        self.positions.extend(new.map(|position| (number, position)));
        let get_value = |key: &[u8]| Ok::<_, DamagedSet>(self.rows.get(key).cloned());
        let writes =
            RankTree::new(&key!["board"], get_value).move_member(&build_member(number), old, new.as_mut());
        for (key, value) in writes.unwrap() {
            self.rows.remove(&key);
            self.rows.extend(value.map(|value| (key, value)));
        }
    }

    fn list_entries(&self) -> Vec<RankEntry> {
        let mut entries = Vec::from_iter(self.positions.iter().map(|(&number, position)| RankEntry {
            member: build_member(number).as_key().clone(),
            score: position.score,
            order: position.order,
        }));
        entries.sort_by_key(|entry| (Reverse(entry.score), entry.order));
        entries
    }
}

#[test]
fn rows_of_a_set_that_grows_to_three_levels_and_shrinks_decode_to_its_members() {
    const MEMBER_COUNT: u32 = 2000;
    let (mut set, mut random) = (RankedSet::default(), SmallRng::seed_from_u64(1));
    for order in 0..10_000 {
        let scores = [random.random_range(-50..50), random.random(), i64::MIN, i64::MAX];
        let position = Position { score: scores[random.random_range(0..4)], order: order << 60 };
        set.move_member(random.random_range(0..MEMBER_COUNT), random.random_ratio(9, 10).then_some(position));
        if order < 500 || order % 50 == 0 {
            assert_eq!(decode_rank_rows(&set.rows), Ok(set.list_entries()));
        }
    }
    assert!(matches!(&set.rows[&build_row_key(0)], Value::Bytes(root) if root[0] == 2));
    for number in 0..MEMBER_COUNT {
        set.move_member(number, None);
        if number % 50 == 0 || MEMBER_COUNT - number < 200 {
            assert_eq!(decode_rank_rows(&set.rows), Ok(set.list_entries()));
        }
    }
}

#[test]
fn each_kind_of_damage_is_found() {
    let mut set = RankedSet::default();
    (0..12).for_each(|number| set.move_member(number, Some(Position { score: number.into(), order: 0 })));
    for (row, index, byte, expected_message) in [
        (1, 0, 9, "and the count 9"),
        (0, 25, 99, "has the separator"),
        (0, 0, 2, "has the height 0"),
        (0, 19, 100, "row 100 is absent"),
        (2, 0, 2, "the next id is 2"),
        (4, 1, 0, "out of order"),
    ] {
        let (mut rows, key) = (set.rows.clone(), build_row_key(row));
        let Value::Bytes(content) = &rows[&key] else { panic!("row {row} has no bytes") };
        let mut content = content.to_vec();
        content[index] = byte;
        rows.insert(key, content.into());
        let message = decode_rank_rows(&rows).unwrap_err();
        assert!(
            message.contains(expected_message),
            "the message is {message:?}, expected {expected_message:?}"
        );
    }
    set.rows.insert(build_row_key(3), vec![1].into());
    assert_eq!(decode_rank_rows(&set.rows), Err("row 3 belongs to no node".into()));
}
