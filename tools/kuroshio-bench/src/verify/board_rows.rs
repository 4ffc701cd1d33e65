//! The rows of a database's ranked set, which its feed shows. The model's ranks never come from them.

use std::collections::BTreeMap;

use foldhash::HashMap;
use kuroshio_proto::rank_tree::{self, DamagedSet, RankTree};
use kuroshio_proto::{Key, Member, Value, key};

use super::board::Position;
use super::model::ExpectedChanges;
use crate::keys::BOARD_PREFIX;

/// A member with its old position, if it had one, and its new one.
pub type Move = (u32, Option<Position>, Position);

#[derive(Default)]
pub struct BoardRows(HashMap<Key, Value>);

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
            let (old, new) = (old.map(convert_position), convert_position(new));
            let document =
                Value::Json(serde_json::json!({"order": new.order, "score": new.score}).to_string().into());
            writes.insert(BOARD_PREFIX.append_bytes(&key!["$member", member]), (true, Some(document)));
            let mut tree = RankTree::new(&BOARD_PREFIX, |key| Ok::<_, DamagedSet>(self.0.get(key).cloned()));
            for (key, value) in
                tree.move_member(&Member::new(member), old, Some(new)).expect("only scores write the set")
            {
                let had_row = self.0.remove(&key).is_some();
                self.0.extend(value.clone().map(|value| (key.clone(), value)));
                writes.entry(key).or_insert((had_row, None)).1 = value;
            }
        }
        for (key, (had_row, value)) in writes {
            changes.add_change(key, value, None, had_row);
        }
    }
}
