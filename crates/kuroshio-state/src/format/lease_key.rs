//! The keys of claimed entries: `["$claim", part count of the prefix, ...prefix, end of the lease, ...rest of the key]`.

use kuroshio_proto::{Key, KeyPart, KeyRange, key, split_encoded_parts};

pub const CLAIM_PART: &[u8] = b"\x02$claim\x00";

/// The keys of the claimed entries of one queue.
pub struct Leases(Key);

impl Leases {
    pub fn new(prefix: &Key) -> Self {
        let part_count = prefix.decode_parts().map_or(0, |parts| parts.len() as u32);
        Self(key!["$claim", part_count].append_bytes(prefix))
    }

    pub fn build_prefix(&self, deadline_ms: u64) -> Key {
        self.0.append_bytes(&key![deadline_ms as f64])
    }

    /// Returns the range of the leases that end in `start_ms..end_ms`.
    pub fn build_range(&self, start_ms: u64, end_ms: u64) -> KeyRange {
        KeyRange { start: self.build_prefix(start_ms), end: self.build_prefix(end_ms) }
    }
}

/// The encoded parts of a key that may be that of a claimed entry.
fn split_lease_key(key: &[u8]) -> Option<Vec<&[u8]>> {
    key.starts_with(CLAIM_PART).then(|| split_encoded_parts(key).ok())?
}

fn decode_number(part: &[u8]) -> Option<f64> {
    if let [KeyPart::Number(number)] = Key::copy_from_slice(part).decode_parts().ok()?[..] {
        Some(number)
    } else {
        None
    }
}

/// Returns the index and the value of the end of the lease, if `parts` are those of a claimed entry.
fn find_lease_end(parts: &[&[u8]]) -> Option<(usize, u64)> {
    let [CLAIM_PART, part_count, ..] = parts else { return None };
    let index = (decode_number(part_count)? as usize).saturating_add(2);
    Some((index, decode_number(parts.get(index)?)? as u64))
}

/// Returns the part count of the queue's prefix, if `key` begins like that of a claimed entry.
pub fn parse_lease_depth(key: &[u8]) -> Option<usize> {
    Some(decode_number(split_lease_key(key)?.get(1)?)? as usize)
}

/// Returns the end of the lease, if `key` is that of a claimed entry.
pub fn parse_lease_end_ms(key: &[u8]) -> Option<u64> {
    Some(find_lease_end(&split_lease_key(key)?)?.1)
}

/// Returns whether `key` is that of a claimed entry, and `predicate` holds for the key that the entry had in its queue. That
/// may be the key of a claimed entry too. It splits `key` only once.
pub fn matches_queue_key(key: &[u8], predicate: impl Fn(&[u8]) -> bool) -> bool {
    let Some(mut parts) = split_lease_key(key) else { return false };
    let mut key = key.to_vec();
    while let Some((index, _)) = find_lease_end(&parts) {
        let offset: usize = parts[..index].iter().map(|part| part.len()).sum();
        key.drain(offset..offset + parts.remove(index).len());
        key.drain(..parts.drain(..2).map(<[u8]>::len).sum::<usize>());
        if predicate(&key) {
            return true;
        }
    }
    false
}
