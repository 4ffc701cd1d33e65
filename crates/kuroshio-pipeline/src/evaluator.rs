//! Evaluates one sequenced unit of work against the rows that earlier sequence numbers left.
//!
//! Evaluation is a pure function. It collects the writes without applying them, so a rejection has no effect.
//! If it needs a row that is not in memory it names what is [`Missing`], and is repeated after the fetch.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound;

use itertools::{EitherOrBoth, Itertools};
use kuroshio_proto::limits::{MAX_KEY_BYTES, MAX_RANGE_KEY_COUNT, MAX_RESULT_BYTES};
use kuroshio_proto::{
    Bundle, Check, Commit, Entry, Expiry, FailedCheck, Key, KeyPart, KeyRange, Mutation, MutationResult,
    Outcome, Rejection, RejectionReason, Value, Versionstamp,
};

use crate::format::row::{Row, RowValue};
use crate::read::RangeDigest;

/// Something that takes a sequence number and has a feed event.
#[derive(Debug)]
pub(crate) enum Work {
    Bundle(Bundle),
    Cancellation,
    /// A system bundle, which removes those of the keys that are past their deadline.
    Expiry(Vec<Key>),
}

/// A request for the first `row_count` stored rows of `range`.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct RangeAccess {
    pub range: KeyRange,
    pub row_count: usize,
    pub needs_values: bool,
}

/// A part of the state that [`Work`] reads or writes.
pub(crate) enum Access<'a> {
    /// A write also reads its key, because the size quota and the deadline index depend on the old row.
    Key {
        key: &'a Key,
        needs_value: bool,
    },
    Range(RangeAccess),
}

/// Data that an evaluation needs and that is not in memory.
#[derive(Debug)]
pub(crate) enum Missing {
    /// Keys, each with whether its value is needed.
    Keys(Vec<(Key, bool)>),
    Range(RangeAccess),
}

/// The rows of a range in key order.
pub(crate) type RowIterator<'a> = Box<dyn Iterator<Item = (&'a Key, &'a Row)> + 'a>;

/// The state before the evaluated sequence number, as far as it is in memory.
pub(crate) trait RowSource {
    /// Returns `None` if it is not known whether `key` has a row.
    fn get_row(&self, key: &[u8]) -> Option<Option<&Row>>;

    /// Returns a key up to which the rows of the non-empty `range` are known, and those rows.
    fn scan_rows(&self, range: &KeyRange) -> (Key, RowIterator<'_>);
}

/// The outcome and the effects of one sequence number.
#[derive(Debug)]
pub(crate) struct Evaluation {
    pub outcome: Outcome,
    pub writes: BTreeMap<Key, Option<Row>>,
    pub size_change_bytes: i64,
    /// The rows that range operations passed, live or not, as a measure of CPU time.
    pub scanned_row_count: usize,
}

impl Evaluation {
    /// Replaces the outcome with a rejection, and discards the effects.
    pub fn reject_bundle(&mut self, reason: RejectionReason) {
        let (sequence, time_ms) = (self.outcome.get_sequence(), self.outcome.get_time_ms());
        let rejection =
            Rejection { sequence, time_ms, reason, mutation_index: None, failed_checks: Vec::new() };
        self.outcome = Outcome::NotCommitted(rejection);
        self.writes.clear();
        self.size_change_bytes = 0;
    }
}

impl Work {
    /// Iterates over the keys that the mutations of a bundle name.
    pub fn iter_written_keys(&self) -> impl Iterator<Item = &Key> {
        let mutations = if let Self::Bundle(bundle) = self { &bundle.mutations[..] } else { &[] };
        mutations.iter().filter_map(|mutation| match mutation {
            Mutation::Set { key, .. } | Mutation::Delete { key } | Mutation::Counter { key, .. } => Some(key),
            _ => None,
        })
    }

