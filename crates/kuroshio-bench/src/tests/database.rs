//! A correct in-memory database that evaluates real bundles. It shares no code with the verifier's model.

use std::collections::{BTreeMap, HashMap};

use kuroshio_proto::*;

use crate::history::get_unix_time;

pub const TERM: u16 = 7;
/// Far below the real page size, so that small tests page.
const PAGE_ENTRY_COUNT: usize = 30;

#[derive(Debug, Clone, Default)]
pub struct MemoryDatabase {
    pub entries: BTreeMap<Key, Entry>,
    pub feed: Vec<FeedEvent>,
    pub outcomes: HashMap<RequestId, Outcome>,
    pub time_ms: u64,
}

impl MemoryDatabase {
    pub fn get_sequence(&self) -> u64 {
        self.feed.len() as u64
    }

    pub fn advance_time(&mut self) {
        self.time_ms = self.time_ms.max(get_unix_time().as_millis() as u64);
    }

    /// Removes, in a system bundle, the keys that expire within `early_ms` of the commit time.
    pub fn expire_keys(&mut self, early_ms: u64) {
        let is_expired =
            |entry: &&Entry| entry.expires_at_ms.is_some_and(|time| time <= self.time_ms + early_ms);
        let expired_entries = self.entries.values().filter(is_expired);
        let mutations: Vec<_> =
            expired_entries.map(|entry| Mutation::Delete { key: entry.key.clone() }).collect();
        if !mutations.is_empty() {
            self.apply_bundle(&Bundle { checks: Vec::new(), mutations });
        }
    }

    fn get_entry(&self, key: &Key) -> Option<&Entry> {
        self.entries.get(key).filter(|entry| self.is_live(entry))
    }

    fn is_live(&self, entry: &Entry) -> bool {
        entry.expires_at_ms.is_none_or(|time| time > self.feed.last().map_or(0, |event| event.time_ms))
    }

    fn get_counter(&self, key: &Key) -> Option<i64> {
        self.get_entry(key)
            .map(|entry| if let Value::Int(counter) = entry.value { counter } else { panic!() })
    }

    fn append_event(&mut self) -> Versionstamp {
        let versionstamp = Versionstamp { sequence: self.get_sequence() + 1, term: TERM };
        self.feed.push(FeedEvent { versionstamp, time_ms: self.time_ms, changes: Vec::new() });
        versionstamp
    }

    fn build_rejection(
        &self,
        reason: RejectionReason,
        mutation_index: Option<u32>,
        failed_checks: Vec<FailedCheck>,
    ) -> Outcome {
        let (sequence, time_ms) = (self.get_sequence(), self.time_ms);
        Outcome::NotCommitted(Rejection { sequence, time_ms, reason, mutation_index, failed_checks })
    }

    pub fn apply_cancellation(&mut self) -> Outcome {
        self.advance_time();
        self.append_event();
        self.build_rejection(RejectionReason::Cancelled, None, Vec::new())
    }

    pub fn apply_bundle(&mut self, bundle: &Bundle) -> Outcome {
        let versionstamp = self.append_event();
        let failed_checks: Vec<_> = bundle
            .checks
            .iter()
            .zip(0..)
            .filter_map(|(check, index)| self.evaluate_check(check, index))
            .collect();
        if !failed_checks.is_empty() {
            return self.build_rejection(RejectionReason::CheckFailed, None, failed_checks);
        }
        let previous_entries = self.entries.clone();
        let mut results = Vec::new();
        for (mutation, index) in bundle.mutations.iter().zip(0..) {
            match self.apply_mutation(mutation, index, versionstamp) {
                Ok(result) => results.push(result),
                Err(reason) => {
                    self.entries = previous_entries;
                    return self.build_rejection(reason, Some(index), Vec::new());
                }
            }
        }
        let removals = previous_entries.keys().filter(|key| !self.entries.contains_key(*key));
        let mut changes: Vec<_> =
            removals.map(|key| Change { key: key.clone(), value: None, expires_at_ms: None }).collect();
        for entry in self.entries.values().filter(|entry| entry.versionstamp == versionstamp) {
            let Entry { key, value, expires_at_ms, .. } = entry.clone();
            changes.push(Change { key, value: Some(value), expires_at_ms });
        }
        changes.sort_by(|left, right| left.key.cmp(&right.key));
        self.feed.last_mut().unwrap().changes = changes;
        Outcome::Committed(Commit { versionstamp, time_ms: self.time_ms, results })
    }

