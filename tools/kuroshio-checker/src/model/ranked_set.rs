//! The specified meaning of a ranked set: its member rows, sorted. Ranks never come from the `"$rank"` rows. Those
//! appear in the feed and in range reads, so the model keeps them with the server's `RankTree`, and verifies them with a
//! decoder of its own.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use kuroshio_proto::rank_tree::{DamagedSet, Position, RankTree};
use kuroshio_proto::{
    Bundle, Entry, Key, KeyRange, Member, Mutation, RankRead, RankResult, RankSelector, RejectionReason,
    ScoreMode, Standing, Value, key,
};
use serde_json::{Value as Json, json};

use super::{Model, Transaction};
use crate::{RankEntry, decode_rank_rows};

struct Record {
    member: Member,
    score: i64,
    order: u64,
}

pub(super) fn build_range(prefix: &Key, part: &str) -> KeyRange {
    KeyRange::from_prefix(&prefix.append_bytes(&key![part]))
}

fn parse_record(entry: &Entry) -> Record {
    let Value::Json(text) = &entry.value else { panic!("the member row is {entry:?}, expected JSON") };
    let fields: Json = serde_json::from_slice(text).expect("a JSON value is valid");
    let part = entry.key.decode_parts().ok().and_then(|mut parts| parts.pop());
    match (part, fields["score"].as_i64(), fields["order"].as_u64()) {
        (Some(part), Some(score), Some(order)) => Record { member: Member::new(part), score, order },
        _ => panic!("the member row is {entry:?}, expected a score and an order"),
    }
}

fn sort_records<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<Record> {
    let mut records: Vec<_> = entries.into_iter().map(parse_record).collect();
    records.sort_by_key(|record| (Reverse(record.score), record.order));
    records
}

impl Model {
    /// Answers a query of a ranked set.
    pub fn read_ranks(&self, read: &RankRead) -> RankResult {
        let records = sort_records(self.list_entries(&build_range(&read.prefix, "$member")));
        let mut members: Vec<_> = (1..)
            .zip(records)
            .map(|(rank, record)| (record.member, Standing { score: record.score, rank }))
            .collect();
        match &read.selector {
            RankSelector::Member { member, around } => {
                let standing =
                    members.iter().find(|(other, _)| other == member).map(|(_, standing)| *standing);
                let list_neighbors = |(standing, around): (Standing, u32)| {
                    members.retain(|(_, other)| other.rank.abs_diff(standing.rank) <= around.into());
                    members
                };
                RankResult { standing, members: standing.zip(*around).map(list_neighbors) }
            }
            RankSelector::Ranks { start_rank, limit } => {
                members.retain(|(_, standing)| standing.rank >= *start_rank);
                members.truncate(*limit as usize);
                RankResult { standing: None, members: Some(members) }
            }
        }
    }
}

impl Transaction<'_> {
    pub(super) fn set_score(
        &mut self,
        index: u32,
        prefix: &Key,
        member: &Member,
        operand: i64,
        mode: ScoreMode,
    ) -> Result<i64, RejectionReason> {
        let key = prefix.append_bytes(&key!["$member"]).append_bytes(member.as_key());
        let old = self.get_entry(&key).map(parse_record);
        let old_score = old.as_ref().map(|record| record.score);
        let score = match (old_score, mode) {
            (None, _) | (_, ScoreMode::Set) => operand,
            (Some(old), ScoreMode::Max) => old.max(operand),
            (Some(old), ScoreMode::Min) => old.min(operand),
            (Some(old), ScoreMode::Add) => old.checked_add(operand).ok_or(RejectionReason::Overflow)?,
        };
        if old_score != Some(score) {
            let order = self.versionstamp.sequence * 1000 + u64::from(index);
            let fields = json!({"order": order, "score": score});
            self.write_entry(&key, &Value::Json(fields.to_string().into()), None);
            self.update_rank_rows(prefix, member, old, Some(Position { order: order.into(), score }));
        }
        Ok(score)
    }

    pub(super) fn remove_score(&mut self, prefix: &Key, member: &Member) {
        let mut entries = self.list_entries(&build_range(prefix, "$member"));
        entries.retain(|entry| parse_record(entry).member == *member);
        self.remove_entries(&entries);
        for entry in &entries {
            self.update_rank_rows(prefix, member, Some(parse_record(entry)), None);
        }
    }

    /// Panics unless the `"$rank"` rows of each set whose scores `bundle` has changed list exactly its members.
    pub(super) fn verify_rank_rows(&self, bundle: &Bundle) {
        let prefixes = BTreeSet::from_iter(bundle.mutations.iter().filter_map(|mutation| match mutation {
            Mutation::SetScore { prefix, .. } | Mutation::RemoveScore { prefix, .. } => Some(prefix),
            _ => None,
        }));
        for prefix in prefixes {
            let [members, rows] =
                ["$member", "$rank"].map(|part| self.list_entries(&build_range(prefix, part)));
            let expected = sort_records(&members).into_iter().map(|Record { member, score, order }| {
                RankEntry { member: member.as_key().clone(), score, order: order.into() }
            });
            let entries = decode_rank_rows(rows.iter().map(|entry| (&entry.key, &entry.value)));
            assert_eq!(
                entries,
                Ok(expected.collect()),
                "the server's RankTree wrote wrong rows under {prefix:?}"
            );
        }
    }

    fn update_rank_rows(
        &mut self,
        prefix: &Key,
        member: &Member,
        old: Option<Record>,
        mut new: Option<Position>,
    ) {
        let get_value = |key: &[u8]| {
            Ok::<_, DamagedSet>(self.get_entry(&Key::copy_from_slice(key)).map(|entry| entry.value.clone()))
        };
        let old = old.map(|Record { score, order, .. }| Position { order: order.into(), score });
        let writes = RankTree::new(prefix, get_value).move_member(member, old, new.as_mut());
        for (key, value) in writes.expect("no other mutation writes a part of a set") {
            match value {
                Some(value) => self.write_entry(&key, &value, None),
                None => self.remove_entries(&Vec::from_iter(self.get_entry(&key).cloned())),
            }
        }
    }
}