    /// Visits every access that is known before evaluation.
    pub fn visit_accesses(&self, versionstamp: Versionstamp, mut visitor: impl FnMut(Access<'_>)) {
        let access_range = |range: KeyRange, row_count: u32, needs_values| {
            Access::Range(RangeAccess { range, row_count: row_count as usize, needs_values })
        };
        let bundle = match self {
            Self::Bundle(bundle) => bundle,
            Self::Cancellation => return,
            Self::Expiry(keys) => {
                return keys.iter().for_each(|key| visitor(Access::Key { key, needs_value: false }));
            }
        };
        for check in &bundle.checks {
            visitor(match check {
                Check::Versionstamp { key, .. } | Check::Equals { key, .. } | Check::Counter { key, .. } => {
                    Access::Key { key, needs_value: true }
                }
                Check::RangeUnchanged(token) => access_range(token.range.clone(), 1, false),
                Check::CountAtMost { range, .. } => access_range(range.clone(), 1, false),
            });
        }
        for (index, mutation) in bundle.mutations.iter().enumerate() {
            let mut visit_key = |key: &Key| visitor(Access::Key { key, needs_value: false });
            match mutation {
                Mutation::Set { key, .. } | Mutation::Delete { key } | Mutation::Counter { key, .. } => {
                    visit_key(key);
                }
                Mutation::Push { prefix, .. } => {
                    visit_key(&build_stamped_key(prefix, versionstamp, Some(index)))
                }
                Mutation::SetVersionstamped { prefix, .. } => {
                    visit_key(&build_stamped_key(prefix, versionstamp, None));
                }
                Mutation::DeleteRange { range } => visitor(access_range(range.clone(), 1, false)),
                Mutation::Pop { prefix, count, .. } => {
                    visitor(access_range(KeyRange::from_prefix(prefix), *count, true));
                }
            }
        }
    }

    /// Evaluates this work at `versionstamp` and the commit time `time_ms`. It ignores the size quota.
    pub fn evaluate_work(
        &self,
        source: &impl RowSource,
        versionstamp: Versionstamp,
        time_ms: u64,
    ) -> Result<Evaluation, Missing> {
        let mut transaction = Transaction {
            source,
            versionstamp,
            time_ms,
            writes: BTreeMap::new(),
            size_change_bytes: 0,
            range_key_count: 0,
            scanned_row_count: Cell::new(0),
            popped_bytes: 0,
            failed_checks: Vec::new(),
            mutation_index: None,
        };
        let results = match self {
            Self::Bundle(bundle) => transaction.execute_bundle(bundle),
            Self::Cancellation => Err(RejectionReason::Cancelled.into()),
            Self::Expiry(keys) => transaction.remove_overdue_keys(keys).map(|()| Vec::new()),
        };
        let scanned_row_count = transaction.scanned_row_count.get();
        let Transaction { writes, size_change_bytes, mutation_index, .. } = transaction;
        match results {
            Ok(results) => {
                let outcome = Outcome::Committed(Commit { versionstamp, time_ms, results });
                Ok(Evaluation { outcome, writes, size_change_bytes, scanned_row_count })
            }
            Err(Abort::Rejected(reason)) => {
                let sequence = versionstamp.sequence;
                let is_check_failure = reason == RejectionReason::CheckFailed;
                let failed_checks = if is_check_failure { transaction.failed_checks } else { Vec::new() };
                let outcome = Outcome::NotCommitted(Rejection {
                    sequence,
                    time_ms,
                    reason,
                    mutation_index,
                    failed_checks,
                });
                Ok(Evaluation { outcome, writes: BTreeMap::new(), size_change_bytes: 0, scanned_row_count })
            }
            Err(Abort::Missing(missing)) => Err(missing),
        }
    }
}

enum Abort {
    Rejected(RejectionReason),
    Missing(Missing),
}

impl From<RejectionReason> for Abort {
    fn from(reason: RejectionReason) -> Self {
        Self::Rejected(reason)
    }
}

impl Abort {
    fn for_missing_key(key: &Key, needs_value: bool) -> Self {
        Self::Missing(Missing::Keys(vec![(key.clone(), needs_value)]))
    }

