//! The rows of a database's ranked set, which its feed shows. The model's ranks never come from them.

use std::collections::BTreeMap;

use foldhash::HashMap;
use kuroshio_checker::decode_rank_rows;
use kuroshio_proto::rank_tree::{self, DamagedSet, RankTree};
use kuroshio_proto::{Key, Member, Value, key};

use super::board::Position;
use super::model::ExpectedChanges;
use crate::keys::BOARD_PREFIX;

/// A member with its old position, if it had one, and its new one.
pub type Move = (u32, Option<Position>, Position);

#[derive(Default)]
pub struct BoardRows {
    /// The `"$rank"` rows, which the server's `RankTree` lays out.
    rows: HashMap<Key, Value>,
    member_count: usize,
    move_count: usize,
    /// The `move_count` at which the rows were last decoded. That takes linear time, so it waits for twice the moves.
    verified_move_count: usize,
}

impl BoardRows {
    /// Applies the `moves` of one committed bundle, and adds the rows that they write to `changes`.
    pub fn apply_moves(&mut self, moves: &[Move], changes: &mut ExpectedChanges) {
        let convert_position = |(score, sequence, index): Position| rank_tree::Position {
            score: score.0,
            order: u128::from(sequence) * 1000 + u128::from(index),
        };
        // Whether the key had a row before the bundle, and its last value.
        let mut writes = BTreeMap::new();
        for &(member, old, new) in moves {
            let (old, mut new) = (old.map(convert_position), convert_position(new));
            let document =
                Value::Json(serde_json::json!({"order": new.order, "score": new.score}).to_string().into());
            writes.insert(BOARD_PREFIX.append_bytes(&key!["$member", member]), (true, Some(document)));
            let mut tree =
                RankTree::new(&BOARD_PREFIX, |key| Ok::<_, DamagedSet>(self.rows.get(key).cloned()));
            for (key, value) in tree
                .move_member(&Member::new(member), old, Some(&mut new))
                .expect("only scores write the set")
            {
                let had_row = self.rows.remove(&key).is_some();
                self.rows.extend(value.clone().map(|value| (key.clone(), value)));
                writes.entry(key).or_insert((had_row, None)).1 = value;
            }
        }
        for (key, (had_row, value)) in writes {
            changes.add_change(key, value, None, had_row);
        }
        self.member_count += moves.iter().filter(|(_, old, _)| old.is_none()).count();
        self.move_count += moves.len();
        if self.move_count > 2 * self.verified_move_count {
            self.verified_move_count = self.move_count;
            let member_count = decode_rank_rows(&self.rows).map(|entries| entries.len());
            assert_eq!(member_count, Ok(self.member_count), "the server's RankTree wrote wrong rows");
        }
    }
}
