//! The serial model of one database: an ordered map, and the specified meaning of each check and mutation.
//!
//! The map holds what a consumer of the feed would hold, so an expired or purged key stays in it until the feed removes
//! it. Checks, mutations and reads see only the keys that are live at the commit time.

pub(crate) mod claim;
mod expression;
mod patch;
mod purge;
mod ranked_set;
mod set_protection;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use kuroshio_proto::{
    Bounds, Bundle, Change, Check, Commit, CounterOperation, Entry, Expiry, ExpressionLocation, FailedCheck,
    Key, KeyPart, KeyRange, Mutation, MutationResult, Outcome, PatchFailure, RangeToken, Rejection,
    RejectionReason, Value, Versionstamp, key,
};

pub use self::expression::Interpreter;
use self::set_protection::SetProtection;

/// The final state of each key that a bundle wrote or removed.
pub(crate) type Writes = BTreeMap<Key, Option<Entry>>;

/// The times that determine the deadlines of a bundle. Both equal its commit time if the clocks agree.
#[derive(Clone, Copy)]
pub(crate) struct DeadlineTimes {
    pub ttl_start_ms: u64,
    /// A later `Expiry::AtMs` has not passed, so its key outlives the commit time.
    pub confirmed_ms: u64,
}

/// The state of one database at one sequence number.
#[derive(Debug, Clone, Default)]
pub struct Model {
    /// The time by which leases end, minus the commit time.
    pub confirmed_offset_ms: i64,
    /// The same for [`DeadlineTimes::ttl_start_ms`].
    pub ttl_delay_ms: u64,
    /// The stored entries, including those that are expired or purged, and not removed yet.
    pub entries: BTreeMap<Key, Entry>,
    /// The versionstamp that each purged key of `entries` had at its purge.
    purged_versions: BTreeMap<Key, Versionstamp>,
    /// The content that each range token described when it was read. The server's digest is opaque.
    token_contents: BTreeMap<(Key, Key, [u8; 16]), u64>,
    /// The commit time of the current sequence number.
    pub time_ms: u64,
}

impl Model {
    fn is_live(&self, entry: &Entry) -> bool {
        entry.expires_at_ms.is_none_or(|deadline_ms| deadline_ms > self.time_ms)
            && self.purged_versions.get(&entry.key) != Some(&entry.versionstamp)
    }

    /// Returns the entry of `key` if it is live.
    pub fn get_entry(&self, key: &Key) -> Option<&Entry> {
        self.entries.get(key).filter(|entry| self.is_live(entry))
    }

    /// Returns the live entries of `range` in key order.
    pub fn list_entries(&self, range: &KeyRange) -> Vec<&Entry> {
        if range.is_empty() {
            return Vec::new();
        }
        let entries = self.entries.range::<Key, _>(&range.start..&range.end).map(|(_, entry)| entry);
        entries.filter(|entry| self.is_live(entry)).collect()
    }

    /// Hashes the keys and versionstamps of the live entries of `range`.
    pub fn compute_content_hash(&self, range: &KeyRange) -> u64 {
        let mut hasher = DefaultHasher::new();
        for entry in self.list_entries(range) {
            (&entry.key, entry.versionstamp).hash(&mut hasher);
        }
        hasher.finish()
    }

    /// Binds `token` to the `content_hash` that its range had when it was read. Returns false if it is bound to other
    /// content.
    pub fn register_token(&mut self, token: &RangeToken, content_hash: u64) -> bool {
        *self.token_contents.entry(build_token_key(token)).or_insert(content_hash) == content_hash
    }

    /// Evaluates and applies `bundle`, or a cancellation if it is `None`. Returns the outcome and the feed's changes.
    pub fn execute_request(
        &mut self,
        bundle: Option<&Bundle>,
        versionstamp: Versionstamp,
    ) -> (Outcome, Vec<Change>) {
        let Some(bundle) = bundle else {
            let rejection = self.build_rejection(versionstamp.sequence, RejectionReason::Cancelled);
            return (Outcome::NotCommitted(rejection), Vec::new());
        };
        let (outcome, writes) = self.evaluate_bundle(bundle, versionstamp);
        let changes = convert_to_changes(writes);
        if matches!(outcome, Outcome::Committed(_)) {
            self.purge_ranges(bundle);
        }
        self.apply_changes(&changes, versionstamp);
        (outcome, changes)
    }