    /// Fails if there is any missing key, so that one fetch loads them all.
    fn require_keys<'a>(missing_keys: impl Iterator<Item = &'a Key>, needs_value: bool) -> Result<(), Self> {
        let keys: Vec<_> = missing_keys.map(|key| (key.clone(), needs_value)).collect();
        if keys.is_empty() { Ok(()) } else { Err(Self::Missing(Missing::Keys(keys))) }
    }
}

/// The source with the writes of the earlier mutations of the same bundle on top.
struct Transaction<'a, S> {
    source: &'a S,
    versionstamp: Versionstamp,
    time_ms: u64,
    writes: BTreeMap<Key, Option<Row>>,
    size_change_bytes: i64,
    /// The live keys that count toward `MAX_RANGE_KEY_COUNT`.
    range_key_count: usize,
    scanned_row_count: Cell<usize>,
    popped_bytes: usize,
    failed_checks: Vec<FailedCheck>,
    mutation_index: Option<u32>,
}

impl<S: RowSource> Transaction<'_, S> {
    fn execute_bundle(&mut self, bundle: &Bundle) -> Result<Vec<MutationResult>, Abort> {
        for (index, check) in bundle.checks.iter().enumerate() {
            if !self.test_check(check)? {
                let entry = self.get_checked_entry(check)?;
                self.failed_checks.push(FailedCheck { index: index as u32, entry });
            }
        }
        if !self.failed_checks.is_empty() {
            return Err(RejectionReason::CheckFailed.into());
        }
        let mut results = Vec::with_capacity(bundle.mutations.len());
        for (index, mutation) in bundle.mutations.iter().enumerate() {
            self.mutation_index = Some(index as u32);
            results.push(self.apply_mutation(index, mutation)?);
        }
        Ok(results)
    }

    fn remove_overdue_keys(&mut self, keys: &[Key]) -> Result<(), Abort> {
        for key in keys {
            if self.get_stored_row(key)?.is_some_and(|row| !row.is_live_at(self.time_ms)) {
                self.write_row(key, None)?;
            }
        }
        Ok(())
    }

    fn test_check(&mut self, check: &Check) -> Result<bool, Abort> {
        Ok(match check {
            Check::Versionstamp { key, expected } => {
                self.get_live_row(key)?.map(|row| row.versionstamp) == *expected
            }
            Check::Equals { key, expected } => match self.get_live_row(key)? {
                Some(row) => row.get_value().ok_or_else(|| Abort::for_missing_key(key, true))? == expected,
                None => false,
            },
            Check::Counter { key, at_least, at_most } => {
                self.get_live_row(key)?.map_or(Some(0), get_counter).is_some_and(|counter| {
                    at_least.is_none_or(|min| counter >= min) && at_most.is_none_or(|max| counter <= max)
                })
            }
            Check::RangeUnchanged(token) => {
                let rows = self.list_live_rows(&token.range, usize::MAX, false)?;
                let mut digest = RangeDigest::default();
                rows.iter().for_each(|(key, row)| digest.add_key(key, row.versionstamp));
                self.count_range_keys(rows.len())?;
                digest.to_bytes() == token.digest
            }
            Check::CountAtMost { range, count } => {
                let max_count = *count as usize;
                let row_count = self.list_live_rows(range, max_count + 1, false)?.len();
                self.count_range_keys(row_count.min(max_count))?;
                row_count <= max_count
            }
        })
    }

    fn get_checked_entry(&self, check: &Check) -> Result<Option<Entry>, Abort> {
        match check {
            Check::Versionstamp { key, .. } | Check::Equals { key, .. } | Check::Counter { key, .. } => {
                let row = self.get_live_row(key)?;
                row.map(|row| row.to_entry(key).ok_or_else(|| Abort::for_missing_key(key, true))).transpose()
            }
            Check::RangeUnchanged(_) | Check::CountAtMost { .. } => Ok(None),
        }
    }

    fn apply_mutation(&mut self, index: usize, mutation: &Mutation) -> Result<MutationResult, Abort> {
        match mutation {
            Mutation::Set { key, value, expiry } => {
                self.write_value(key, value.clone(), self.compute_deadline_ms(*expiry))?;
                Ok(MutationResult::Empty)
            }
            Mutation::Delete { key } => self.write_row(key, None).map(|()| MutationResult::Empty),
            Mutation::DeleteRange { range } => {
                let rows = self.list_live_rows(range, usize::MAX, false)?;
                let keys: Vec<Key> = rows.into_iter().map(|(key, _)| key.clone()).collect();
                self.count_range_keys(keys.len())?;
                keys.iter().try_for_each(|key| self.write_row(key, None))?;
                Ok(MutationResult::Empty)
            }
            Mutation::Counter { key, operation, expiry } => {
                let row = self.get_live_row(key)?;
                let counter =
                    row.map(|row| get_counter(row).ok_or(RejectionReason::TypeMismatch)).transpose()?;
                let expires_at_ms = match row {
                    Some(row) if operation.keeps_expiry() => row.expires_at_ms,
                    _ => self.compute_deadline_ms(*expiry),
                };
                let counter = operation.compute_result(counter)?;
                self.write_value(key, Value::Int(counter), expires_at_ms)?;
                Ok(MutationResult::Value(Value::Int(counter)))
            }
            Mutation::Push { prefix, value, expiry }
            | Mutation::SetVersionstamped { prefix, value, expiry } => {
                let index = matches!(mutation, Mutation::Push { .. }).then_some(index);
                let key = build_stamped_key(prefix, self.versionstamp, index);
                // KV Connect specifies a plain set, which may replace an earlier one of the same bundle.
                if index.is_some() {
                    self.require_absent_key(&key)?;
                }
                self.write_value(&key, value.clone(), self.compute_deadline_ms(*expiry))?;
                Ok(MutationResult::Key(key))
            }
            Mutation::Pop { prefix, count, min_count, into } => {
                let entries = self.pop_entries(prefix, *count as usize, *min_count as usize)?;
                if let Some(into) = into {
                    self.move_entries(&entries, prefix, into)?;
                }
                Ok(MutationResult::Entries(entries))
            }
        }
    }

    fn pop_entries(&mut self, prefix: &Key, count: usize, min_count: usize) -> Result<Vec<Entry>, Abort> {
        let rows = self.list_live_rows(&KeyRange::from_prefix(prefix), count, true)?;
        if rows.len() < min_count {
            return Err(RejectionReason::TooFewEntries.into());
        }
        let popped_bytes = rows.iter().map(|(key, row)| key.len() + row.get_value_bytes()).sum::<usize>();
        if self.popped_bytes + popped_bytes > MAX_RESULT_BYTES {
            return Err(RejectionReason::ResultTooLarge.into());
        }
        Abort::require_keys(
            rows.iter().filter(|(_, row)| row.get_value().is_none()).map(|(key, _)| *key),
            true,
        )?;
        let entries: Vec<Entry> = rows.iter().filter_map(|(key, row)| row.to_entry(key)).collect();
        self.popped_bytes += popped_bytes;
        self.count_range_keys(entries.len())?;
        entries.iter().try_for_each(|entry| self.write_row(&entry.key, None))?;
        Ok(entries)
    }

    /// All `entries` are already removed, so one may take the former key of another.
    fn move_entries(&mut self, entries: &[Entry], prefix: &Key, into: &Key) -> Result<(), Abort> {
        let keys: Vec<Key> =
            entries.iter().map(|entry| into.append_bytes(&entry.key[prefix.len()..])).collect();
        if keys.iter().any(|key| key.len() > MAX_KEY_BYTES) {
            return Err(RejectionReason::ResultTooLarge.into());
        }
        Abort::require_keys(keys.iter().filter(|key| self.get_stored_row(key).is_err()), false)?;
        for (key, entry) in keys.iter().zip(entries) {
            self.require_absent_key(key)?;
            self.write_value(key, entry.value.clone(), entry.expires_at_ms)?;
        }
        Ok(())
    }

    /// Protects a key that the bundle does not name, and therefore cannot check.
    fn require_absent_key(&self, key: &Key) -> Result<(), Abort> {
        self.get_live_row(key)?.map_or(Ok(()), |_| Err(RejectionReason::KeyExists.into()))
    }

    /// Returns the row of `key` even if it is past its deadline.
    fn get_stored_row(&self, key: &Key) -> Result<Option<&Row>, Abort> {
        match self.writes.get(key) {
            Some(row) => Ok(row.as_ref()),
            None => self.source.get_row(key).ok_or_else(|| Abort::for_missing_key(key, false)),
        }
    }

    fn get_live_row(&self, key: &Key) -> Result<Option<&Row>, Abort> {
        Ok(self.get_stored_row(key)?.filter(|row| row.is_live_at(self.time_ms)))
    }

    /// Returns the first `limit` live rows of `range`. It stops one row after `MAX_RANGE_KEY_COUNT`.
    fn list_live_rows(
        &self,
        range: &KeyRange,
        limit: usize,
        needs_values: bool,
    ) -> Result<Vec<(&Key, &Row)>, Abort> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let limit = limit.min(MAX_RANGE_KEY_COUNT as usize + 1);
        let (known_end, source_rows) = self.source.scan_rows(range);
        let written_rows =
            self.writes.range::<Key, _>((Bound::Included(&range.start), Bound::Excluded(&known_end)));
        let rows: Vec<_> = source_rows
            .merge_join_by(written_rows, |stored, written| stored.0.cmp(written.0))
            .inspect(|_| self.scanned_row_count.update(|count| count + 1))
            .filter_map(|merged| match merged {
                EitherOrBoth::Left(stored) => Some(stored),
                EitherOrBoth::Right((key, row)) | EitherOrBoth::Both(_, (key, row)) => {
                    Some((key, row.as_ref()?))
                }
            })
            .filter(|(_, row)| row.is_live_at(self.time_ms))
            .take(limit)
            .collect();
        if rows.len() < limit && known_end < range.end {
            let range = KeyRange { start: known_end, end: range.end.clone() };
            // Fetches grow geometrically, so that a long run of overdue rows takes few repetitions.
            let row_count = (limit - rows.len()).max(self.scanned_row_count.get());
            return Err(Abort::Missing(Missing::Range(RangeAccess { range, row_count, needs_values })));
        }
        Ok(rows)
    }

    fn count_range_keys(&mut self, key_count: usize) -> Result<(), RejectionReason> {
        self.range_key_count += key_count;
        if self.range_key_count > MAX_RANGE_KEY_COUNT as usize {
            return Err(RejectionReason::ResultTooLarge);
        }
        Ok(())
    }

    fn compute_deadline_ms(&self, expiry: Option<Expiry>) -> Option<u64> {
        expiry.map(|expiry| match expiry {
            Expiry::AfterMs(ttl_ms) => self.time_ms.saturating_add(ttl_ms),
            Expiry::AtMs(deadline_ms) => deadline_ms,
        })
    }

    fn write_value(&mut self, key: &Key, value: Value, expires_at_ms: Option<u64>) -> Result<(), Abort> {
        let row = Row { value: RowValue::Loaded(value), versionstamp: self.versionstamp, expires_at_ms };
        self.write_row(key, Some(row))
    }

    fn write_row(&mut self, key: &Key, row: Option<Row>) -> Result<(), Abort> {
        let get_quota_bytes = |row: Option<&Row>| row.map_or(0, |row| row.get_quota_bytes(key) as i64);
        let old_row = self.get_stored_row(key)?;
        if old_row.is_some() || row.is_some() {
            self.size_change_bytes += get_quota_bytes(row.as_ref()) - get_quota_bytes(old_row);
            self.writes.insert(key.clone(), row);
        }
        Ok(())
    }
}

fn get_counter(row: &Row) -> Option<i64> {
    match row.value {
        RowValue::Loaded(Value::Int(counter)) => Some(counter),
        _ => None,
    }
}

fn build_stamped_key(prefix: &Key, versionstamp: Versionstamp, mutation_index: Option<usize>) -> Key {
    let text = match mutation_index {
        Some(index) => format!("{versionstamp}{index:04x}"),
        None => versionstamp.to_string(),
    };
    prefix.append_bytes(&Key::from_parts(&[KeyPart::String(text)]))
}