    fn evaluate_check(&self, check: &Check, index: u32) -> Option<FailedCheck> {
        let (key, is_satisfied) = match check {
            Check::Versionstamp { key, expected } => {
                (key, self.get_entry(key).map(|entry| entry.versionstamp) == *expected)
            }
            Check::Counter { key, at_least, at_most } => {
                let counter = self.get_counter(key).unwrap_or(0);
                (
                    key,
                    at_least.is_none_or(|bound| counter >= bound)
                        && at_most.is_none_or(|bound| counter <= bound),
                )
            }
            _ => panic!("the benchmark does not send {check:?}"),
        };
        (!is_satisfied).then(|| FailedCheck { index, entry: self.get_entry(key).cloned() })
    }

    fn apply_mutation(
        &mut self,
        mutation: &Mutation,
        index: u32,
        versionstamp: Versionstamp,
    ) -> Result<MutationResult, RejectionReason> {
        let get_deadline = |expiry: &Option<Expiry>| match expiry {
            Some(Expiry::AfterMs(ttl_ms)) => Some(self.time_ms + ttl_ms),
            _ => None,
        };
        let (key, value, expires_at_ms, result) = match mutation {
            Mutation::Set { key, value, expiry } => {
                (key.clone(), value.clone(), get_deadline(expiry), MutationResult::Empty)
            }
            Mutation::Push { prefix, value, expiry } => {
                let key = prefix.append_bytes(&key![format!("{versionstamp}{index:04x}")]);
                (key.clone(), value.clone(), get_deadline(expiry), MutationResult::Key(key))
            }
            Mutation::Counter { key, operation, expiry } => {
                let old = self.get_counter(key);
                let value = Value::Int(match *operation {
                    CounterOperation::Add(amount, _) => {
                        old.unwrap_or(0).checked_add(amount).ok_or(RejectionReason::Overflow)?
                    }
                    CounterOperation::Min(amount) => old.unwrap_or(amount).min(amount),
                    CounterOperation::Max(amount) => old.unwrap_or(amount).max(amount),
                    _ => panic!("the benchmark does not send {operation:?}"),
                });
                let deadline = self.get_entry(key).map_or(get_deadline(expiry), |entry| entry.expires_at_ms);
                (key.clone(), value.clone(), deadline, MutationResult::Value(value))
            }
            Mutation::Delete { key } => {
                self.entries.remove(key);
                return Ok(MutationResult::Empty);
            }
            Mutation::Pop { prefix, count, min_count, .. } => {
                let entries = self.scan_range(&KeyRange::from_prefix(prefix), *count as usize).entries;
                if entries.len() < *min_count as usize {
                    return Err(RejectionReason::TooFewEntries);
                }
                self.entries.retain(|key, _| entries.iter().all(|entry| entry.key != *key));
                return Ok(MutationResult::Entries(entries));
            }
            _ => panic!("the benchmark does not send {mutation:?}"),
        };
        self.entries.insert(key.clone(), Entry { key, value, versionstamp, expires_at_ms });
        Ok(result)
    }

    fn scan_range(&self, range: &KeyRange, limit: usize) -> RangeResult {
        let entries = self.entries.range(range.start.clone()..range.end.clone()).map(|(_, entry)| entry);
        let mut live_entries = entries.filter(|entry| self.is_live(entry));
        let entries: Vec<_> = live_entries.by_ref().take(limit).cloned().collect();
        let remainder =
            live_entries.next().map(|next| KeyRange { start: next.key.clone(), end: range.end.clone() });
        let token = RangeToken { range: range.clone(), digest: [0; 16] };
        RangeResult { count: entries.len() as u32, entries, remainder, token }
    }

    pub fn read_keys(&self, request: &ReadRequest) -> ReadResponse {
        let scan_range =
            |read: &RangeRead| self.scan_range(&read.range, PAGE_ENTRY_COUNT.min(read.limit as usize));
        ReadResponse {
            sequence: self.get_sequence(),
            time_ms: self.feed.last().map_or(0, |event| event.time_ms),
            entries: request.keys.iter().map(|key| self.get_entry(key).cloned()).collect(),
            ranges: request.ranges.iter().map(scan_range).collect(),
        }
    }
}
