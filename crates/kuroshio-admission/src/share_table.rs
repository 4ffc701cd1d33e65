//! Exact counts of the bytes that each holder has of a shared limit.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use dashmap::DashMap;
use foldhash::fast::FixedState;
use kuroshio_proto::{Authentication, SecretId};

const LOCK_COUNT: usize = 16;
/// A second level of shares is not counted while at most 1/4 of its limit is in use.
const UNCOUNTED_DIVISOR: usize = 4;
/// The bytes of a token's other databases count with 1/4 of their size toward the share of each of its databases.
const OTHER_DATABASES_DIVISOR: usize = 4;

/// Returns whether `total_bytes` of `max_bytes` are enough to count a second level of shares.
pub(crate) fn is_contended(max_bytes: usize, total_bytes: usize) -> bool {
    total_bytes > max_bytes / UNCOUNTED_DIVISOR
}

/// Returns the `holder_bytes` of [`crate::compute_free_bytes`] for a request of a token to a database.
///
/// One database may hold twice the free memory, and all databases of a token eight times. The database with the most bytes
/// reaches its limit first, so the token's other databases are still admitted.
pub fn compute_holder_bytes(database_bytes: usize, token_bytes: usize) -> usize {
    database_bytes + token_bytes.saturating_sub(database_bytes) / OTHER_DATABASES_DIVISOR
}

/// The bytes of each holder with a key of type `K`. A holder without bytes has no entry. Clones share their entries.
#[derive(Debug, Clone)]
pub struct ShareTable<K: Eq + Hash>(Arc<DashMap<K, AtomicUsize, FixedState>>);

impl<K: Eq + Hash> Default for ShareTable<K> {
    fn default() -> Self {
        Self(Arc::new(DashMap::with_hasher_and_shard_amount(FixedState::default(), LOCK_COUNT)))
    }
}

impl<K: Copy + Eq + Hash> ShareTable<K> {
    /// Returns the bytes that `key` holds.
    pub fn get_bytes(&self, key: K) -> usize {
        self.0.get(&key).map_or(0, |counter| counter.load(SeqCst))
    }

    /// Adds `size_bytes` to `key`.
    pub fn add_bytes(&self, key: K, size_bytes: usize) {
        if size_bytes > 0 && self.0.get(&key).map(|counter| counter.fetch_add(size_bytes, SeqCst)).is_none() {
            self.0.entry(key).or_default().fetch_add(size_bytes, SeqCst);
        }
    }

    /// Subtracts `size_bytes`, which `key` must hold.
    pub fn release_bytes(&self, key: K, size_bytes: usize) {
        if size_bytes == 0 {
            return;
        }
        let held_bytes = self.0.get(&key).map_or(0, |counter| counter.fetch_sub(size_bytes, SeqCst));
        assert!(size_bytes <= held_bytes, "size_bytes {size_bytes} exceeds held_bytes {held_bytes}");
        if held_bytes == size_bytes {
            self.0.remove_if(&key, |_, counter| counter.load(SeqCst) == 0);
        }
    }

    /// Adds `size_bytes` to `key` until the result is dropped.
    pub(crate) fn charge_bytes(&self, key: K, size_bytes: usize) -> ShareCharge<K> {
        self.add_bytes(key, size_bytes);
        ShareCharge { table: self.clone(), key, size_bytes }
    }
}

/// Bytes that count toward a key of a [`ShareTable`] until this is dropped.
#[derive(Debug)]
pub struct ShareCharge<K: Copy + Eq + Hash> {
    table: ShareTable<K>,
    key: K,
    size_bytes: usize,
}

impl<K: Copy + Eq + Hash> Drop for ShareCharge<K> {
    fn drop(&mut self) {
        self.table.release_bytes(self.key, self.size_bytes);
    }
}

/// The bytes of each token in a queue behind the gateway. See [`compute_holder_bytes`].
pub type TokenShares = ShareTable<SecretId>;
/// One request's part of [`TokenShares`]. It is `None` if the request is not counted.
pub type TokenCharge = Option<ShareCharge<SecretId>>;

impl TokenShares {
    /// Returns the counted bytes of the token of `authentication`, in a queue that has `total_bytes` of `max_bytes`.
    pub fn get_token_bytes(
        &self,
        authentication: Option<Authentication>,
        max_bytes: usize,
        total_bytes: usize,
    ) -> usize {
        (authentication.filter(|_| is_contended(max_bytes, total_bytes)))
            .map_or(0, |authentication| self.get_bytes(authentication.secret))
    }

    /// Counts `size_bytes` toward the token of `authentication`, in a queue that has `total_bytes` of `max_bytes` without them.
    pub fn charge_token(
        &self,
        authentication: Option<Authentication>,
        max_bytes: usize,
        total_bytes: usize,
        size_bytes: usize,
    ) -> TokenCharge {
        (authentication.filter(|_| is_contended(max_bytes, total_bytes + size_bytes)))
            .map(|authentication| self.charge_bytes(authentication.secret, size_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_charges_leave_no_entry() {
        let table = ShareTable::default();
        let repeat_charges = || {
            for number in 0..20_000_u64 {
                let _charge = table.charge_bytes(number % 3, 10);
                assert!(table.get_bytes(number % 3) >= 10);
            }
        };
        std::thread::scope(|scope| drop([(); 4].map(|()| scope.spawn(repeat_charges))));
        assert!(table.0.is_empty());
    }
}
