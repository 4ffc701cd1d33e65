//! The records of one database's feed, and the checks that need no model: gapless pages and key order.

use kuroshio_proto::{ChangesResponse, FeedEvent};

use super::Findings;
use crate::digest::digest_changes;
use crate::history::{Interval, Record, RecordKind};
use crate::keys::{KeyCode, KeySpace};
use crate::plan::{DatabaseIndex, Plan};

/// The feed events of one database that one process has received.
#[derive(Debug, Default)]
pub struct FeedLog {
    /// In ascending sequence order.
    events: Vec<Record>,
    /// Removals, and events that arrived out of order or differ from the copy in `events`.
    other_records: Vec<Record>,
    findings: Findings,
}

impl FeedLog {
    /// Returns the `records` for [`Self::record_page`]. The subscribers of a database compute them without the lock of its log.
    pub fn build_records(page: &ChangesResponse, end_tick: u32) -> Vec<Record> {
        let build_record = |FeedEvent { versionstamp, time_ms, changes }: &FeedEvent| Record {
            detail: versionstamp.term,
            digest: digest_changes(changes),
            interval: Interval { start_tick: 0, end_tick },
            ..Record::new(RecordKind::FeedEvent, changes.len() as u64, versionstamp.sequence, *time_ms)
        };
        page.events.iter().map(build_record).collect()
    }

    /// Records a `page` that was requested with `after`, and returns the `after` of the next request.
    pub fn record_page(
        &mut self,
        plan: &Plan,
        database: DatabaseIndex,
        mut after: u64,
        page: &ChangesResponse,
        records: &[Record],
    ) -> u64 {
        let first_index = self.events.partition_point(|event| u64::from(event.sequence) <= after);
        for ((event, &record), index) in page.events.iter().zip(records).zip(first_index..) {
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
            self.record_event(plan, database, event, record, index);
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
        record: Record,
        index: usize,
    ) {
        let sequence = event.versionstamp.sequence;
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
