//! Overlapping runs on one location. The records that reach the log first decide which chain a name has.
//!
//! When another process has begun, completed or ended a chain, only the cursor of that name starts again from the manifest.
//! The records that the reader has queued before that are filtered.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::cursor::Cursor;
use super::queue::Command;
use super::{Batch, Reader, RecordQueue};
use crate::Manifest;
use crate::chain::ChainId;
use crate::record::Record;

/// It doubles whenever another process replaces a running scan, so a scan with slower pages finishes too.
pub(super) const FIRST_FOREIGN_SCAN_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_FOREIGN_SCAN_TIMEOUT: Duration = Duration::from_secs(1200);

/// What the objects of another process have changed, besides the ends of the chains.
#[derive(Default)]
pub(crate) struct ForeignChanges {
    names: BTreeSet<String>,
    ended_chains: HashSet<ChainId>,
}

impl ForeignChanges {
    /// Adds a `record` that `manifest` has not applied yet.
    pub fn add_record(&mut self, manifest: &Manifest, record: &Record) {
        let name = match record {
            Record::Begin(_, start) => &start.name,
            Record::End { name, .. } => name,
            Record::Complete { chain, .. } => {
                return self.names.extend(manifest.chains.get(chain).map(|chain| chain.database.clone()));
            }
            _ => return,
        };
        self.ended_chains.extend(manifest.iter_named_chains(name).map(|chain| chain.id));
        self.names.insert(name.clone());
    }
}

/// Corrects the records that the reader has made without knowing of `changes`.
pub(super) struct RecordFilter {
    changes: ForeignChanges,
    /// Those of the changed names that may have a database. No such record tells how far its chain reaches.
    lagging_names: BTreeSet<String>,
    has_removed_record: bool,
}

impl RecordFilter {
    pub fn filter_batch(&mut self, batch: &mut Batch) {
        let (ForeignChanges { names, ended_chains }, record_count) = (&mut self.changes, batch.records.len());
        batch.records.retain(|record| match record {
            Record::Begin(chain, start) if names.contains(&start.name) => {
                ended_chains.insert(*chain);
                self.lagging_names.insert(start.name.clone());
                false
            }
            Record::End { name, .. } => !names.contains(name),
            Record::Events { chain, .. } | Record::Settings(chain, _) | Record::Complete { chain, .. } => {
                !ended_chains.contains(chain)
            }
            _ => true,
        });
        self.has_removed_record |= batch.records.len() < record_count;
        batch.current_at.take_if(|_| self.has_removed_record);
        for record in &mut batch.records {
            if let Record::Progress(progress) = record {
                progress.lagging_names.extend(self.lagging_names.iter().cloned());
                progress.lagging_names.sort();
                progress.lagging_names.dedup();
            }
        }
    }
}

impl RecordQueue {
    /// Continues after `changes`, which `manifest` has. `batch` was taken, and is not stored yet.
    pub fn adopt_changes(&mut self, changes: ForeignChanges, manifest: &Manifest, batch: &mut Batch) {
        if changes.names.is_empty() {
            return;
        }
        let build_cursor =
            |name: &String| (Arc::<str>::from(name.as_str()), Cursor::from_manifest(manifest, name));
        let cursors = Vec::from_iter(changes.names.iter().map(build_cursor));
        let lagging_names =
            cursors.iter().filter(|(_, cursor)| cursor.is_some()).map(|(name, _)| name.to_string()).collect();
        let mut filter = RecordFilter { changes, lagging_names, has_removed_record: false };
        filter.filter_batch(batch);
        filter.filter_batch(&mut self.next_batch);
        self.filters.push_back(filter);
        self.filter_count += 1;
        self.send_command(Command::ReplaceCursors(cursors));
    }
}

impl Reader {
    pub(super) fn replace_cursors(&mut self, cursors: Vec<(Arc<str>, Option<Cursor>)>) {
        self.queue.replacement_count += 1;
        let mut has_lost_scan = false;
        for (name, cursor) in cursors {
            let previous = self.cursors.remove(&name);
            let scan = previous.as_ref().and_then(|previous| previous.chain.as_ref()?.scan.as_ref());
            has_lost_scan |= scan.is_some_and(|scan| scan.start_time.elapsed() >= self.foreign_scan_timeout)
                && cursor.as_ref().is_some_and(|cursor| cursor.foreign_scan.is_some());
            let absent_at = previous.as_ref().map_or(self.complete_listed_at, |previous| previous.absent_at);
            // The previous cursor may be that of the next database of a deleted one's name.
            let cursor =
                cursor.or_else(|| Some(Cursor { absent_at_ms: previous?.absent_at_ms, ..Cursor::default() }));
            self.cursors.extend(
                cursor
                    .map(|cursor| (name, Cursor { absent_at, replaced_at: Some(Instant::now()), ..cursor })),
            );
        }
        if has_lost_scan {
            self.foreign_scan_timeout = MAX_FOREIGN_SCAN_TIMEOUT.min(self.foreign_scan_timeout * 2);
        }
    }
}
