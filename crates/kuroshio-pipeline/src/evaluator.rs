//! Evaluates one sequenced unit of work against the rows that earlier sequence numbers left.
//!
//! Evaluation is a pure function. It collects the writes without applying them, so a rejection has no effect.
//! If it needs a row that is not in memory it names what is [`Missing`], and is repeated after the fetch. A range
//! operation that lacks rows continues with those that it has, so that one round of fetches serves the whole bundle.

mod claim;
mod expression;
mod lease_removal;
mod patch;
mod purge;
mod ranked_set;
mod set_protection;

use std::collections::BTreeSet;
use std::ops::Bound;

use kuroshio_proto::limits::{
    MAX_FAILED_CHECK_BYTES, MAX_KEY_BYTES, MAX_POP_COUNT, MAX_RANGE_KEY_COUNT, MAX_RESULT_BYTES,
};
use kuroshio_proto::{
    Bundle, Check, Commit, Entry, Expiry, ExpressionLocation, FailedCheck, Key, KeyRange, LoweredBundle,
    Mutation, MutationResult, Outcome, PatchFailure, Rejection, RejectionReason, Value, Versionstamp,
};
use kuroshio_state::format::lease_key::Leases;
use kuroshio_state::format::purge::PurgeSet;
use kuroshio_state::format::request_record::RequestRecord;
use kuroshio_state::format::row::{Row, RowValue, RowWrite};
use kuroshio_state::format::stamped_key::build_stamped_key;
use kuroshio_state::read::RangeDigest;
use kuroshio_state::work::{OPERATION_NS, RANGE_ROW_NS};

use self::expression::ExpressionResults;
pub(crate) use self::expression::{EXPRESSION_BYTE_NS, needs_prediction};
use self::lease_removal::LeaseRemoval;
pub(crate) use self::ranked_set::compute_score;
use self::set_protection::SetProtection;
use crate::bundle_writes::BundleWrites;
use crate::quorum_time::BatchTime;
use crate::range_set::RangeSet;

/// Something that takes a sequence number and has a feed event.
#[derive(Debug)]
pub(crate) enum Work {
    Bundle(Bundle),
    Cancellation,
    /// A system bundle, which removes those of the keys that are past their deadline or purged.
    Expiry(Vec<Key>),
}

/// A request for the first `row_count` live rows of `range`.
#[derive(Debug)]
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
    /// Keys that follow from the rows of a ranked set.
    RankedSet,
    /// Keys that follow from the named rows.
    ComputedKey,
}

/// Data that an evaluation needs and that is not in memory. It is empty if the evaluation only used up its slice.
#[derive(Debug, Default)]
pub(crate) struct Missing {
    /// Keys, each with whether its value is needed.
    pub keys: Vec<(Key, bool)>,
    pub ranges: Vec<RangeAccess>,
}

impl Missing {
    fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.ranges.is_empty()
    }
}

/// The work of one evaluation, whether or not it completes.
#[derive(Default)]
pub(crate) struct ScanWork {
    /// The length of `expired_keys` above which the evaluation stops.
    pub slice_row_count: usize,
    /// The visited rows, live or not.
    pub row_count: usize,
    /// The expired and purged rows of the source that were visited. The caller hides them, so that each is visited once.
    pub expired_keys: Vec<Key>,
    /// The limit of `work_ns`. An evaluation that needs more is rejected.
    pub max_work_ns: u64,
    pub work_ns: u64,
    /// The part that would have exceeded the limit, and was not performed.
    pub refused_ns: u64,
}

impl ScanWork {
    /// Must precede the work, unless that is small.
    fn charge_work(&mut self, work_ns: u64) -> Result<(), RejectionReason> {
        if self.work_ns + work_ns > self.max_work_ns {
            self.refused_ns = work_ns;
            return Err(RejectionReason::ResultTooLarge);
        }
        self.work_ns += work_ns;
        Ok(())
    }
}

/// The rows of a range in key order.
pub(crate) type RowIterator<'a> = Box<dyn Iterator<Item = (&'a Key, &'a Row)> + 'a>;

