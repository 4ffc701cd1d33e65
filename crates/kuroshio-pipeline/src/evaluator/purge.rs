//! Evaluates `Mutation::PurgeRange` within its bundle. It removes no stored row: the purge begins once the bundle has committed.

use kuroshio_proto::KeyRange;
use kuroshio_state::format::row::Row;
use kuroshio_state::work::OPERATION_NS;

use super::{Abort, RowSource, Transaction};

impl<S: RowSource> Transaction<'_, S> {
    pub(super) fn purge_range(&mut self, range: &KeyRange) -> Result<(), Abort> {
        self.scan_work.charge_work(OPERATION_NS / 16 * self.writes.get_writes().len() as u64)?;
        self.record_range_removal(range)?;
        // A purge spares the rows of its own sequence number.
        let writes =
            self.writes.get_writes().iter().filter(|(key, row)| row.is_some() && range.contains_key(key));
        for key in Vec::from_iter(writes.map(|(key, _)| key.clone())) {
            self.write_row(&key, None)?;
        }
        self.cleared_ranges.add_range(range.clone());
        Ok(())
    }

    /// Returns whether the stored `row` of `key` has neither expired, nor been purged by this bundle or an earlier one.
    #[inline]
    pub(super) fn is_row_live(&self, key: &[u8], row: &Row) -> bool {
        row.is_live_at(self.time.commit_ms)
            && !self.purges.contains_row(key, row)
            && (self.cleared_ranges.get_range_count() == 0
                || row.versionstamp == self.versionstamp
                || self.cleared_ranges.find_range(key).is_none())
    }
}
