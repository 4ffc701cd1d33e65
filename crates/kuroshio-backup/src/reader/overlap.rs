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
    /// Those of `ended_chains` whose databases were deleted.
    deleted_chains: HashSet<ChainId>,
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
        let list_chains = || manifest.iter_named_chains(name).map(|chain| chain.id);
        self.ended_chains.extend(list_chains());
        if let Record::End { deleted_at_ms: Some(_), .. } = record {
            self.deleted_chains.extend(list_chains());
        }
        self.names.insert(name.clone());
    }
}

/// What the manifest has of a name that another process has changed.
pub(super) struct Replacement {
    name: Arc<str>,
    /// `None` if the name's records end with a deletion.
    cursor: Option<Cursor>,
    deleted_incarnation: Option<u64>,
}

/// Corrects the records that the reader has made without knowing of `changes`.
pub(super) struct RecordFilter {
    changes: ForeignChanges,
    /// Those of the changed names that may have a database. No such record tells how far its chain reaches.
    lagging_names: BTreeSet<String>,
    /// Whether it has removed a record that the backup still needs.
    has_removed_record: bool,
}

impl RecordFilter {
    pub fn filter_batch(&mut self, batch: &mut Batch) {
        let ForeignChanges { names, ended_chains, deleted_chains } = &mut self.changes;
        batch.records.retain(|record| match record {
            Record::Begin(chain, start) if names.contains(&start.name) => {
                ended_chains.insert(*chain);
                self.lagging_names.insert(start.name.clone());
                self.has_removed_record = true;
                false
            }
            Record::End { name, .. } => !names.contains(name),
            Record::Events { chain, .. } | Record::Settings(chain, _) | Record::Complete { chain, .. }
                if ended_chains.contains(chain) =>
            {
                self.has_removed_record |= !deleted_chains.contains(chain);
                false
            }
            _ => true,
        });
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
        let build_replacement = |name: &String| Replacement {
            name: name.as_str().into(),
            cursor: Cursor::from_manifest(manifest, name),
            deleted_incarnation: manifest
                .deletions
                .get(name)
                .and_then(|deletions| Some(deletions.last()?.incarnation)),
        };
        let replacements = Vec::from_iter(changes.names.iter().map(build_replacement));
        let lagging_names = (replacements.iter().filter(|replacement| replacement.cursor.is_some()))
            .map(|replacement| replacement.name.to_string())
            .collect();
        let mut filter = RecordFilter { changes, lagging_names, has_removed_record: false };
        filter.filter_batch(batch);
        filter.filter_batch(&mut self.next_batch);
        self.filters.push_back(filter);
        self.filter_count += 1;
        self.send_command(Command::ReplaceCursors(replacements));
    }
}

impl Reader {
    pub(super) fn replace_cursors(&mut self, replacements: Vec<Replacement>) {
        self.queue.replacement_count += 1;
        let mut has_lost_scan = false;
        for Replacement { name, cursor, deleted_incarnation } in replacements {
            // A loss of commits can undo a deletion, and the database then has a chain again.
            let chain_incarnation =
                cursor.as_ref().and_then(|cursor| cursor.settings.as_ref()?.get_incarnation());
            let is_deleted = deleted_incarnation.is_some_and(|deleted| {
                self.is_cursor_deleted(&name, deleted)
                    && chain_incarnation.is_none_or(|number| number > deleted)
            });
            let previous = self.cursors.remove(&name).filter(|_| !is_deleted);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Progress;

    #[test]
    fn pass_stays_current_only_if_its_removed_events_are_of_a_deleted_database() {
        let [kept, replaced, deleted] = [1, 2, 3].map(ChainId);
        for (chain, is_current) in [(deleted, true), (replaced, false)] {
            let changes = ForeignChanges {
                names: ["deleted".into(), "replaced".into()].into(),
                ended_chains: [replaced, deleted].into(),
                deleted_chains: [deleted].into(),
            };
            let mut filter = RecordFilter {
                changes,
                lagging_names: ["replaced".into()].into(),
                has_removed_record: false,
            };
            let (mut first, mut last) = (Batch::default(), Batch::default());
            first.records = [kept, chain]
                .map(|chain| Record::Events { chain, events: Vec::new(), min_next_time_ms: 0 })
                .into();
            let end = Record::End { name: "deleted".into(), deleted_at_ms: Some(5) };
            (last.records, last.current_at) =
                (vec![end, Record::Progress(Progress::default())], Some(Instant::now()));
            filter.filter_batch(&mut first);
            filter.filter_batch(&mut last);
            assert!(matches!(first.records[..], [Record::Events { chain, .. }] if chain == kept));
            assert!(
                matches!(&last.records[..], [Record::Progress(progress)] if progress.lagging_names == ["replaced"])
            );
            assert_eq!(last.current_at.is_some(), is_current);
        }
    }
}