    /// Returns a rejection at the current commit time that names no check or mutation.
    pub fn build_rejection(&self, sequence: u64, reason: RejectionReason) -> Rejection {
        Rejection {
            sequence,
            time_ms: self.time_ms,
            reason,
            mutation_index: None,
            failed_checks: Vec::new(),
            patch_failure: None,
        }
    }

    /// Returns the outcome and the writes of `bundle`, without applying them.
    pub(crate) fn evaluate_bundle(&self, bundle: &Bundle, versionstamp: Versionstamp) -> (Outcome, Writes) {
        let confirmed_ms = self.time_ms.saturating_add_signed(self.confirmed_offset_ms);
        let times = DeadlineTimes { ttl_start_ms: self.time_ms + self.ttl_delay_ms, confirmed_ms };
        self.evaluate_bundle_with(bundle, versionstamp, times)
    }

    pub(crate) fn evaluate_bundle_with(
        &self,
        bundle: &Bundle,
        versionstamp: Versionstamp,
        times: DeadlineTimes,
    ) -> (Outcome, Writes) {
        let (sequence, time_ms) = (versionstamp.sequence, self.time_ms);
        let reject_bundle = |reason, mutation_index, failed_checks| {
            let rejection =
                Rejection { mutation_index, failed_checks, ..self.build_rejection(sequence, reason) };
            (Outcome::NotCommitted(rejection), Writes::new())
        };
        let (interpreter, mut check_failure) = (self.build_interpreter(bundle), None);
        let evaluate_check = |(index, check): (u32, &Check)| match (check, &interpreter) {
            (Check::Expression(expression), Some(interpreter)) => {
                let result = interpreter.test_condition(expression, ExpressionLocation::Check(index));
                check_failure = check_failure.or(result.err());
                (result == Ok(false)).then_some(FailedCheck { index, entry: None, is_erased: false })
            }
            _ => self.evaluate_check(index, check),
        };
        let failed_checks: Vec<_> = (0..).zip(&bundle.checks).filter_map(evaluate_check).collect();
        if !failed_checks.is_empty() {
            return reject_bundle(RejectionReason::CheckFailed, None, failed_checks);
        }
        let lowering = interpreter
            .map(|interpreter| check_failure.map_or_else(|| interpreter.lower_bundle(bundle), Err));
        let bundle = match &lowering {
            None => bundle,
            Some(Ok(lowered)) => lowered,
            Some(Err(failure)) => {
                let mutation_index = match failure.location {
                    ExpressionLocation::Check(_) => None,
                    ExpressionLocation::Condition(index) | ExpressionLocation::Field(index, _) => Some(index),
                };
                return reject_bundle(
                    RejectionReason::ExpressionFailed(*failure),
                    mutation_index,
                    Vec::new(),
                );
            }
        };
        let mut transaction = Transaction {
            model: self,
            versionstamp,
            times,
            writes: Writes::new(),
            purged_ranges: Vec::new(),
            patch_failure: None,
        };
        let mut protection = SetProtection::default();
        let mut results = Vec::new();
        for (index, mutation) in (0..).zip(&bundle.mutations) {
            match protection.apply_mutation(&mut transaction, index, mutation) {
                Ok(result) => results.push(result),
                Err((reason @ RejectionReason::PatchFailed, index)) => {
                    let (mutation_index, patch_failure) = (Some(index), transaction.patch_failure);
                    let rejection =
                        Rejection { mutation_index, patch_failure, ..self.build_rejection(sequence, reason) };
                    return (Outcome::NotCommitted(rejection), Writes::new());
                }
                Err((reason, index)) => return reject_bundle(reason, Some(index), Vec::new()),
            }
            if let Mutation::PurgeRange { range } = mutation {
                transaction.remove_erased_leases(bundle, range);
            }
        }
        if let Err((reason, index)) = protection.require_complete_sets(|_| true) {
            return reject_bundle(reason, Some(index), Vec::new());
        }
        transaction.verify_rank_rows(bundle);
        (Outcome::Committed(Commit { versionstamp, time_ms, results }), transaction.writes)
    }

