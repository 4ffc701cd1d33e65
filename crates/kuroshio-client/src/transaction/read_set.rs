//! What one call of `transact` knows about the database, and which part of it the current run depends on.
//!
//! Observations outlive a run, so that the next run reads nothing that a rejection or a validation has just
//! confirmed or carried. Each observation records the sequence number at which this call last saw it to be
//! true. If all observations of a run share that number, they form one snapshot that was current during the call.

use std::collections::BTreeMap;

use kuroshio_proto::limits::MAX_RANGE_KEY_COUNT;
use kuroshio_proto::{Check, Key, RangeRead, RangeResult, ReadRequest, Rejection, RequestError, Value};

use super::cache::{KeyState, convert_to_state};
use crate::Database;

struct Observation<T> {
    content: T,
    /// `None` for a value from the cache.
    confirmed_sequence: Option<u64>,
    /// Whether the current run has read it.
    is_used: bool,
}

pub(super) struct ReadSet {
    database: Database,
    keys: BTreeMap<Key, Observation<KeyState>>,
    pages: Vec<(RangeRead, Observation<RangeResult>)>,
}

impl ReadSet {
    pub(super) fn new(database: Database) -> Self {
        Self { database, keys: BTreeMap::new(), pages: Vec::new() }
    }

    pub(super) fn start_run(&mut self) {
        self.keys.values_mut().for_each(|observation| observation.is_used = false);
        self.pages.iter_mut().for_each(|(_, observation)| observation.is_used = false);
    }

    /// Makes the run depend on `keys`, and reads those that are neither observed nor cached, in one request.
    pub(super) async fn load_keys(&mut self, keys: Vec<Key>) -> Result<(), RequestError> {
        let mut missing_keys = Vec::new();
        for key in keys {
            if let Some(observation) = self.keys.get_mut(&key) {
                observation.is_used = true;
            } else if let Some(content) = self.database.client.0.cache.get_state(&self.database.name, &key) {
                self.keys.insert(key, Observation { content, confirmed_sequence: None, is_used: true });
            } else {
                missing_keys.push(key);
            }
        }
        if !missing_keys.is_empty() {
            let request = ReadRequest { keys: missing_keys.clone(), ..ReadRequest::default() };
            let response = self.database.read(request).await?;
            for (key, entry) in missing_keys.into_iter().zip(response.entries) {
                self.record_state(key, convert_to_state(entry), response.sequence);
            }
        }
        Ok(())
    }

    pub(super) fn get_value(&self, key: &Key) -> Option<Value> {
        self.keys.get(key)?.content.as_ref().map(|(value, _)| value.clone())
    }

    /// Makes the run depend on one page of a range, and returns it.
    pub(super) async fn load_page(&mut self, read: RangeRead) -> Result<RangeResult, RequestError> {
        if let Some((_, observation)) = self.pages.iter_mut().find(|(earlier_read, _)| *earlier_read == read)
        {
            observation.is_used = true;
            return Ok(observation.content.clone());
        }
        let (page, sequence) = self.database.read_page(read.clone()).await?;
        self.pages.push((
            read,
            Observation { content: page.clone(), confirmed_sequence: Some(sequence), is_used: true },
        ));
        Ok(page)
    }

    /// Stores the durable `content` of `key` at `sequence`, here and in the cache.
    pub(super) fn record_state(&mut self, key: Key, content: KeyState, sequence: u64) {
        self.database.client.0.cache.insert_state(&self.database.name, &key, content.clone());
        self.keys.insert(key, Observation { content, confirmed_sequence: Some(sequence), is_used: true });
    }

    pub(super) fn list_used_keys(&self) -> Vec<Key> {
        self.iter_used_keys().map(|(key, _)| key.clone()).collect()
    }

    fn iter_used_keys(&self) -> impl Iterator<Item = (&Key, &Observation<KeyState>)> {
        self.keys.iter().filter(|(_, observation)| observation.is_used)
    }

    fn iter_used_pages(&self) -> impl Iterator<Item = &Observation<RangeResult>> {
        self.pages.iter().map(|(_, observation)| observation).filter(|observation| observation.is_used)
    }

    /// Returns one check per used key, then one per used page.
    pub(super) fn build_checks(&self) -> Vec<Check> {
        let key_checks = self.iter_used_keys().map(|(key, observation)| Check::Versionstamp {
            key: key.clone(),
            expected: observation.content.as_ref().map(|(_, versionstamp)| *versionstamp),
        });
        let page_checks =
            self.iter_used_pages().map(|page| Check::RangeUnchanged(page.content.token.clone()));
        key_checks.chain(page_checks).collect()
    }

    /// Learns from a rejection of [`Self::build_checks`]. It lists every failed check, so the others held.
    pub(super) fn apply_rejection(&mut self, rejection: &Rejection) {
        let find_failure =
            |index: usize| rejection.failed_checks.iter().find(|check| check.index as usize == index);
        let keys = self.list_used_keys();
        let key_count = keys.len();
        for (index, key) in keys.into_iter().enumerate() {
            let content = match find_failure(index) {
                Some(check) => convert_to_state(check.entry.clone()),
                None => self.keys[&key].content.clone(),
            };
            self.record_state(key, content, rejection.sequence);
        }
        self.confirm_pages(rejection.sequence, |index, _| find_failure(key_count + index).is_none());
    }

    /// Confirms each used page for which `is_unchanged(index among the used pages, page)`, and discards the others.
    fn confirm_pages(&mut self, sequence: u64, is_unchanged: impl Fn(usize, &RangeResult) -> bool) {
        let mut used_count = 0;
        self.pages.retain_mut(|(_, observation)| {
            if !observation.is_used {
                return true;
            }
            observation.confirmed_sequence = Some(sequence);
            used_count += 1;
            is_unchanged(used_count - 1, &observation.content)
        });
    }

    /// Returns whether the run read one snapshot that was current during the call. If that is not yet known,
    /// one strong read decides it, and supplies the values for the next run.
    pub(super) async fn validate_reads(&mut self) -> Result<bool, RequestError> {
        let key_sequences = self.iter_used_keys().map(|(_, observation)| observation.confirmed_sequence);
        let sequences: Vec<_> =
            key_sequences.chain(self.iter_used_pages().map(|page| page.confirmed_sequence)).collect();
        if sequences.iter().all(|sequence| sequence.is_some() && *sequence == sequences[0]) {
            return Ok(true);
        }
        let checks = self.build_checks();
        self.refresh_reads().await?;
        Ok(self.build_checks() == checks)
    }

    /// Reads the used keys again, and discards the used pages that have changed, in one request.
    pub(super) async fn refresh_reads(&mut self) -> Result<(), RequestError> {
        let keys = self.list_used_keys();
        let recount_page = |page: &Observation<RangeResult>| RangeRead {
            range: page.content.token.range.clone(),
            limit: (page.content.count + 1).min(MAX_RANGE_KEY_COUNT),
            reverse: false,
            count_only: true,
        };
        let ranges = self.iter_used_pages().map(recount_page).collect();
        let response =
            self.database.read(ReadRequest { keys: keys.clone(), ranges, ..ReadRequest::default() }).await?;
        for (key, entry) in keys.into_iter().zip(response.entries) {
            self.record_state(key, convert_to_state(entry), response.sequence);
        }
        self.confirm_pages(response.sequence, |index, page| {
            let current = &response.ranges[index];
            current.remainder.is_none() && current.token.digest == page.token.digest
        });
        Ok(())
    }
}
