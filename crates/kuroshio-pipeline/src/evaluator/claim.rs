//! Evaluates `Mutation::Claim`.
//!
//! A claimed entry moves to `["$claim", part count of the prefix, ...prefix, end of the lease, ...rest of its key]`. So no
//! pop of the queue meets it, and the ended leases of a queue are one range, in the order of their ends. Nothing runs when a
//! lease ends. Like a TTL, a lease starts at an upper bound of the time, and ends by a lower bound.

use kuroshio_proto::{Entry, Key, KeyPart, KeyRange, key};

use super::{Abort, RowSource, Transaction};

/// The keys of the claimed entries of one queue.
pub(super) struct Leases(Key);

impl Leases {
    pub fn new(prefix: &Key) -> Self {
        let part_count = prefix.decode_parts().map_or(0, |parts| parts.len() as u32);
        Self(key!["$claim", part_count].append_bytes(prefix))
    }

    fn build_prefix(&self, deadline_ms: u64) -> Key {
        self.0.append_bytes(&key![deadline_ms as f64])
    }

    /// Returns the range of the leases that end in `start_ms..end_ms`.
    pub fn build_range(&self, start_ms: u64, end_ms: u64) -> KeyRange {
        KeyRange { start: self.build_prefix(start_ms), end: self.build_prefix(end_ms) }
    }
}

/// Returns the key that the entry had in its queue and the end of its lease, if `key` is that of a claimed entry.
pub(crate) fn parse_lease_key(key: &[u8]) -> Option<(Key, u64)> {
    let parts = Key::copy_from_slice(key.strip_prefix(b"\x02$claim\x00")?).decode_parts().ok()?;
    let (&KeyPart::Number(part_count), parts) = parts.split_first()? else { return None };
    let (prefix, [KeyPart::Number(deadline_ms), suffix @ ..]) =
        parts.split_at_checked(part_count as usize)?
    else {
        return None;
    };
    Some((Key::from_parts(&[prefix, suffix].concat()), *deadline_ms as u64))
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
        let leases = Leases::new(prefix);
        let mut rows = self.pop_rows(&leases.build_range(0, self.time.confirmed_ms + 1), count, 0)?;
        let ended_count = rows.len();
        let queue = KeyRange::from_prefix(prefix);
        rows.extend(self.pop_rows(&queue, count - ended_count, min_count.saturating_sub(ended_count))?);

        // Once this range is in memory, later claims need no fetch for their new keys.
        self.list_live_rows(&leases.build_range(deadline_ms, u64::MAX), 1, false)?;
        let lease_prefix = leases.build_prefix(deadline_ms);
        for (index, (key, row)) in rows.iter_mut().enumerate() {
            let prefix_bytes = if index < ended_count { lease_prefix.len() } else { prefix.len() };
            (*key, row.versionstamp) = (lease_prefix.append_bytes(&key[prefix_bytes..]), self.versionstamp);
        }
        self.insert_moved_rows(&rows)?;
        Ok(rows.iter().filter_map(|(key, row)| row.to_entry(key)).collect())
    }
}