    fn evaluate_check(&self, index: u32, check: &Check) -> Option<FailedCheck> {
        let entry = match check {
            Check::Versionstamp { key, .. } | Check::Equals { key, .. } | Check::Counter { key, .. } => {
                self.get_entry(key)
            }
            Check::RangeUnchanged(_) | Check::CountAtMost { .. } | Check::Expression(_) | Check::Scope(_) => {
                None
            }
        };
        let holds = match check {
            Check::Versionstamp { expected, .. } => entry.map(|entry| entry.versionstamp) == *expected,
            Check::Equals { expected, .. } => entry.is_some_and(|entry| entry.value == *expected),
            Check::Counter { at_least, at_most, .. } => extract_counter(entry).is_ok_and(|counter| {
                (at_least.unwrap_or(i64::MIN)..=at_most.unwrap_or(i64::MAX)).contains(&counter.unwrap_or(0))
            }),
            Check::RangeUnchanged(token) => {
                self.token_contents.get(&build_token_key(token))
                    == Some(&self.compute_content_hash(&token.range))
            }
            Check::CountAtMost { range, count } => self.list_entries(range).len() <= *count as usize,
            Check::Expression(_) => unreachable!("the interpreter evaluates it"),
            Check::Scope(_) => true,
        };
        (!holds).then(|| FailedCheck { index, entry: entry.cloned(), is_erased: false })
    }

    /// Returns the first key for which the feed's `changes` misreport `writes`. The feed may add or omit the
    /// removal of a key that is absent both before and after the bundle.
    pub(crate) fn find_wrong_change<'a>(&self, writes: &'a Writes, changes: &'a [Change]) -> Option<&'a Key> {
        if let Some(pair) = changes.windows(2).find(|pair| pair[0].key >= pair[1].key) {
            return Some(&pair[1].key);
        }
        let is_absent_after = |key: &Key| match writes.get(key) {
            Some(written) => written.as_ref().is_none_or(|entry| !self.is_live(entry)),
            None => self.get_entry(key).is_none(),
        };
        let is_correct = |change: &Change| match &change.value {
            None => change.expires_at_ms.is_none() && is_absent_after(&change.key),
            Some(value) => (writes.get(&change.key).and_then(Option::as_ref))
                .is_some_and(|entry| (&entry.value, entry.expires_at_ms) == (value, change.expires_at_ms)),
        };
        let is_omitted = |key: &&Key| {
            changes.binary_search_by_key(key, |change| &change.key).is_err()
                && !(is_absent_after(key) && self.get_entry(key).is_none())
        };
        let wrong_key = changes.iter().find(|change| !is_correct(change)).map(|change| &change.key);
        wrong_key.or_else(|| writes.keys().find(is_omitted))
    }

    pub(crate) fn apply_changes(&mut self, changes: &[Change], versionstamp: Versionstamp) {
        for Change { key, value, expires_at_ms } in changes.iter().cloned() {
            self.purged_versions.remove(&key);
            match value {
                Some(value) => {
                    self.entries.insert(key.clone(), Entry { key, value, versionstamp, expires_at_ms })
                }
                None => self.entries.remove(&key),
            };
        }
    }
}

/// Returns the feed's form of `writes`.
pub(crate) fn convert_to_changes(writes: Writes) -> Vec<Change> {
    let convert_write = |(key, entry): (Key, Option<Entry>)| Change {
        key,
        expires_at_ms: entry.as_ref().and_then(|entry| entry.expires_at_ms),
        value: entry.map(|entry| entry.value),
    };
    writes.into_iter().map(convert_write).collect()
}

fn build_token_key(token: &RangeToken) -> (Key, Key, [u8; 16]) {
    (token.range.start.clone(), token.range.end.clone(), token.digest)
}