/// The state before the evaluated sequence number, as far as it is in memory.
pub(crate) trait RowSource {
    /// Returns `None` if it is not known whether `key` has a row.
    fn get_row(&self, key: &[u8]) -> Option<Option<&Row>>;

    /// Like [`Self::get_row`], but the value may be omitted even if it is in memory.
    fn get_row_metadata(&self, key: &[u8]) -> Option<Option<&Row>>;

    /// Returns a key up to which the live rows of the non-empty `range` are known, and rows that include them.
    fn scan_rows(&self, range: &KeyRange) -> (Key, RowIterator<'_>);
}

/// The outcome and the effects of one sequence number.
#[derive(Debug)]
pub(crate) struct Evaluation {
    pub outcome: Outcome,
    /// The number of writes that the evaluation appended to those of its batch.
    pub write_count: usize,
    pub size_change_bytes: i64,
    /// The part of `size_change_bytes` by which claims and pops lengthen the keys that they move.
    pub relocation_bytes: i64,
    /// The ranges of claimed entries that a committed bundle purges, besides those of its mutations.
    pub purged_lease_ranges: Vec<KeyRange>,
    /// What a record upload records in place of `outcome`.
    pub restored_record: Option<Box<RequestRecord>>,
    /// If the bundle has committed, its [`LoweredBundle::replacements`].
    pub replacements: Vec<Option<Mutation>>,
}

impl Evaluation {
    /// Returns the size of the keys and values in the outcome.
    pub fn measure_returned_bytes(&self) -> usize {
        let measure_entry = |entry: &Entry| entry.key.len() + entry.value.get_size_bytes();
        let measure_result = |result: &MutationResult| match result {
            MutationResult::Entries(entries) => entries.iter().map(measure_entry).sum(),
            MutationResult::Key(key) => key.len(),
            MutationResult::Value(Value::Int(_)) => 0,
            MutationResult::Value(value) => value.get_size_bytes(),
            _ => 0,
        };
        if let Some(record) = &self.restored_record {
            return record.reply.len();
        }
        match &self.outcome {
            Outcome::Committed(commit) => commit.results.iter().map(measure_result).sum(),
            Outcome::NotCommitted(rejection) => {
                rejection.failed_checks.iter().flat_map(|check| &check.entry).map(measure_entry).sum()
            }
        }
    }

    /// Returns the size of the keys, and of the values, that the evaluation has appended to `batch_writes`.
    pub fn measure_writes(&self, batch_writes: &[RowWrite]) -> (usize, usize) {
        let writes = &batch_writes[batch_writes.len() - self.write_count..];
        let key_bytes = writes.iter().map(|(key, _)| key.len()).sum();
        (key_bytes, writes.iter().flat_map(|(_, row)| row).map(Row::get_value_bytes).sum())
    }

    /// Replaces the outcome with a rejection, and discards the effects.
    pub fn reject_bundle(&mut self, reason: RejectionReason, batch_writes: &mut Vec<RowWrite>) {
        let (sequence, time_ms) = (self.outcome.get_sequence(), self.outcome.get_time_ms());
        let rejection = Rejection {
            sequence,
            time_ms,
            reason,
            mutation_index: None,
            failed_checks: Vec::new(),
            patch_failure: None,
        };
        self.outcome = Outcome::NotCommitted(rejection);
        batch_writes.truncate(batch_writes.len() - std::mem::take(&mut self.write_count));
        (self.size_change_bytes, self.relocation_bytes, self.restored_record) = (0, 0, None);
    }
}

impl Work {
    /// Iterates over the keys that the mutations of a bundle name.
    pub fn iter_written_keys(&self) -> impl Iterator<Item = &Key> {
        let mutations = if let Self::Bundle(bundle) = self { &bundle.mutations[..] } else { &[] };
        mutations.iter().filter_map(|mutation| match mutation {
            Mutation::Set { key, .. }
            | Mutation::Delete { key }
            | Mutation::Counter { key, .. }
            | Mutation::Patch { key, .. } => Some(key),
            _ => None,
        })
    }

