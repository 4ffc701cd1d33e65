//! The test oracle: a plain serial evaluator over a `BTreeMap`. It shares no code with the evaluator, and
//! ignores the limits on range and result sizes.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{
    Bundle, Change, Check, Commit, CounterOperation, Entry, Expiry, FailedCheck, Key, KeyRange, Mutation,
    MutationResult, Outcome, RangeToken, Rejection, RejectionReason, Value, Versionstamp,
};

/// The keys and versionstamps that each range token described when it was issued.
pub type TokenContents = Vec<(RangeToken, Vec<(Key, Versionstamp)>)>;

/// The rows of a database, including those that are past their deadline and not removed yet.
#[derive(Clone, Default)]
pub struct State {
    pub rows: BTreeMap<Key, Entry>,
    pub time_ms: u64,
}

impl State {
    pub fn get_entry(&self, key: &Key) -> Option<Entry> {
        let is_live =
            |entry: &&Entry| entry.expires_at_ms.is_none_or(|deadline_ms| deadline_ms > self.time_ms);
        self.rows.get(key).filter(is_live).cloned()
    }

    pub fn list_entries(&self, range: &KeyRange) -> Vec<Entry> {
        self.rows.keys().filter(|key| range.contains_key(key)).filter_map(|key| self.get_entry(key)).collect()
    }

    pub fn list_versions(&self, range: &KeyRange) -> Vec<(Key, Versionstamp)> {
        self.list_entries(range).into_iter().map(|entry| (entry.key, entry.versionstamp)).collect()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.rows.values().map(|entry| (16 + entry.key.len() + entry.value.get_size_bytes()) as u64).sum()
    }

    /// Evaluates `bundle`, or a cancellation. The rows may grow to `max_size_bytes`.
    pub fn evaluate_bundle(
        &mut self,
        bundle: Option<&Bundle>,
        versionstamp: Versionstamp,
        max_size_bytes: u64,
        tokens: &TokenContents,
    ) -> (Outcome, Vec<Change>) {
        let (sequence, time_ms) = (versionstamp.sequence, self.time_ms);
        let reject = |reason, mutation_index, failed_checks| {
            (
                Outcome::NotCommitted(Rejection { sequence, time_ms, reason, mutation_index, failed_checks }),
                Vec::new(),
            )
        };
        let Some(bundle) = bundle else { return reject(RejectionReason::Cancelled, None, Vec::new()) };
        let failed_checks: Vec<_> = (0..)
            .zip(&bundle.checks)
            .filter_map(|(index, check)| {
                self.test_check(check, tokens).err().map(|entry| FailedCheck { index, entry })
            })
            .collect();
        if !failed_checks.is_empty() {
            return reject(RejectionReason::CheckFailed, None, failed_checks);
        }

        let mut draft = Draft { state: self.clone(), versionstamp, changed_keys: BTreeSet::new() };
        let mut results = Vec::new();
        for (index, mutation) in (0..).zip(&bundle.mutations) {
            match draft.apply_mutation(index, mutation) {
                Ok(result) => results.push(result),
                Err(reason) => return reject(reason, Some(index), Vec::new()),
            }
        }
        if draft.state.get_size_bytes() > self.get_size_bytes().max(max_size_bytes) {
            return reject(RejectionReason::QuotaExceeded, None, Vec::new());
        }
        *self = draft.state;
        let build_change = |key: Key| {
            let entry = self.rows.get(&key);
            let expires_at_ms = entry.and_then(|entry| entry.expires_at_ms);
            Change { key, value: entry.map(|entry| entry.value.clone()), expires_at_ms }
        };
        let changes = draft.changed_keys.into_iter().map(build_change).collect();
        (Outcome::Committed(Commit { versionstamp, time_ms, results }), changes)
    }

    /// The error is the entry that a failed check reports.
    fn test_check(&self, check: &Check, tokens: &TokenContents) -> Result<(), Option<Entry>> {
        let (holds, key) = match check {
            Check::Versionstamp { key, expected } => {
                (self.get_entry(key).map(|entry| entry.versionstamp) == *expected, Some(key))
            }
            Check::Equals { key, expected } => {
                (self.get_entry(key).is_some_and(|entry| entry.value == *expected), Some(key))
            }
            Check::Counter { key, at_least, at_most } => {
                let bounds = at_least.unwrap_or(i64::MIN)..=at_most.unwrap_or(i64::MAX);
                let value = self.get_entry(key).map_or(Value::Int(0), |entry| entry.value);
                (matches!(value, Value::Int(counter) if bounds.contains(&counter)), Some(key))
            }
            Check::RangeUnchanged(token) => {
                let (_, versions) = tokens.iter().find(|(issued, _)| issued == token).unwrap();
                (self.list_versions(&token.range) == *versions, None)
            }
            Check::CountAtMost { range, count } => (self.list_entries(range).len() <= *count as usize, None),
        };
        if holds { Ok(()) } else { Err(key.and_then(|key| self.get_entry(key))) }
    }
}

struct Draft {
    state: State,
    versionstamp: Versionstamp,
    changed_keys: BTreeSet<Key>,
}

