//! The records of one database's feed, and the checks that need no model: gapless pages and key order.

use std::cmp::Ordering;
use std::collections::VecDeque;

use kuroshio_client::EncodedChanges;
use kuroshio_proto::{ChangesResponse, FeedEvent, RequestError};
use xxhash_rust::xxh3::xxh3_64;

use super::Findings;
use crate::digest::digest_changes;
use crate::history::{Interval, Record, RecordKind};
use crate::keys::{KeyCode, KeySpace};
use crate::plan::{DatabaseIndex, Plan};

/// A subscriber that is further behind the first one decodes its events.
const MAX_RECENT_ENCODING_COUNT: usize = 1 << 17;

/// The digests of the encodings of consecutive events that were decoded and recorded.
#[derive(Debug, Default)]
struct RecentEncodings {
    first_sequence: u64,
    digests: VecDeque<u64>,
}

impl RecentEncodings {
    /// Returns the length of the prefix of `digests` that equals those of the events that follow `after`.
    fn count_known_events(&self, after: u64, digests: &[u64]) -> usize {
        let Some(index) = after.saturating_add(1).checked_sub(self.first_sequence) else { return 0 };
        let known_digests = self.digests.iter().skip(index as usize);
        known_digests.zip(digests).take_while(|(known, digest)| known == digest).count()
    }

    fn insert_digest(&mut self, sequence: u64, digest: u64) {
        match sequence.cmp(&self.first_sequence.saturating_add(self.digests.len() as u64)) {
            Ordering::Less => return,
            Ordering::Equal => {}
            Ordering::Greater => *self = Self { first_sequence: sequence, ..Self::default() },
        }
        if self.digests.len() == MAX_RECENT_ENCODING_COUNT {
            self.digests.pop_front();
            self.first_sequence += 1;
        }
        self.digests.push_back(digest);
    }
}

/// The feed events of one database that one process has received.
#[derive(Debug, Default)]
pub struct FeedLog {
    /// In ascending sequence order.
    events: Vec<Record>,
    /// Removals, and events that arrived out of order or differ from the copy in `events`.
    other_records: Vec<Record>,
    recent_encodings: RecentEncodings,
    findings: Findings,
}

impl FeedLog {
    /// Like [`Self::record_page`], but decodes only from the first event that no other subscriber has received with the same encoding.
    /// `encoding_digests` are those of [`Self::digest_encodings`], which the subscribers call without the lock of this log.
    pub fn record_encoded_page(
        &mut self,
        plan: &Plan,
        database: DatabaseIndex,
        after: u64,
        mut page: EncodedChanges,
        encoding_digests: &[u64],
        end_tick: u32,
    ) -> Result<u64, RequestError> {
        let known_count = self.recent_encodings.count_known_events(after, encoding_digests);
        page.events.drain(..known_count);
        let page = page.decode_events()?;
        self.findings.get_tenant_mut(plan.get_tenant_index(database)).verified_count += known_count as u64;
        for (event, &digest) in page.events.iter().zip(&encoding_digests[known_count..]) {
            self.recent_encodings.insert_digest(event.versionstamp.sequence, digest);
        }
        Ok(self.record_page(plan, database, after + known_count as u64, &page, end_tick))
    }

    /// Returns the digest of every byte of each event of `page`.
    pub fn digest_encodings(page: &EncodedChanges) -> Vec<u64> {
        page.events.iter().map(|event| xxh3_64(event)).collect()
    }

    /// Records a `page` that was requested with `after`, and returns the `after` of the next request.
    pub fn record_page(
        &mut self,
        plan: &Plan,
        database: DatabaseIndex,
        mut after: u64,
        page: &ChangesResponse,
        end_tick: u32,
    ) -> u64 {
        let first_index = self.events.partition_point(|event| u64::from(event.sequence) <= after);
        for (event, index) in page.events.iter().zip(first_index..) {
            let sequence = event.versionstamp.sequence;
            if Some(sequence) != after.checked_add(1) {
                self.findings.record_violation(plan, database, || {
                    format!("the feed has a gap: sequence {sequence} follows sequence {after}")
                });
            }
            if !event.changes.is_sorted_by(|left, right| left.key < right.key) {
                self.findings.record_violation(plan, database, || {
                    format!("the changes of the feed event at sequence {sequence} are not in key order")
                });
            }
            after = sequence;
            self.record_event(plan, database, event, end_tick, index);
        }
        if page.next_after != after {
            self.findings.record_violation(plan, database, || {
                format!("the feed has a gap: next_after is {}, expected {after}", page.next_after)
            });
        }
        after
    }

    /// Records `event`, which is at `index` in `events` if another subscriber has received it before.
    fn record_event(
        &mut self,
        plan: &Plan,
        database: DatabaseIndex,
        event: &FeedEvent,
        end_tick: u32,
        index: usize,
    ) {
        let sequence = event.versionstamp.sequence;
        let record = Record {
            detail: event.versionstamp.term,
            digest: digest_changes(&event.changes),
            interval: Interval { start_tick: 0, end_tick },
            ..Record::new(RecordKind::FeedEvent, event.changes.len() as u64, sequence, event.time_ms)
        };
        if self.events.get(index).is_some_and(|copy| *copy == Record { interval: copy.interval, ..record }) {
            // The replay checks the stored copy.
            return self.findings.record_check(plan, database, true, String::new);
        }
        if self.events.last().is_none_or(|last| last.sequence < record.sequence) {
            self.events.push(record);
        } else {
            self.other_records.push(record);
        }
        // The model cannot predict which expired or purged keys a system bundle removes, so it needs to be told.
        if plan.get_tenant(database).causes_removals
            && event.changes.iter().all(|change| change.value.is_none())
        {
            let keys = event.changes.iter().filter_map(|change| KeyCode::decode_key(&change.key));
            let keys = keys.filter(|key| key.get_space() != KeySpace::Queue);
            self.other_records
                .extend(keys.map(|key| Record::new(RecordKind::Removal, key.0, sequence, event.time_ms)));
        }
    }

    /// Records that the events before `oldest_sequence` are gone, and returns the `after` of the next request.
    pub fn record_trim(&mut self, after: u64, oldest_sequence: u64) -> u64 {
        self.findings.feed_trimmed_count += 1;
        after.max(oldest_sequence.saturating_sub(1))
    }

    /// Moves the log's content to the database's `records` and to `findings`.
    pub fn move_records_into(self, records: &mut Vec<Record>, findings: &mut Findings) {
        records.extend(self.events);
        records.extend(self.other_records);
        findings.merge_from(self.findings);
    }
}