    /// Visits every access that is known before evaluation.
    pub fn visit_accesses(
        &self,
        versionstamp: Versionstamp,
        time: BatchTime,
        mut visitor: impl FnMut(Access<'_>),
    ) {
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
                Check::Expression(_) => continue,
                Check::Scope(scope) => {
                    scope.iter_row_keys().for_each(|key| visitor(Access::Key { key, needs_value: true }));
                    continue;
                }
            });
        }
        for (index, mutation) in bundle.mutations.iter().enumerate() {
            visit_mutation_accesses(mutation, index, versionstamp, time, &mut visitor);
        }
    }

    /// Evaluates this work at `versionstamp` and `time`. It ignores the size quota, and takes no record upload.
    /// If the work commits, its writes are appended to `batch_writes`.
    pub fn evaluate_work(
        &self,
        source: &impl RowSource,
        purges: &PurgeSet,
        versionstamp: Versionstamp,
        time: BatchTime,
        scan_work: &mut ScanWork,
        batch_writes: &mut Vec<RowWrite>,
    ) -> Result<Evaluation, Missing> {
        let mut transaction = Transaction {
            source,
            purges,
            versionstamp,
            time,
            set_protection: SetProtection::default(),
            lease_removal: LeaseRemoval::default(),
            writes: BundleWrites::new(batch_writes),
            size_change_bytes: 0,
            relocation_bytes: 0,
            range_key_count: 0,
            scan_work,
            missing: Missing::default(),
            cleared_ranges: RangeSet::default(),
            live_written_keys: None,
            popped_bytes: 0,
            patched_bytes: 0,
            failed_checks: Vec::new(),
            mutation_index: None,
            patch_failure: None,
            replacements: Vec::new(),
        };
        let results = match self {
            Self::Bundle(bundle) => transaction.execute_bundle(bundle),
            Self::Cancellation => Err(RejectionReason::Cancelled.into()),
            Self::Expiry(keys) => transaction.remove_overdue_keys(keys).map(|()| Vec::new()),
        };
        let Transaction { writes, size_change_bytes, relocation_bytes, mutation_index, .. } = transaction;
        let (write_count, time_ms) = (writes.get_writes().len(), time.commit_ms);
        if results.is_err() || !transaction.missing.is_empty() {
            writes.discard_writes();
        }
        match results {
            _ if !transaction.missing.is_empty() => Err(transaction.missing),
            Ok(results) => {
                let outcome = Outcome::Committed(Commit { versionstamp, time_ms, results });
                Ok(Evaluation {
                    outcome,
                    write_count,
                    size_change_bytes,
                    relocation_bytes,
                    purged_lease_ranges: transaction.lease_removal.purged_ranges,
                    restored_record: None,
                    replacements: transaction.replacements,
                })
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
                    patch_failure: transaction.patch_failure,
                });
                Ok(Evaluation {
                    outcome,
                    write_count: 0,
                    size_change_bytes: 0,
                    relocation_bytes: 0,
                    purged_lease_ranges: Vec::new(),
                    restored_record: None,
                    replacements: Vec::new(),
                })
            }
            Err(Abort::Missing(missing)) => Err(missing),
        }
    }
}

/// A delayed entry is one whose lease ends when it is due.
fn build_delayed_prefix(prefix: &Key, delay_ms: u64, time: BatchTime) -> Key {
    Leases::new(prefix).build_prefix(time.compute_deadline_ms(Expiry::AfterMs(delay_ms)))
}

fn access_range(range: KeyRange, row_count: u32, needs_values: bool) -> Access<'static> {
    Access::Range(RangeAccess { range, row_count: row_count as usize, needs_values })
}