impl Draft {
    fn set_key(&mut self, key: Key, value: Value, expiry: Option<Expiry>) {
        let expires_at_ms = expiry.map(|expiry| match expiry {
            Expiry::AfterMs(ttl_ms) => self.state.time_ms + ttl_ms,
            Expiry::AtMs(deadline_ms) => deadline_ms,
        });
        self.changed_keys.insert(key.clone());
        self.state
            .rows
            .insert(key.clone(), Entry { key, value, versionstamp: self.versionstamp, expires_at_ms });
    }

    fn remove_key(&mut self, key: &Key) {
        if self.state.rows.remove(key).is_some() {
            self.changed_keys.insert(key.clone());
        }
    }

    fn create_key(&mut self, key: Key, value: Value, expiry: Option<Expiry>) -> Result<(), RejectionReason> {
        if self.state.get_entry(&key).is_some() {
            return Err(RejectionReason::KeyExists);
        }
        self.set_key(key, value, expiry);
        Ok(())
    }

    fn apply_mutation(&mut self, index: u32, mutation: &Mutation) -> Result<MutationResult, RejectionReason> {
        match mutation {
            Mutation::Set { key, value, expiry } => self.set_key(key.clone(), value.clone(), *expiry),
            Mutation::Delete { key } => self.remove_key(key),
            Mutation::DeleteRange { range } => {
                self.state.list_entries(range).iter().for_each(|entry| self.remove_key(&entry.key));
            }
            Mutation::Counter { key, operation, expiry } => {
                use CounterOperation::{UnsignedMax, UnsignedMin, WrappingAdd};
                let is_unsigned = matches!(operation, WrappingAdd(_) | UnsignedMin(_) | UnsignedMax(_));
                let (old, expiry) = match self.state.get_entry(key) {
                    None => (None, *expiry),
                    Some(Entry { value: Value::Int(old), .. }) if is_unsigned => (Some(old), *expiry),
                    Some(Entry { value: Value::Int(old), expires_at_ms, .. }) => {
                        (Some(old), expires_at_ms.map(Expiry::AtMs))
                    }
                    Some(_) => return Err(RejectionReason::TypeMismatch),
                };
                let value = Value::Int(compute_counter(old, *operation)?);
                self.set_key(key.clone(), value.clone(), expiry);
                return Ok(MutationResult::Value(value));
            }
            Mutation::Push { prefix, value, expiry } => {
                let key = prefix.append_bytes(format!("\x02{}{index:04x}\0", self.versionstamp).as_bytes());
                self.create_key(key.clone(), value.clone(), *expiry)?;
                return Ok(MutationResult::Key(key));
            }
            Mutation::SetVersionstamped { prefix, value, expiry } => {
                let key = prefix.append_bytes(format!("\x02{}\0", self.versionstamp).as_bytes());
                self.set_key(key.clone(), value.clone(), *expiry);
                return Ok(MutationResult::Key(key));
            }
            Mutation::Pop { prefix, count, min_count, into } => {
                let mut entries = self.state.list_entries(&KeyRange::from_prefix(prefix));
                entries.truncate(*count as usize);
                if entries.len() < *min_count as usize {
                    return Err(RejectionReason::TooFewEntries);
                }
                entries.iter().for_each(|entry| self.remove_key(&entry.key));
                for (entry, into) in entries.iter().filter_map(|entry| Some((entry, into.as_ref()?))) {
                    let key = into.append_bytes(&entry.key[prefix.len()..]);
                    self.create_key(key, entry.value.clone(), entry.expires_at_ms.map(Expiry::AtMs))?;
                }
                return Ok(MutationResult::Entries(entries));
            }
        }
        Ok(MutationResult::Empty)
    }
}

fn compute_counter(old: Option<i64>, operation: CounterOperation) -> Result<i64, RejectionReason> {
    match operation {
        CounterOperation::Add(amount, bounds) => match old.unwrap_or(0).checked_add(amount) {
            None => {
                let bound = if amount > 0 { bounds.max } else { bounds.min };
                bound.filter(|_| bounds.clamp).ok_or(RejectionReason::Overflow)
            }
            Some(sum) => {
                let clamped = sum.clamp(bounds.min.unwrap_or(i64::MIN), bounds.max.unwrap_or(i64::MAX));
                if bounds.clamp || clamped == sum { Ok(clamped) } else { Err(RejectionReason::OutOfBounds) }
            }
        },
        CounterOperation::Min(operand) => Ok(old.unwrap_or(i64::MAX).min(operand)),
        CounterOperation::Max(operand) => Ok(old.unwrap_or(i64::MIN).max(operand)),
        CounterOperation::WrappingAdd(operand) => Ok(old.unwrap_or(0).wrapping_add(operand as i64)),
        CounterOperation::UnsignedMin(operand) => Ok((old.unwrap_or(-1) as u64).min(operand) as i64),
        CounterOperation::UnsignedMax(operand) => Ok((old.unwrap_or(0) as u64).max(operand) as i64),
    }
}
