//! The deletions of a listing: they end chains, and are stored so that a restore knows what the backup lacks.

use anyhow::{Result, ensure};
use bytes::Bytes;
use kuroshio_grpc::v1::DatabaseDeletion;
use kuroshio_proto::transfer::DeletionChecksums;

use super::Reader;
use crate::deletion::{Deletion, Evidence};
use crate::record::Record;
use crate::sole_source::describe_deleted_source;

impl Reader {
    /// Returns the incarnation that the cursor of `name` reads.
    fn find_cursor_incarnation(&self, name: &str) -> Option<u64> {
        self.cursors.get(name)?.settings.as_ref()?.get_incarnation()
    }

    pub(super) fn is_cursor_deleted(&self, name: &str, deleted_incarnation: u64) -> bool {
        self.find_cursor_incarnation(name).is_some_and(|incarnation| incarnation <= deleted_incarnation)
    }

    /// Omits the deletions that must be listed again: those without evidence, and those that a loss of commits has undone.
    pub(super) fn build_deletion_checksums(&self) -> Bytes {
        let mut checksums = DeletionChecksums::with_capacity(self.deletions.len());
        for (name, deletion) in &self.deletions {
            if deletion.evidence != Evidence::None && !self.is_cursor_deleted(name, deletion.incarnation) {
                checksums.toggle_deletion(name, deletion.incarnation);
            }
        }
        checksums.to_bytes()
    }

    /// Handles the `deletions` of a listing with `catalog_time_ms`, before its databases.
    pub(super) fn handle_deletions(
        &mut self,
        deletions: Vec<DatabaseDeletion>,
        catalog_time_ms: Option<u64>,
    ) -> Result<()> {
        let listed_at_ms = catalog_time_ms.filter(|&time_ms| time_ms > 0).unwrap_or(u64::MAX);
        let previous_time_ms = if self.has_all_deletions { self.get_coverage_time_ms() } else { 0 };
        for listed in deletions {
            let (name, previous) = (listed.name.as_str(), self.deletions.get(&listed.name));
            let absent_at_ms = self.cursors.get(name).map_or(u64::MAX, |cursor| cursor.absent_at_ms);
            let deletion =
                Deletion::from_listing(&listed, previous, absent_at_ms.min(previous_time_ms), listed_at_ms);
            let ends_cursor = self.is_cursor_deleted(name, deletion.incarnation);
            if ends_cursor {
                self.remove_cursor(name, Some(deletion.deleted_at_ms));
                // An incomplete listing may lack the next database of the name.
                if catalog_time_ms.is_none() && !self.is_sole() {
                    self.restore_listed_cursor(name, Some(deletion.incarnation));
                }
            } else if previous.is_some_and(|previous| !deletion.is_successor_of(previous)) {
                continue;
            }
            if ends_cursor || !self.is_sole() {
                self.queue.send_record(Record::Deletion(name.into(), deletion), None);
            }
            ensure!(!ends_cursor || !self.is_sole(), describe_deleted_source(name));
            self.deletions.insert(listed.name, deletion);
        }
        if !self.is_sole() && !std::mem::replace(&mut self.has_all_deletions, true) {
            self.queue.send_record(Record::DeletionsListed, None);
        }
        Ok(())
    }
}