/// Visits the accesses of the mutation with `index` in the bundle that has `versionstamp` and `time`.
#[inline]
pub(crate) fn visit_mutation_accesses(
    mutation: &Mutation,
    index: usize,
    versionstamp: Versionstamp,
    time: BatchTime,
    visitor: &mut impl FnMut(Access<'_>),
) {
    let mut visit_key = |key: &Key| visitor(Access::Key { key, needs_value: false });
    match mutation {
        Mutation::Set { key, .. } | Mutation::Delete { key } | Mutation::Counter { key, .. } => {
            visit_key(key);
        }
        Mutation::Push { prefix, .. } => visit_key(&build_stamped_key(prefix, versionstamp, Some(index))),
        Mutation::DelayedPush { prefix, delay_ms, .. } => {
            visit_key(&build_stamped_key(
                &build_delayed_prefix(prefix, *delay_ms, time),
                versionstamp,
                Some(index),
            ));
        }
        Mutation::SetVersionstamped { prefix, .. } => {
            visit_key(&build_stamped_key(prefix, versionstamp, None));
        }
        Mutation::Patch { key, .. } => visitor(Access::Key { key, needs_value: true }),
        Mutation::SetScore { .. } | Mutation::RemoveScore { .. } => visitor(Access::RankedSet),
        Mutation::DeleteRange { range } => visitor(access_range(range.clone(), 1, false)),
        Mutation::PurgeRange { .. } | Mutation::Erase { .. } | Mutation::Return { .. } => {}
        Mutation::Computed(computed) if needs_prediction(computed) => visitor(Access::ComputedKey),
        Mutation::Computed(computed) => {
            visit_mutation_accesses(&computed.template, index, versionstamp, time, visitor)
        }
        Mutation::Claim { prefix, count, .. } => {
            visitor(access_range(Leases::new(prefix).build_range(0, u64::MAX), *count, true));
            visitor(access_range(KeyRange::from_prefix(prefix), *count, true));
        }
        Mutation::Pop { prefix, count, .. } => {
            visitor(access_range(KeyRange::from_prefix(prefix), *count, true));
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
    fn for_missing_key(key: &[u8], needs_value: bool) -> Self {
        Self::Missing(Missing { keys: vec![(Key::copy_from_slice(key), needs_value)], ranges: Vec::new() })
    }
}

/// The source with the writes of the earlier mutations of the same bundle on top.
struct Transaction<'a, S> {
    source: &'a S,
    /// Those of earlier bundles. The bundle's own are in `cleared_ranges`.
    purges: &'a PurgeSet,
    versionstamp: Versionstamp,
    time: BatchTime,
    set_protection: SetProtection,
    lease_removal: LeaseRemoval,
    writes: BundleWrites<'a>,
    size_change_bytes: i64,
    relocation_bytes: i64,
    /// The live keys that count toward `MAX_RANGE_KEY_COUNT`.
    range_key_count: usize,
    scan_work: &'a mut ScanWork,
    /// Once it is not empty the result is void, and evaluation continues only to find what else is missing.
    missing: Missing,
    /// The ranges in which only `writes` has live rows.
    cleared_ranges: RangeSet,
    /// The keys of the live rows in `writes`. Built by the first range operation.
    live_written_keys: Option<BTreeSet<Key>>,
    popped_bytes: usize,
    /// The size that counts toward `MAX_PATCHED_BYTES`.
    patched_bytes: usize,
    failed_checks: Vec<FailedCheck>,
    mutation_index: Option<u32>,
    patch_failure: Option<PatchFailure>,
    replacements: Vec<Option<Mutation>>,
}

impl<S: RowSource> Transaction<'_, S> {
    fn execute_bundle(&mut self, bundle: &Bundle) -> Result<Vec<MutationResult>, Abort> {
        let ExpressionResults { false_checks, failure, replacements } = match bundle.get_scope() {
            Some(scope) => self.evaluate_expressions(bundle, scope)?,
            None => ExpressionResults::default(),
        };
        let mut entry_bytes = 0;
        for (index, check) in bundle.checks.iter().enumerate() {
            self.scan_work.charge_work(OPERATION_NS / 2)?;
            if !self.test_check(check)? || false_checks.contains(&index) {
                let entry = self.get_checked_entry(check)?;
                entry_bytes +=
                    entry.as_ref().map_or(0, |entry| entry.key.len() + entry.value.get_size_bytes());
                if entry_bytes > MAX_FAILED_CHECK_BYTES {
                    return Err(RejectionReason::ResultTooLarge.into());
                }
                self.failed_checks.push(FailedCheck { index: index as u32, entry, is_erased: false });
            }
        }
        if !self.failed_checks.is_empty() {
            return Err(RejectionReason::CheckFailed.into());
        }
        if let Some(failure) = failure {
            if let ExpressionLocation::Condition(index) | ExpressionLocation::Field(index, _) =
                failure.location
            {
                self.mutation_index = Some(index);
            }
            return Err(RejectionReason::ExpressionFailed(failure).into());
        }
        let lowered = LoweredBundle { bundle, replacements: &replacements };
        if !replacements.is_empty() {
            self.require_computed_keys(lowered)?;
        }
        self.set_protection.is_load = bundle.get_load_id().is_some();
        let mut results = Vec::with_capacity(bundle.mutations.len());
        for (index, mutation) in lowered.iter_mutations().enumerate() {
            let Some(mutation) = mutation else {
                results.push(MutationResult::Skipped);
                continue;
            };
            self.mutation_index = Some(index as u32);
            self.scan_work.charge_work(OPERATION_NS / 2)?;
            let earlier_change_bytes = self.size_change_bytes;
            results.push(self.apply_mutation(index, mutation)?);
            match mutation {
                Mutation::Claim { .. } | Mutation::Pop { .. } => {
                    self.relocation_bytes += (self.size_change_bytes - earlier_change_bytes).max(0);
                }
                Mutation::PurgeRange { range } => self.remove_erased_leases(bundle, range)?,
                _ => {}
            }
        }
        self.verify_removals()?;
        self.replacements = replacements;
        Ok(results)
    }

    fn remove_overdue_keys(&mut self, keys: &[Key]) -> Result<(), Abort> {
        for key in keys {
            if self.get_stored_row(key)?.is_some_and(|row| !self.is_row_live(key, row)) {
                self.write_row(key, None)?;
            }
        }
        Ok(())
    }

    /// The caller has evaluated the expressions.
    fn test_check(&mut self, check: &Check) -> Result<bool, Abort> {
        Ok(match check {
            Check::Expression(_) | Check::Scope(_) => true,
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
                let rows = self.list_live_rows(&token.range, usize::MAX, false)?.0;
                let mut digest = RangeDigest::default();
                rows.iter().for_each(|(key, row)| digest.add_key(key, row.versionstamp));
                self.count_range_keys(rows.len())?;
                digest.to_bytes() == token.digest
            }
            Check::CountAtMost { range, count } => {
                let max_count = *count as usize;
                let row_count = self.list_live_rows(range, max_count + 1, false)?.0.len();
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
            Check::RangeUnchanged(_) | Check::CountAtMost { .. } | Check::Expression(_) | Check::Scope(_) => {
                Ok(None)
            }
        }
    }

    fn apply_mutation(&mut self, index: usize, mutation: &Mutation) -> Result<MutationResult, Abort> {
        match mutation {
            Mutation::Set { key, value, expiry } => {
                self.prepare_key_write(key)?;
                self.write_value(key, value.clone(), self.compute_deadline_ms(*expiry))?;
                Ok(MutationResult::Empty)
            }
            Mutation::Delete { key } => {
                self.record_key_removal(key)?;
                self.write_row(key, None).map(|()| MutationResult::Empty)
            }
            Mutation::DeleteRange { range } => {
                let (rows, listed_range) = self.list_live_rows(range, usize::MAX, false)?;
                self.remove_rows(&rows, Some(listed_range))?;
                Ok(MutationResult::Empty)
            }
            Mutation::PurgeRange { range } => self.purge_range(range).map(|()| MutationResult::Empty),
            Mutation::Erase { .. } => Ok(MutationResult::Empty),
            Mutation::Return { value } => Ok(MutationResult::Value(value.clone())),
            Mutation::Computed(_) => unreachable!("mutations[{index}] must be lowered"),
            Mutation::Counter { key, operation, expiry } => {
                self.prepare_key_write(key)?;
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
                self.require_unprotected_key(&key)?;
                // In KV Connect, a set may replace an earlier write of the same bundle.
                if index.is_some()
                    || self.get_live_row(&key)?.is_some_and(|row| row.versionstamp != self.versionstamp)
                {
                    self.require_absent_key(&key)?;
                }
                self.write_value(&key, value.clone(), self.compute_deadline_ms(*expiry))?;
                Ok(MutationResult::Key(key))
            }
            Mutation::DelayedPush { prefix, value, expiry, delay_ms } => {
                let prefix = build_delayed_prefix(prefix, *delay_ms, self.time);
                self.apply_mutation(index, &Mutation::Push { prefix, value: value.clone(), expiry: *expiry })
            }
            Mutation::Patch { key, operations } => {
                self.require_unprotected_key(key)?;
                self.collect_missing(|transaction| transaction.patch_document(key, operations))?;
                Ok(MutationResult::Empty)
            }
            Mutation::SetScore { prefix, member, score, mode } => self
                .collect_missing(|transaction| transaction.set_score(index, prefix, member, *score, *mode))
                .map(MutationResult::Score),
            Mutation::RemoveScore { prefix, member } => self
                .collect_missing(|transaction| transaction.remove_score(prefix, member))
                .map(|()| MutationResult::Empty),
            Mutation::Claim { prefix, count, min_count, lease_ms } => {
                let deadline_ms = self.time.compute_deadline_ms(Expiry::AfterMs(*lease_ms));
                self.claim_entries(prefix, *count as usize, *min_count as usize, deadline_ms)
                    .map(MutationResult::Entries)
            }
            Mutation::Pop { prefix, count, min_count, into } => {
                let rows =
                    self.pop_rows(&KeyRange::from_prefix(prefix), *count as usize, *min_count as usize)?;
                if let Some(into) = into {
                    let move_row =
                        |(key, row): &(Key, Row)| (into.append_bytes(&key[prefix.len()..]), row.clone());
                    let moved_rows = Vec::from_iter(rows.iter().map(move_row));
                    for ((key, _), (new_key, _)) in rows.iter().zip(&moved_rows) {
                        self.verify_key_move(key, new_key)?;
                    }
                    self.insert_moved_rows(&moved_rows)?;
                }
                let entries = rows.iter().filter_map(|(key, row)| row.to_entry(key)).collect();
                Ok(MutationResult::Entries(entries))
            }
        }
    }

    /// Runs `step`. If the evaluation lacks rows, it adds them to `missing` and continues with a void result.
    fn collect_missing<T: Default>(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<T, Abort>,
    ) -> Result<T, Abort> {
        match step(self) {
            Err(Abort::Missing(missing)) if !missing.is_empty() => {
                self.missing.keys.extend(missing.keys);
                self.missing.ranges.extend(missing.ranges);
                Ok(T::default())
            }
            result => result,
        }
    }

    fn pop_rows(
        &mut self,
        range: &KeyRange,
        count: usize,
        min_count: usize,
    ) -> Result<Vec<(Key, Row)>, Abort> {
        let (rows, listed_range) = self.list_live_rows(range, count, true)?;
        if rows.len() < min_count && self.missing.is_empty() {
            return Err(RejectionReason::TooFewEntries.into());
        }
        self.remove_popped_rows(&rows, Some(listed_range))?;
        Ok(rows)
    }

    fn remove_popped_rows(
        &mut self,
        rows: &[(Key, Row)],
        cleared_range: Option<KeyRange>,
    ) -> Result<(), Abort> {
        self.popped_bytes += rows.iter().map(measure_popped_row).sum::<usize>();
        if self.popped_bytes > MAX_RESULT_BYTES {
            return Err(RejectionReason::ResultTooLarge.into());
        }
        let omitted_rows = rows.iter().filter(|(_, row)| row.is_omitted());
        self.missing.keys.extend(omitted_rows.map(|(key, _)| (key.clone(), true)));
        self.remove_rows(rows, cleared_range)
    }

    /// Deletes the live `rows`. `cleared_range` has no others.
    fn remove_rows(&mut self, rows: &[(Key, Row)], cleared_range: Option<KeyRange>) -> Result<(), Abort> {
        self.count_range_keys(rows.len())?;
        rows.iter().try_for_each(|(key, _)| self.record_key_removal(key))?;
        if let Some(range) = cleared_range {
            self.cleared_ranges.add_range(range);
        }
        // A large deletion is evaluated again after each round of fetches, and its writes would be discarded.
        if !self.missing.is_empty() && rows.len() > MAX_POP_COUNT as usize {
            return Ok(());
        }
        self.scan_work.charge_work(rows.iter().map(|(key, _)| estimate_write_ns(key)).sum())?;
        self.writes.reserve_writes(rows.len());
        for (key, row) in rows {
            self.size_change_bytes -= row.get_quota_bytes(key) as i64;
            if let Some(keys) = &mut self.live_written_keys {
                keys.remove(key);
            }
            self.writes.insert_row(key, None);
        }
        Ok(())
    }

    /// Writes `rows` under their new keys. All are already removed, so one may take the former key of another.
    fn insert_moved_rows(&mut self, rows: &[(Key, Row)]) -> Result<(), Abort> {
        if rows.iter().any(|(key, _)| key.len() > MAX_KEY_BYTES) {
            return Err(RejectionReason::ResultTooLarge.into());
        }
        rows.iter().try_for_each(|(key, _)| self.require_unprotected_key(key))?;
        for (key, row) in rows {
            if self.get_stored_row(key).is_err() {
                self.missing.keys.push((key.clone(), false));
                self.writes.insert_row(key, None);
            }
            self.require_absent_key(key)?;
            self.write_row(key, Some(Row { versionstamp: self.versionstamp, ..row.clone() }))?;
        }
        Ok(())
    }

    /// Protects a key that the bundle does not name, and therefore cannot check.
    fn require_absent_key(&self, key: &Key) -> Result<(), Abort> {
        self.get_live_row(key)?.map_or(Ok(()), |_| Err(RejectionReason::KeyExists.into()))
    }

    /// Returns the row of `key` even if it is past its deadline or purged.
    fn get_stored_row(&self, key: &[u8]) -> Result<Option<&Row>, Abort> {
        match self.writes.get_row(key) {
            Some(row) => Ok(row),
            None => self.source.get_row(key).ok_or_else(|| Abort::for_missing_key(key, false)),
        }
    }

    fn get_live_row(&self, key: &[u8]) -> Result<Option<&Row>, Abort> {
        Ok(self.get_stored_row(key)?.filter(|row| self.is_row_live(key, row)))
    }

    /// Returns the first `limit` live rows of `range`, and the part of `range` that has no others. It stops one row
    /// after `MAX_RANGE_KEY_COUNT`, and where the source's rows are missing.
    fn list_live_rows(
        &mut self,
        range: &KeyRange,
        limit: usize,
        needs_values: bool,
    ) -> Result<(Vec<(Key, Row)>, KeyRange), Abort> {
        if range.is_empty() {
            return Ok((Vec::new(), range.clone()));
        }
        let (limit, time_ms) = (limit.min(MAX_RANGE_KEY_COUNT as usize + 1), self.time.commit_ms);
        let written_keys = self.live_written_keys.get_or_insert_with(|| {
            let live_writes =
                self.writes.get_writes().iter().filter(|(_, row)| is_live(row.as_ref(), time_ms));
            live_writes.map(|(key, _)| key.clone()).collect()
        });
        let mut written_rows = written_keys
            .range::<Key, _>((Bound::Included(&range.start), Bound::Excluded(&range.end)))
            .filter_map(|key| Some((key.clone(), self.writes.get_row(key)??.clone())))
            .peekable();
        // Returns whether `rows` has room for another row.
        let mut add_written_rows = |rows: &mut Vec<_>, end: &Key| {
            let earlier_rows = std::iter::from_fn(|| written_rows.next_if(|(key, _)| key < end));
            rows.extend(earlier_rows.take(limit - rows.len()));
            rows.len() < limit
        };

        let (mut rows, mut start) = (Vec::new(), range.start.clone());
        'scan: while add_written_rows(&mut rows, &start) && start < range.end {
            self.scan_work.charge_work(OPERATION_NS + start.len() as u64)?;
            if let Some((_, cleared_end)) = self.cleared_ranges.find_range(&start) {
                start = cleared_end.min(&range.end).clone();
                continue;
            }
            let next_cleared = self.cleared_ranges.find_next_range(&start);
            let end = next_cleared.map_or(&range.end, |(cleared_start, _)| cleared_start.min(&range.end));
            let segment = KeyRange { start: start.clone(), end: end.clone() };
            let (known_end, source_rows) = self.source.scan_rows(&segment);
            if known_end == start {
                self.missing.ranges.push(RangeAccess {
                    range: segment,
                    row_count: limit - rows.len(),
                    needs_values,
                });
                break;
            }
            for (key, row) in source_rows {
                if !add_written_rows(&mut rows, key) {
                    break 'scan;
                }
                self.scan_work.charge_work(RANGE_ROW_NS + key.len() as u64)?;
                self.scan_work.row_count += 1;
                if !row.is_live_at(time_ms) || self.purges.contains_row(key, row) {
                    self.scan_work.expired_keys.push(key.clone());
                    if self.scan_work.expired_keys.len() > self.scan_work.slice_row_count {
                        return Err(Abort::Missing(Missing::default()));
                    }
                } else if self.writes.get_row(key).is_none() {
                    rows.push((key.clone(), row.clone()));
                }
            }
            start = known_end;
        }
        let end = rows.last().filter(|_| rows.len() == limit).map_or(start, |(key, _)| key.get_successor());
        Ok((rows, KeyRange { start: range.start.clone(), end }))
    }

    fn count_range_keys(&mut self, key_count: usize) -> Result<(), RejectionReason> {
        self.range_key_count += key_count;
        if self.range_key_count > MAX_RANGE_KEY_COUNT as usize {
            return Err(RejectionReason::ResultTooLarge);
        }
        Ok(())
    }

    fn compute_deadline_ms(&self, expiry: Option<Expiry>) -> Option<u64> {
        expiry.map(|expiry| self.time.compute_deadline_ms(expiry))
    }

    fn write_value(&mut self, key: &Key, value: Value, expires_at_ms: Option<u64>) -> Result<(), Abort> {
        let row = Row { value: RowValue::Loaded(value), versionstamp: self.versionstamp, expires_at_ms };
        self.write_row(key, Some(row))
    }

    fn write_row(&mut self, key: &Key, row: Option<Row>) -> Result<(), Abort> {
        self.scan_work.charge_work(estimate_write_ns(key))?;
        let get_quota_bytes = |row: Option<&Row>| row.map_or(0, |row| row.get_quota_bytes(key) as i64);
        let old_row = self.writes.get_row(key).or_else(|| self.source.get_row_metadata(key));
        let old_row = old_row.ok_or_else(|| Abort::for_missing_key(key, false))?;
        if old_row.is_some() || row.is_some() {
            self.size_change_bytes += get_quota_bytes(row.as_ref()) - get_quota_bytes(old_row);
            if let Some(keys) = &mut self.live_written_keys {
                if is_live(row.as_ref(), self.time.commit_ms) {
                    keys.insert(key.clone());
                } else {
                    keys.remove(key);
                }
            }
            self.writes.insert_row(key, row);
        }
        Ok(())
    }
}

/// Includes the write to the overlay, which hashes, compares and copies `key`.
fn estimate_write_ns(key: &Key) -> u64 {
    OPERATION_NS / 2 + key.len() as u64
}

/// Returns the size that counts toward `MAX_RESULT_BYTES`.
fn measure_popped_row((key, row): &(Key, Row)) -> usize {
    key.len() + row.get_value_bytes()
}

fn is_live(row: Option<&Row>, time_ms: u64) -> bool {
    row.is_some_and(|row| row.is_live_at(time_ms))
}

fn get_counter(row: &Row) -> Option<i64> {
    match row.value {
        RowValue::Loaded(Value::Int(counter)) => Some(counter),
        _ => None,
    }
}
