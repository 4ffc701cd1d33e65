//! The specified meaning of a ranked set: its member rows, sorted. Ranks never come from the `"$rank"` rows. Those are
//! derived from the sorted members after each mutation, as `docs/reference/formats.md` defines them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kuroshio_proto::{
    BigInt, Entry, Key, KeyRange, Member, RankRead, RankResult, RankSelector, RejectionReason, ScoreMode,
    Standing, Value, key,
};
use serde_json::{Value as Json, json};
use xxhash_rust::xxh3::xxh3_64;

use super::{Model, Transaction};

struct Record {
    member: Member,
    score: i64,
    order: u64,
}

fn build_range(prefix: &Key, part: &str) -> KeyRange {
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

/// Returns all `"$rank"` rows of the sorted `records`.
fn derive_rank_rows(prefix: &Key, records: &[Record]) -> BTreeMap<Key, Value> {
    let mut rows = BTreeMap::new();
    for level in 0..=4 {
        let (level_prefix, mut count) = (prefix.append_bytes(&key!["$rank", BigInt::from(level)]), 0);
        for Record { member, score, order } in records {
            let build_key = || level_prefix.append_bytes(&key![-BigInt::from(*score), BigInt::from(*order)]);
            if level == 0 {
                rows.insert(build_key().append_bytes(member.as_key()), Value::Int(*score));
                continue;
            }
            count += 1;
            if xxh3_64(&u128::from(*order).to_le_bytes()).is_multiple_of(32_u64.pow(level)) {
                rows.insert(build_key(), Value::Int(std::mem::take(&mut count)));
            }
        }
        rows.extend((count > 0).then(|| (level_prefix.append_bytes(&key![true]), Value::Int(count))));
    }
    rows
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
        let old_score = self.get_entry(&key).map(|entry| parse_record(entry).score);
        let score = match (old_score, mode) {
            (None, _) | (_, ScoreMode::Set) => operand,
            (Some(old), ScoreMode::Max) => old.max(operand),
            (Some(old), ScoreMode::Min) => old.min(operand),
            (Some(old), ScoreMode::Add) => old.checked_add(operand).ok_or(RejectionReason::Overflow)?,
        };
        if old_score != Some(score) {
            let fields =
                json!({"order": self.versionstamp.sequence * 1000 + u64::from(index), "score": score});
            self.write_entry(&key, &Value::Json(fields.to_string().into()), None);
            self.update_rank_rows(prefix);
        }
        Ok(score)
    }

    pub(super) fn remove_score(&mut self, prefix: &Key, member: &Member) {
        let mut entries = self.list_entries(&build_range(prefix, "$member"));
        entries.retain(|entry| parse_record(entry).member == *member);
        self.remove_entries(&entries);
        self.update_rank_rows(prefix);
    }

    /// Writes the rows that differ.
    fn update_rank_rows(&mut self, prefix: &Key) {
        let mut rows =
            derive_rank_rows(prefix, &sort_records(&self.list_entries(&build_range(prefix, "$member"))));
        let mut removed_entries = self.list_entries(&build_range(prefix, "$rank"));
        removed_entries.retain(|entry| !rows.contains_key(&entry.key));
        self.remove_entries(&removed_entries);
        rows.retain(|key, value| self.get_entry(key).is_none_or(|entry| entry.value != *value));
        rows.iter().for_each(|(key, value)| self.write_entry(key, value, None));
    }
}
