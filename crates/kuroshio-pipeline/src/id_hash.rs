//! Hashes for tables of request ids, which keep the ids of one time bucket in one window of the table.
//!
//! The ids of a busy database fill megabytes, so with a uniform hash every access is a cache miss. Ids are tested,
//! added and removed in about the order of their time, however, and the few windows in use fit in the CPU cache.

/// The table buckets of one time bucket: four times its ids at 500,000 bundles/s.
const WINDOW_BUCKET_COUNT: u64 = 1 << 14;
/// The bits from which `hashbrown` takes the tag that it compares before a key.
const TAG_MASK: u64 = !0 << 57;

/// Combines the number of an id's time bucket with a uniform hash of the id.
pub(crate) fn localize_hash(bucket_number: u64, hash: u64) -> u64 {
    let index = bucket_number.wrapping_mul(WINDOW_BUCKET_COUNT) | (hash % WINDOW_BUCKET_COUNT);
    (index & !TAG_MASK) | (hash & TAG_MASK)
}