/// The state as the earlier mutations of one bundle left it.
#[derive(Clone)]
struct Transaction<'a> {
    model: &'a Model,
    versionstamp: Versionstamp,
    times: DeadlineTimes,
    writes: Writes,
    purged_ranges: Vec<KeyRange>,
    patch_failure: Option<PatchFailure>,
}

impl Transaction<'_> {
    fn get_entry(&self, key: &Key) -> Option<&Entry> {
        match self.writes.get(key) {
            Some(written) => written.as_ref().filter(|entry| self.model.is_live(entry)),
            None if self.purged_ranges.iter().any(|range| range.contains_key(key)) => None,
            None => self.model.get_entry(key),
        }
    }

    fn list_entries(&self, range: &KeyRange) -> Vec<Entry> {
        let mut keys: Vec<_> = self.model.list_entries(range).into_iter().map(|entry| &entry.key).collect();
        keys.extend(self.writes.keys().filter(|key| range.contains_key(key)));
        keys.sort();
        keys.dedup();
        keys.into_iter().filter_map(|key| self.get_entry(key)).cloned().collect()
    }

    fn compute_deadline_ms(&self, expiry: &Option<Expiry>) -> Option<u64> {
        expiry.map(|expiry| match expiry {
            Expiry::AfterMs(ttl_ms) => self.times.ttl_start_ms + ttl_ms,
            Expiry::AtMs(deadline_ms) if deadline_ms <= self.times.confirmed_ms => deadline_ms,
            Expiry::AtMs(deadline_ms) => deadline_ms.max(self.model.time_ms + 1),
        })
    }

    fn write_entry(&mut self, key: &Key, value: &Value, expires_at_ms: Option<u64>) {
        let entry =
            Entry { key: key.clone(), value: value.clone(), versionstamp: self.versionstamp, expires_at_ms };
        self.writes.insert(key.clone(), Some(entry));
    }

    fn remove_entries(&mut self, entries: &[Entry]) {
        self.writes.extend(entries.iter().map(|entry| (entry.key.clone(), None)));
    }

    /// Removes and returns the first `count` of `entries`.
    fn take_entries(
        &mut self,
        mut entries: Vec<Entry>,
        count: u32,
        min_count: u32,
    ) -> Result<Vec<Entry>, RejectionReason> {
        entries.truncate(count as usize);
        if entries.len() < min_count as usize {
            return Err(RejectionReason::TooFewEntries);
        }
        self.remove_entries(&entries);
        Ok(entries)
    }

    fn insert_moved_entry(&mut self, key: &Key, entry: &Entry) -> Result<(), RejectionReason> {
        if self.get_entry(key).is_some() {
            return Err(RejectionReason::KeyExists);
        }
        self.write_entry(key, &entry.value, entry.expires_at_ms);
        Ok(())
    }

    fn apply_mutation(&mut self, index: u32, mutation: &Mutation) -> Result<MutationResult, RejectionReason> {
        match mutation {
            Mutation::Set { key, value, expiry } => {
                self.write_entry(key, value, self.compute_deadline_ms(expiry))
            }
            Mutation::Delete { key } => {
                if self.writes.contains_key(key) || self.model.entries.contains_key(key) {
                    self.writes.insert(key.clone(), None);
                }
            }
            Mutation::DeleteRange { range } => self.remove_entries(&self.list_entries(range)),
            Mutation::PurgeRange { range } => self.purge_range(range),
            Mutation::Erase { .. } => {}
            Mutation::Return { value } => return Ok(MutationResult::Value(value.clone())),
            // Lowering has replaced it unless its condition is false.
            Mutation::Computed(_) => return Ok(MutationResult::Skipped),
            Mutation::Counter { key, operation, expiry } => {
                let entry = self.get_entry(key);
                let value = Value::Int(compute_counter(extract_counter(entry)?, *operation)?);
                let deadline_ms = match (entry, operation) {
                    (
                        Some(entry),
                        CounterOperation::Add(..) | CounterOperation::Min(_) | CounterOperation::Max(_),
                    ) => entry.expires_at_ms,
                    _ => self.compute_deadline_ms(expiry),
                };
                self.write_entry(key, &value, deadline_ms);
                return Ok(MutationResult::Value(value));
            }
            Mutation::Push { prefix, value, expiry }
            | Mutation::SetVersionstamped { prefix, value, expiry } => {
                let last_part = match mutation {
                    Mutation::Push { .. } => format!("{}{index:04x}", self.versionstamp),
                    _ => self.versionstamp.to_string(),
                };
                let key = prefix.append_bytes(&Key::from_parts(&[KeyPart::String(last_part)]));
                let is_push = matches!(mutation, Mutation::Push { .. });
                if self
                    .get_entry(&key)
                    .is_some_and(|entry| is_push || entry.versionstamp != self.versionstamp)
                {
                    return Err(RejectionReason::KeyExists);
                }
                self.write_entry(&key, value, self.compute_deadline_ms(expiry));
                return Ok(MutationResult::Key(key));
            }
            Mutation::DelayedPush { prefix, value, expiry, delay_ms } => {
                let prefix = claim::build_lease_prefix(prefix)
                    .append_bytes(&key![(self.times.ttl_start_ms + delay_ms) as f64]);
                return self.apply_mutation(
                    index,
                    &Mutation::Push { prefix, value: value.clone(), expiry: *expiry },
                );
            }
            Mutation::Patch { key, operations } => self.patch_entry(key, operations)?,
            Mutation::SetScore { prefix, member, score, mode } => {
                return self.set_score(index, prefix, member, *score, *mode).map(MutationResult::Score);
            }
            Mutation::RemoveScore { prefix, member } => self.remove_score(prefix, member),
            Mutation::Claim { prefix, count, min_count, lease_ms } => {
                return self
                    .claim_entries(prefix, *count, *min_count, *lease_ms)
                    .map(MutationResult::Entries);
            }
            Mutation::Pop { prefix, count, min_count, into } => {
                let entries =
                    self.take_entries(self.list_entries(&KeyRange::from_prefix(prefix)), *count, *min_count)?;
                if let Some(into) = into {
                    for entry in &entries {
                        self.insert_moved_entry(&into.append_bytes(&entry.key[prefix.len()..]), entry)?;
                    }
                }
                return Ok(MutationResult::Entries(entries));
            }
        }
        Ok(MutationResult::Empty)
    }
}

