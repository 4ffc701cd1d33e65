//! Evaluates `Mutation::Claim`.
//!
//! A claimed entry moves to `["$claim", part count of the prefix, ...prefix, end of the lease, ...rest of its key]`. So no
//! pop of the queue meets it, and the ended leases of a queue are one range, in the order of their ends. Nothing runs when a
//! lease ends. Like a TTL, a lease starts at an upper bound of the time, and ends by a lower bound.
//!
//! A rejection changes nothing, so it would recur. A claim therefore passes an entry that it cannot lease, ends before one that
//! its result cannot hold, and extends a lease whose key is taken.

use foldhash::HashMap;
use kuroshio_proto::limits::{CLAIM_KEY_BYTES, MAX_KEY_BYTES, MAX_RESULT_BYTES};
use kuroshio_proto::{Entry, Key, KeyRange, RejectionReason};
use kuroshio_state::format::lease_key::Leases;
use kuroshio_state::format::row::Row;
use kuroshio_state::work::OPERATION_NS;

use super::{Abort, RowSource, Transaction, measure_popped_row};

/// The entries that a claim has removed, and those that it has left.
#[derive(Default)]
struct Selection {
    rows: Vec<(Key, Row)>,
    /// The entries whose keys have no room for the parts of a lease.
    skipped_count: usize,
    /// Whether the next entry would exceed `MAX_RESULT_BYTES`.
    is_result_full: bool,
}

impl<S: RowSource> Transaction<'_, S> {
    /// Returns the entries under their new keys.
    pub(super) fn claim_entries(
        &mut self,
        prefix: &Key,
        count: usize,
        min_count: usize,
        deadline_ms: u64,
    ) -> Result<Vec<Entry>, Abort> {
        let (leases, mut selection) = (Leases::new(prefix), Selection::default());
        let ended_leases = leases.build_range(0, self.time.confirmed_ms + 1);
        self.select_rows(&ended_leases, count, MAX_KEY_BYTES, &mut selection)?;
        let ended_count = selection.rows.len();
        let queue = KeyRange::from_prefix(prefix);
        self.select_rows(&queue, count - ended_count, MAX_KEY_BYTES - CLAIM_KEY_BYTES, &mut selection)?;
        let Selection { mut rows, skipped_count, is_result_full } = selection;
        if self.missing.is_empty() {
            if !is_result_full && rows.len() + skipped_count < min_count {
                return Err(RejectionReason::TooFewEntries.into());
            }
            // An empty result would state that the queue is empty.
            if (is_result_full || skipped_count > 0) && rows.len() < min_count.max(1) {
                return Err(RejectionReason::ResultTooLarge.into());
            }
        }

        // Once this range is in memory, later claims need no fetch for their new keys.
        self.list_live_rows(&leases.build_range(deadline_ms, u64::MAX), 1, false)?;
        let lease_prefix_bytes = ended_leases.start.len();
        let mut next_deadlines_ms = HashMap::default();
        for (index, (key, row)) in rows.iter_mut().enumerate() {
            let name = key.0.slice(if index < ended_count { lease_prefix_bytes } else { prefix.len() }..);
            let next_deadline_ms = next_deadlines_ms.entry(name.clone()).or_insert(deadline_ms);
            (*key, row.versionstamp) =
                (self.find_free_key(&leases, &name, next_deadline_ms)?, self.versionstamp);
        }
        self.insert_moved_rows(&rows)?;
        Ok(rows.iter().filter_map(|(key, row)| row.to_entry(key)).collect())
    }

    /// Removes the first `count` entries of `range` whose keys have at most `max_key_bytes`, as far as the result has room.
    fn select_rows(
        &mut self,
        range: &KeyRange,
        count: usize,
        max_key_bytes: usize,
        selection: &mut Selection,
    ) -> Result<(), Abort> {
        let is_claimable = |(key, _): &(Key, Row)| key.len() <= max_key_bytes;
        let mut limit = count;
        let (listed_rows, listed_range) = loop {
            let (rows, listed_range) = self.list_live_rows(range, limit, true)?;
            if rows.len() < limit || rows.iter().filter(|row| is_claimable(row)).count() >= count {
                break (rows, listed_range);
            }
            limit *= 2;
        };
        let (listed_count, mut rows, mut result_bytes) = (listed_rows.len(), Vec::new(), self.popped_bytes);
        for row in listed_rows {
            if rows.len() == count || selection.is_result_full {
                break;
            }
            if !is_claimable(&row) {
                selection.skipped_count += 1;
                self.count_range_keys(1)?;
                continue;
            }
            result_bytes += measure_popped_row(&row);
            selection.is_result_full = result_bytes > MAX_RESULT_BYTES;
            rows.extend((!selection.is_result_full).then_some(row));
        }
        let cleared_range = (rows.len() == listed_count).then_some(listed_range);
        self.remove_popped_rows(&rows, cleared_range)?;
        selection.rows.extend(rows);
        Ok(())
    }

    /// Returns the key of the first lease of `name` that ends at `next_deadline_ms` or later and has no entry, and advances
    /// `next_deadline_ms` beyond it. A name can be in the queue and in several leases at once.
    fn find_free_key(
        &mut self,
        leases: &Leases,
        name: &[u8],
        next_deadline_ms: &mut u64,
    ) -> Result<Key, Abort> {
        loop {
            let key = leases.build_prefix(*next_deadline_ms).append_bytes(name);
            *next_deadline_ms += 1;
            // The insertion requests a key that is not in memory.
            if !matches!(self.get_live_row(&key), Ok(Some(_))) {
                return Ok(key);
            }
            self.scan_work.charge_work(OPERATION_NS + key.len() as u64)?;
        }
    }
}
