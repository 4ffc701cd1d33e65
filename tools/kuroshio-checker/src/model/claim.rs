//! The specified meaning of a claim, without the limits on the sizes of keys and results.

use kuroshio_proto::{Entry, Key, KeyPart, KeyRange, RejectionReason, key};

use super::Transaction;

/// Returns the end of the lease and the following parts, if `key` is that of a claimed entry.
pub(crate) fn parse_lease_key(key: &Key) -> Option<(u64, Key)> {
    let parts = Key::copy_from_slice(key.strip_prefix(b"\x02$claim\x00")?).decode_parts().ok()?;
    let (KeyPart::Number(part_count), parts) = parts.split_first()? else { return None };
    let (KeyPart::Number(deadline_ms), suffix) = parts.get(*part_count as usize..)?.split_first()? else {
        return None;
    };
    Some((*deadline_ms as u64, Key::from_parts(suffix)))
}

/// Returns the key that a claimed entry had in its queue.
pub(crate) fn find_queue_key(key: &Key) -> Option<Key> {
    let suffix = parse_lease_key(key)?.1;
    let parts = Key::copy_from_slice(&key[..key.len() - suffix.len()]).decode_parts().ok()?;
    Some(Key::from_parts(&parts[2..parts.len() - 1]).append_bytes(&suffix))
}

pub(super) fn build_lease_prefix(prefix: &Key) -> Key {
    key!["$claim", prefix.decode_parts().expect("the prefix is a tuple").len() as u32].append_bytes(prefix)
}

impl Transaction<'_> {
    pub(super) fn claim_entries(
        &mut self,
        prefix: &Key,
        count: u32,
        min_count: u32,
        lease_ms: u64,
    ) -> Result<Vec<Entry>, RejectionReason> {
        let leases = build_lease_prefix(prefix);
        let mut entries = self.list_entries(&KeyRange::from_prefix(&leases));
        entries.retain(|entry| {
            parse_lease_key(&entry.key).is_some_and(|(deadline_ms, _)| deadline_ms <= self.times.confirmed_ms)
        });
        entries.extend(self.list_entries(&KeyRange::from_prefix(prefix)));
        let mut entries = self.take_entries(entries, count, min_count)?;
        for entry in &mut entries {
            let suffix = parse_lease_key(&entry.key).map(|(_, suffix)| suffix);
            let suffix = suffix.as_deref().unwrap_or(&entry.key[prefix.len()..]);
            entry.key = (self.times.ttl_start_ms + lease_ms..)
                .map(|deadline_ms| leases.append_bytes(&key![deadline_ms as f64]).append_bytes(suffix))
                .find(|key| self.get_entry(key).is_none())
                .expect("the deadlines are unbounded");
            entry.versionstamp = self.versionstamp;
            self.insert_moved_entry(&entry.key, entry)?;
        }
        Ok(entries)
    }
}