fn extract_counter(entry: Option<&Entry>) -> Result<Option<i64>, RejectionReason> {
    match entry.map(|entry| &entry.value) {
        None => Ok(None),
        Some(Value::Int(counter)) => Ok(Some(*counter)),
        Some(_) => Err(RejectionReason::TypeMismatch),
    }
}

fn compute_counter(old: Option<i64>, operation: CounterOperation) -> Result<i64, RejectionReason> {
    let unsigned_old = old.map(i64::cast_unsigned);
    Ok(match operation {
        CounterOperation::Add(amount, Bounds { min, max, clamp }) => {
            let sum = i128::from(old.unwrap_or(0)) + i128::from(amount);
            let bounded_sum = sum.clamp(min.map_or(i128::MIN, i128::from), max.map_or(i128::MAX, i128::from));
            let result = if clamp { bounded_sum } else { sum };
            let counter = i64::try_from(result).map_err(|_| RejectionReason::Overflow)?;
            if result != bounded_sum {
                return Err(RejectionReason::OutOfBounds);
            }
            counter
        }
        CounterOperation::Min(operand) => old.unwrap_or(operand).min(operand),
        CounterOperation::Max(operand) => old.unwrap_or(operand).max(operand),
        CounterOperation::WrappingAdd(amount) => unsigned_old.unwrap_or(0).wrapping_add(amount).cast_signed(),
        CounterOperation::UnsignedMin(operand) => unsigned_old.unwrap_or(operand).min(operand).cast_signed(),
        CounterOperation::UnsignedMax(operand) => unsigned_old.unwrap_or(operand).max(operand).cast_signed(),
    })
}
