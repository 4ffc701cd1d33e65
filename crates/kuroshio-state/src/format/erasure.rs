//! The unfinished erasures of a database.
//!
//! No index leads from a key to the records that hold its values, because every commit would pay for it. So the descriptor
//! lists an erasure until a *sweep* has visited all records, and meanwhile every reader of a record applies an
//! [`ErasureFilter`]. One sweep serves all erasures that precede its start.

use kuroshio_proto::transfer::{RETURN_KEY_TAG, parse_return_key};
use kuroshio_proto::{Entry, Erasure, Key, KeyRange, MutationResult, Outcome};
use kuroshio_storage::StorageError;
use serde::{Deserialize, Serialize};

use super::recorded_reply::{RecordedReply, build_moved_key};
use crate::format::lease_key::matches_queue_key;

/// The key suffix of the next record that a sweep visits.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SweepCursor {
    Permanent(Key),
    Timed(Key),
}

/// One pass over the request records.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    /// It finishes this many of the oldest erasures.
    pub erasure_count: usize,
    /// The database's values at its start. They bound the records of UUIDv7s, so that new ones do not prolong it.
    pub last_sequence: u64,
    pub id_time_limit_ms: u64,
    /// `None` at its end.
    pub cursor: Option<SweepCursor>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureQueue {
    /// In the order of their start.
    pub erasures: Vec<Erasure>,
    /// The number of all erasures so far, finished or not.
    pub started_count: u64,
    pub sweep: Option<Box<Sweep>>,
}

impl ErasureQueue {
    pub fn begin_erasure(&mut self, erasure: &Erasure) {
        // The keys of a request retain all of its memory.
        let [start, end] = [&erasure.range.start, &erasure.range.end].map(|key| Key::copy_from_slice(key));
        self.erasures.push(Erasure { range: KeyRange { start, end }, ..*erasure });
        self.started_count += 1;
    }

    pub fn record_progress(&mut self, sweep: &Sweep) {
        self.sweep = sweep.cursor.is_some().then(|| Box::new(sweep.clone()));
        if self.sweep.is_none() {
            self.erasures.drain(..sweep.erasure_count);
        }
    }

    /// Returns the size of all stored bounds.
    pub fn measure_keys(&self) -> usize {
        self.erasures.iter().map(|erasure| erasure.range.get_size_bytes()).sum()
    }
}

/// The erasures that the stored records may not reflect yet.
#[derive(Default)]
pub struct ErasureFilter {
    erasures: Vec<Erasure>,
    /// That of the newest added queue.
    pub started_count: u64,
}

impl From<&ErasureQueue> for ErasureFilter {
    fn from(queue: &ErasureQueue) -> Self {
        Self { erasures: queue.erasures.clone(), started_count: queue.started_count }
    }
}

impl ErasureFilter {
    /// Returns the filter for a snapshot that lies between the `applied` and the `committed` state.
    pub fn from_queues(applied: &ErasureQueue, committed: &ErasureQueue) -> Self {
        let mut filter = Self::from(committed);
        if applied.erasures != committed.erasures {
            filter.erasures.extend_from_slice(&applied.erasures);
        }
        filter
    }

    /// Returns the work of [`Self::erase_reply`], which decodes `reply` and compares its keys with every erasure.
    pub fn estimate_work_ns(&self, reply: &[u8]) -> u64 {
        if self.erasures.is_empty() { 0 } else { reply.len() as u64 * (16 + self.erasures.len() as u64 / 4) }
    }

    /// Returns the `reply` of a record without its erased values, or `None` if it has none. The result is not longer.
    pub fn erase_reply(&self, reply: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        if self.erasures.is_empty() || reply.is_empty() {
            return Ok(None);
        }
        let mut decoded = RecordedReply::decode_reply(reply)?;
        let Ok(outcome) = &mut decoded.outcome else { return Ok(None) };
        Ok(self.erase_values(outcome, &mut decoded.result_keys).then(|| decoded.encode_reply()))
    }

    /// Returns whether the outcome `sequence` must not show a value of `key`.
    fn covers_key(&self, key: &[u8], sequence: u64) -> bool {
        let is_erased = |key: &[u8]| {
            self.erasures
                .iter()
                .any(|erasure| sequence < erasure.before_sequence && erasure.range.contains_key(key))
        };
        is_erased(key) || matches_queue_key(key, is_erased)
    }

    /// Returns whether it changed `outcome`.
    fn erase_values(&self, outcome: &mut Outcome, result_keys: &mut Vec<Key>) -> bool {
        let (sequence, mut has_changed) = (outcome.get_sequence(), false);
        let is_erased = |key: &[u8]| self.covers_key(key, sequence);
        match outcome {
            Outcome::NotCommitted(rejection) => {
                for check in &mut rejection.failed_checks {
                    if check.entry.take_if(|entry| is_erased(&entry.key)).is_some() {
                        (check.is_erased, has_changed) = (true, true);
                    }
                }
            }
            Outcome::Committed(commit) => {
                // Any named row may have contributed to a return, so all returns of a bundle are erased together.
                let row_keys = result_keys.iter().find_map(|key| parse_return_key(key));
                let are_returns_erased = row_keys.is_none_or(|keys| keys.into_iter().any(is_erased));
                let mut keys = std::mem::take(result_keys).into_iter();
                for result in &mut commit.results {
                    let is_counter = matches!(result, MutationResult::Value(_));
                    if !is_counter && !matches!(result, MutationResult::Score(_)) {
                        continue;
                    }
                    let key = keys.next();
                    // A counter of release `08ba9a9b` has no key, so it may be in any range.
                    let is_covered = key.as_deref().map_or_else(
                        || {
                            is_counter
                                && self.erasures.iter().any(|erasure| sequence < erasure.before_sequence)
                        },
                        |key| {
                            if key.starts_with(&[RETURN_KEY_TAG]) {
                                are_returns_erased
                            } else {
                                is_erased(key)
                            }
                        },
                    );
                    if is_covered {
                        (*result, has_changed) = (MutationResult::Erased, true);
                    } else {
                        result_keys.extend(key);
                    }
                }
                for result in &mut commit.results {
                    let (MutationResult::Entries(entries) | MutationResult::RemainingEntries(entries)) =
                        result
                    else {
                        continue;
                    };
                    let destination = keys.next();
                    let is_covered = |Entry { key, .. }: &mut Entry| {
                        let moved_key =
                            destination.as_ref().and_then(|destination| build_moved_key(destination, key));
                        is_erased(key) || moved_key.is_some_and(|key| is_erased(&key))
                    };
                    let erased_count = entries.extract_if(.., is_covered).count();
                    result_keys
                        .extend(destination.map(|key| if entries.is_empty() { Key::default() } else { key }));
                    if erased_count > 0 {
                        (*result, has_changed) =
                            (MutationResult::RemainingEntries(std::mem::take(entries)), true);
                    }
                }
            }
        }
        has_changed
    }
}
