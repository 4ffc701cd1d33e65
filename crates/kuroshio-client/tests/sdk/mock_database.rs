//! A serial model of the operations that `transact` uses.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use kuroshio_proto::*;

#[derive(Default)]
pub struct MockDatabase {
    entries: BTreeMap<Key, Entry>,
    sequence: u64,
    /// Ends a page before its `limit`, as the size limit of a page does.
    pub max_page_length: Option<usize>,
    /// Applies each commit and answers it with this reason.
    pub commit_refusal: Option<UnknownReason>,
}

impl MockDatabase {
    pub fn apply_operation(&mut self, operation: &Operation) -> OperationResult {
        match operation {
            Operation::Commit { bundle, .. } => {
                let response = Response::Outcome(self.apply_bundle(bundle));
                self.commit_refusal
                    .map_or(Ok(response), |reason| Err(Unknown::new(reason, "from the mock").into()))
            }
            Operation::Read(request) => Ok(Response::Read(ReadResponse {
                sequence: self.sequence,
                time_ms: 0,
                entries: request.keys.iter().map(|key| self.entries.get(key).cloned()).collect(),
                ranges: request.ranges.iter().map(|read| self.read_range(read)).collect(),
            })),
            _ => panic!("unexpected operation {operation:?}"),
        }
    }

    pub fn list_entries(&self, range: &KeyRange) -> Vec<Entry> {
        self.entries.values().filter(|entry| range.contains_key(&entry.key)).cloned().collect()
    }

    fn build_token(&self, range: KeyRange) -> RangeToken {
        let mut hasher = DefaultHasher::new();
        self.list_entries(&range).iter().for_each(|entry| (&entry.key, entry.versionstamp).hash(&mut hasher));
        RangeToken { range, digest: u128::from(hasher.finish()).to_le_bytes() }
    }

    fn read_range(&self, read: &RangeRead) -> RangeResult {
        let mut entries = self.list_entries(&read.range);
        if read.reverse {
            entries.reverse();
        }
        let max_length = self.max_page_length.filter(|_| !read.count_only).unwrap_or(usize::MAX);
        let length = max_length.min(read.limit as usize);
        let (mut covered, mut remainder) = (read.range.clone(), None);
        if entries.len() > length {
            entries.truncate(length);
            let (last_key, remainder) = (&entries[length - 1].key, remainder.insert(read.range.clone()));
            if read.reverse {
                (covered.start, remainder.end) = (last_key.clone(), last_key.clone());
            } else {
                (covered.end, remainder.start) = (last_key.get_successor(), last_key.get_successor());
            }
        }
        let count = entries.len() as u32;
        entries.retain(|_| !read.count_only);
        RangeResult { entries, count, remainder, token: self.build_token(covered) }
    }

    pub fn apply_bundle(&mut self, bundle: &Bundle) -> Outcome {
        self.sequence += 1;
        let mut failed_checks = Vec::new();
        for (index, check) in (0..).zip(&bundle.checks) {
            let (holds, entry) = match check {
                Check::Versionstamp { key, expected } => {
                    let entry = self.entries.get(key);
                    (entry.map(|entry| entry.versionstamp) == *expected, entry.cloned())
                }
                Check::RangeUnchanged(token) => (self.build_token(token.range.clone()) == *token, None),
                _ => panic!("unexpected check {check:?}"),
            };
            failed_checks.extend((!holds).then_some(FailedCheck { index, entry }));
        }
        let (sequence, time_ms, reason) = (self.sequence, 0, RejectionReason::CheckFailed);
        if !failed_checks.is_empty() {
            return Outcome::NotCommitted(Rejection {
                sequence,
                time_ms,
                reason,
                mutation_index: None,
                failed_checks,
            });
        }
        let versionstamp = Versionstamp { sequence, term: 1 };
        let results =
            bundle.mutations.iter().map(|mutation| self.apply_mutation(mutation, versionstamp)).collect();
        Outcome::Committed(Commit { versionstamp, time_ms, results })
    }

    fn apply_mutation(&mut self, mutation: &Mutation, versionstamp: Versionstamp) -> MutationResult {
        let build_entry =
            |key: &Key, value| Entry { key: key.clone(), value, versionstamp, expires_at_ms: None };
        match mutation {
            Mutation::Set { key, value, .. } => {
                drop(self.entries.insert(key.clone(), build_entry(key, value.clone())))
            }
            Mutation::Delete { key } => drop(self.entries.remove(key)),
            Mutation::DeleteRange { range } => self.entries.retain(|key, _| !range.contains_key(key)),
            Mutation::Counter { key, operation, expiry } => {
                let counter = self.entries.get(key).map(|entry| get_counter(Some(entry.value.clone())));
                let value = Value::Int(operation.compute_result(counter).unwrap());
                let expires_at_ms = expiry.map(|(Expiry::AfterMs(time_ms) | Expiry::AtMs(time_ms))| time_ms);
                self.entries.insert(key.clone(), Entry { expires_at_ms, ..build_entry(key, value.clone()) });
                return MutationResult::Value(value);
            }
            _ => panic!("unexpected mutation {mutation:?}"),
        }
        MutationResult::Empty
    }
}

pub fn get_counter(value: Option<Value>) -> i64 {
    match value {
        None => 0,
        Some(Value::Int(counter)) => counter,
        Some(value) => panic!("the value is {value:?}, expected a counter"),
    }
}
