//! Hashes for tables of request ids, which keep the ids of one time bucket in one window of the table.
//!
//! The ids of a busy database fill megabytes, so with a uniform hash every access is a cache miss. Ids are tested,
//! added and removed in about the order of their time, however, and the few windows in use fit in the CPU cache.

/// The table buckets per millisecond: four times its ids at 500,000 bundles/s.
const BUCKET_COUNT_PER_MS: u64 = 1 << 11;
/// The bits from which `hashbrown` takes the tag that it compares before a key.
const TAG_MASK: u64 = !0 << 57;

/// Combines the number of an id's time bucket, which spans `bucket_ms`, with a uniform hash of the id.
#[inline]
pub(crate) fn localize_hash(bucket_number: u64, bucket_ms: u64, hash: u64) -> u64 {
    let window_length = bucket_ms * BUCKET_COUNT_PER_MS;
    let index = bucket_number.wrapping_mul(window_length) | (hash % window_length);
    (index & !TAG_MASK) | (hash & TAG_MASK)
}
