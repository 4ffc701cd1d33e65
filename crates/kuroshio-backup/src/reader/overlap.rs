//! Overlapping runs on one location. The records that reach the log first decide which chain a name has.
//!
//! When another process has begun, completed or ended a chain, or recorded a deletion, only the cursor of that name starts again from the manifest.
//! The records that the reader has queued before that are filtered.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::cursor::Cursor;
use super::queue::Command;
use super::{Batch, Reader, RecordQueue};
use crate::Manifest;
use crate::chain::ChainId;
use crate::deletion::Deletion;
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
            // The other process stores no `End` for a database that it has not listed.
            Record::Deletion(name, deletion) => {
                let has_later_chain = (manifest.iter_named_chains(name))
                    .any(|chain| chain.get_incarnation() > Some(deletion.incarnation));
                return self.names.extend((!has_later_chain).then(|| name.clone()));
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

/// The first complete listing of a run's last extension. The run waits for no database that it proves to be later.
pub(super) struct ExtensionListing {
    listed_at: Instant,
    /// The latest incarnation that each name had or had deleted, or `None` if no leader has confirmed it.
    incarnations: HashMap<Arc<str>, Option<u64>>,
}

impl ExtensionListing {
    /// `deletions` must have the latest one of every name.
    pub fn new(
        listed_at: Instant,
        listed: &HashMap<Arc<str>, Option<u64>>,
        deletions: &BTreeMap<String, Deletion>,
    ) -> Self {
        let deleted =
            deletions.iter().map(|(name, deletion)| (name.as_str().into(), Some(deletion.incarnation)));
        Self { listed_at, incarnations: deleted.chain(listed.clone()).collect() }
    }

    /// Returns the [`Cursor::absent_at`] of `cursor`, which reads `name`.
    fn find_absence_time(&self, name: &str, cursor: &Cursor) -> Option<Instant> {
        let incarnation = cursor.settings.as_ref()?.get_incarnation()?;
        let is_later =
            self.incarnations.get(name).is_none_or(|known| known.is_some_and(|known| incarnation > known));
        is_later.then_some(self.listed_at)
    }
}

/// The manifest's last deletion of a name.
#[derive(Clone, Copy)]
struct StoredDeletion {
    deletion: Deletion,
    /// No later database of the name existed at this time.
    absent_at_ms: u64,
}

impl StoredDeletion {
    fn from_manifest(manifest: &Manifest, name: &str) -> Option<Self> {
        let deletion = *manifest.deletions.get(name)?.last()?;
        let listed_at_ms = if manifest.has_all_deletions { manifest.progress.catalog_time_ms } else { 0 };
        let cursor = Cursor::from_manifest(manifest, name);
        Some(Self {
            deletion,
            absent_at_ms: cursor.map_or(listed_at_ms, |cursor| cursor.absent_at_ms.min(listed_at_ms)),
        })
    }

    /// Reduces `deletion` to what the manifest lacks. Returns false if that is nothing.
    fn reduce_deletion(&self, deletion: &mut Deletion) -> bool {
        deletion.exclude_previous(&self.deletion, self.absent_at_ms);
        deletion.is_successor_of(&self.deletion)
    }
}

/// What the manifest has of a name that another process has changed.
pub(super) struct Replacement {
    name: Arc<str>,
    /// `None` if the name's records end with a deletion.
    cursor: Option<Cursor>,
    deletion: Option<StoredDeletion>,
}

/// Corrects the records that the reader has made without knowing of `changes`.
pub(super) struct RecordFilter {
    changes: ForeignChanges,
    /// Those of the changed names that may have a database. No such record tells how far its chain reaches.
    lagging_names: BTreeSet<String>,
    /// Those of `lagging_names` whose databases are later than the [`ExtensionListing`].
    later_names: HashSet<String>,
    /// Those of the changed names.
    deletions: BTreeMap<String, StoredDeletion>,
    /// Whether the backup may lack a record: one that was removed, or the `End` of a chain that the reader did not know.
    may_lack_record: bool,
}

impl RecordFilter {
    pub fn filter_batch(&mut self, batch: &mut Batch) {
        let ForeignChanges { names, ended_chains, deleted_chains } = &mut self.changes;
        batch.records.retain_mut(|record| match record {
            Record::Begin(chain, start) if names.contains(&start.name) => {
                ended_chains.insert(*chain);
                self.lagging_names.insert(start.name.clone());
                self.may_lack_record |= !self.later_names.contains(&start.name);
                false
            }
            Record::End { name, .. } => !names.contains(name),
            Record::Deletion(name, deletion) => {
                self.deletions.get(name).is_none_or(|stored| stored.reduce_deletion(deletion))
            }
            Record::Events { chain, .. } | Record::Settings(chain, _) | Record::Complete { chain, .. }
                if ended_chains.contains(chain) =>
            {
                self.may_lack_record |= !deleted_chains.contains(chain);
                false
            }
            _ => true,
        });
        batch.current_at.take_if(|_| self.may_lack_record);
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
    /// Returns whether another process has begun, completed or ended a chain during this run.
    pub fn has_foreign_changes(&self) -> bool {
        self.filter_count > 0
    }

    /// Continues after `changes`, which `manifest` has. `batch` was taken, and is not stored yet.
    pub fn adopt_changes(&mut self, changes: ForeignChanges, manifest: &Manifest, batch: &mut Batch) {
        if changes.names.is_empty() {
            return;
        }
        let find_absence_time = |name: &str, cursor: &Cursor| {
            self.extension_listing.borrow().as_ref()?.find_absence_time(name, cursor)
        };
        let build_replacement = |name: &String| Replacement {
            name: name.as_str().into(),
            cursor: Cursor::from_manifest(manifest, name)
                .map(|cursor| Cursor { absent_at: find_absence_time(name, &cursor), ..cursor }),
            deletion: StoredDeletion::from_manifest(manifest, name),
        };
        let replacements = Vec::from_iter(changes.names.iter().map(build_replacement));
        let lagging_names: BTreeSet<_> =
            (replacements.iter().filter(|replacement| replacement.cursor.is_some()))
                .map(|replacement| replacement.name.to_string())
                .collect();
        let deletions = (replacements.iter())
            .filter_map(|replacement| Some((replacement.name.to_string(), replacement.deletion?)))
            .collect();
        let later_names: HashSet<_> = (replacements.iter())
            .filter(|replacement| {
                replacement.cursor.as_ref().is_some_and(|cursor| cursor.absent_at.is_some())
            })
            .map(|replacement| replacement.name.to_string())
            .collect();
        let may_lack_record = lagging_names.len() > later_names.len();
        let mut filter = RecordFilter { changes, lagging_names, later_names, deletions, may_lack_record };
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
        for Replacement { name, cursor, deletion } in replacements {
            let deleted_incarnation = deletion.map(|stored| stored.deletion.incarnation);
            if let Some(stored) = deletion {
                let known = self.deletions.entry(name.to_string()).or_insert(stored.deletion);
                if !stored.reduce_deletion(known) {
                    *known = stored.deletion;
                }
            }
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
            // The previous cursor may be that of the next database of a deleted one's name.
            let cursor =
                cursor.or_else(|| Some(Cursor { absent_at_ms: previous?.absent_at_ms, ..Cursor::default() }));
            self.cursors.extend(
                cursor.map(|cursor| (name.clone(), Cursor { replaced_at: Some(Instant::now()), ..cursor })),
            );
            if is_deleted {
                self.restore_listed_cursor(&name, deleted_incarnation);
            }
        }
        if has_lost_scan {
            self.foreign_scan_timeout = MAX_FOREIGN_SCAN_TIMEOUT.min(self.foreign_scan_timeout * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_grpc::v1::{DatabaseDeletion, DatabaseHead};
    use kuroshio_proto::REVISIONS_PER_INCARNATION;
    use kuroshio_proto::transfer::Partition;
    use tokio::sync::{mpsc, watch};
    use tokio::task::JoinSet;

    use super::*;
    use crate::Scope;
    use crate::deletion::Evidence;
    use crate::record::{ChainStart, Progress};
    use crate::settings::SourceSettings;

    /// Returns a current pass with `own_records`, after the adoption of `foreign_records`.
    fn filter_pass(foreign_records: Vec<Record>, own_records: Vec<Record>) -> Batch {
        filter_extension_pass(None, foreign_records, own_records)
    }

    fn filter_extension_pass(
        listing: Option<ExtensionListing>,
        foreign_records: Vec<Record>,
        own_records: Vec<Record>,
    ) -> Batch {
        let partition = Partition { number: 1, count: 1 };
        let mut manifest =
            Manifest::new(Scope::All { cluster_id: String::new(), partition, has_tokens: false });
        let mut changes = ForeignChanges::default();
        for record in foreign_records {
            changes.add_record(&manifest, &record);
            manifest.apply_record(record).unwrap();
        }
        let mut queue = RecordQueue {
            batches: mpsc::unbounded_channel().1,
            next_batch: Batch::default(),
            max_batch_bytes: 0,
            commands: mpsc::unbounded_channel().0,
            filters: Default::default(),
            filter_count: 0,
            extension_listing: watch::channel(listing).1,
            reader_task: JoinSet::new(),
        };
        let mut batch = Batch::default();
        (batch.records, batch.current_at) = (own_records, Some(Instant::now()));
        queue.adopt_changes(changes, &manifest, &mut batch);
        batch
    }

    #[test]
    fn pass_is_not_current_after_another_process_has_begun_a_chain() {
        let build_begin = || {
            let start = ChainStart {
                name: "game".into(),
                settings: SourceSettings::from_head(DatabaseHead::default()).1,
                position: Default::default(),
                absent_at_ms: 0,
                unique_id: None,
                leading_time_ms: None,
            };
            Record::Begin(ChainId::generate_id("game"), start.into())
        };
        for own_records in [vec![], vec![Record::End { name: "game".into(), deleted_at_ms: Some(5) }]] {
            assert_eq!(filter_pass(vec![build_begin()], own_records).current_at, None);
        }
    }

    #[test]
    fn last_extension_waits_for_the_chain_of_another_process_unless_its_database_is_later() {
        let head = DatabaseHead {
            instance_id: "cluster-2".into(),
            revision: 2 * REVISIONS_PER_INCARNATION + 1,
            ..DatabaseHead::default()
        };
        // The listed incarnation, the deleted one, and whether the incarnation 2 is later.
        for (listed, deleted, is_later) in [
            (None, None, true),
            (None, Some(1), true),
            (Some(Some(1)), Some(0), true),
            (None, Some(2), false),
            (Some(Some(2)), Some(1), false),
            (Some(Some(3)), Some(2), false),
            (Some(None), Some(1), false),
        ] {
            let build_deletion = |incarnation| {
                Deletion::from_listing(&DatabaseDeletion { incarnation, ..Default::default() }, None, 0, 0)
            };
            let listing = ExtensionListing::new(
                Instant::now(),
                &HashMap::from_iter(listed.map(|incarnation| ("game".into(), incarnation))),
                &BTreeMap::from_iter(deleted.map(|incarnation| ("game".into(), build_deletion(incarnation)))),
            );
            let start = ChainStart {
                name: "game".into(),
                settings: SourceSettings::from_head(head.clone()).1,
                position: Default::default(),
                absent_at_ms: 0,
                unique_id: None,
                leading_time_ms: None,
            };
            let begin = Record::Begin(ChainId::generate_id("game"), start.into());
            let batch = filter_extension_pass(
                Some(listing),
                vec![begin],
                vec![Record::Progress(Progress::default())],
            );
            assert_eq!(batch.current_at.is_some(), is_later, "{listed:?}, {deleted:?}");
            assert!(
                matches!(&batch.records[..], [Record::Progress(progress)] if progress.lagging_names == ["game"])
            );
        }
    }

    #[test]
    fn deletion_is_reduced_to_what_another_process_has_not_stored() {
        let build_deletion = |first_incarnation, incarnation, absent_at_ms, evidence| Deletion {
            first_incarnation,
            incarnation,
            absent_at_ms,
            deleted_at_ms: 100 * incarnation,
            last_sequence: None,
            is_incomplete: false,
            evidence,
        };
        let [tombstone, unanswered] =
            [Evidence::Tombstone, Evidence::None].map(|evidence| build_deletion(1, 1, 50, evidence));
        for (stored, own, expected) in [
            (tombstone, build_deletion(0, 1, 10, Evidence::Successor), None),
            (tombstone, build_deletion(0, 1, 10, Evidence::Tombstone), None),
            (unanswered, build_deletion(0, 1, 10, Evidence::Tombstone), Some(tombstone)),
            (
                tombstone,
                build_deletion(0, 3, 10, Evidence::Tombstone),
                Some(build_deletion(2, 3, 120, Evidence::Tombstone)),
            ),
        ] {
            let foreign_records = vec![
                Record::End { name: "game".into(), deleted_at_ms: Some(100) },
                Record::Deletion("game".into(), stored),
                Record::DeletionsListed,
                Record::Progress(Progress { catalog_time_ms: 120, ..Progress::default() }),
            ];
            let actual = match filter_pass(foreign_records, vec![Record::Deletion("game".into(), own)])
                .records
                .pop()
            {
                Some(Record::Deletion(_, deletion)) => Some(deletion),
                _ => None,
            };
            assert_eq!(actual, expected);
        }
    }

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
                later_names: HashSet::new(),
                deletions: BTreeMap::new(),
                may_lack_record: false,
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
