//! The reserved keys through which backup, restore and import reach what applications do not see.
//!
//! **Loads.** While `DatabaseSettings::load_id` is set, a database serves only the bundles whose first check,
//! and the reads whose first key, is the load key of that id. A bundle with any other load key is never
//! executed, which fences an earlier load. A [`LoadEnd`] opens the database.
//!
//! **Request ids** are exported as pseudo entries if they are permanent, or lie [`HORIZON_MARGIN_MS`] or more ahead
//! of the commit time or of the clocks. While the commit time leads the clocks by more than that, the feed exports every
//! id. The key is the byte 0xFF, which begins no tuple, and then the id. The value is its [`ExportedOutcome`].
//!
//! **A purge** is exported as a pseudo change, before the other changes of its event. The key is the byte 0xFE, which begins
//! no tuple either, and then the start of the range. The value is its end.
//!
//! **An erasure** is exported as a pseudo change too. The key is the byte 0xFD, and the value is the encoded [`Erasure`].
//!
//! **A record upload** is a bundle of a load whose first mutation sets the load key. It writes no key, and makes an
//! [`ExportedOutcome`] the record of its request id. The encoding is cut into `bytes` values: first those of the keys in its
//! further checks, which earlier bundles have written if one bundle is too small, and then those of its mutations.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::{
    CLAIM_KEY_BYTES, MAX_BOUND_BYTES, MAX_CHECK_COUNT, MAX_KEY_BYTES, MAX_MUTATION_COUNT,
    MAX_NAMED_ROW_COUNT, MAX_RANGE_KEY_COUNT, MAX_RESULT_BYTES, MAX_RETURNED_BYTES, MAX_VALUE_BYTES,
};
use crate::{
    Bundle, BundleHash, Change, Check, Entry, Erasure, InvalidRequest, Key, KeyRange, MAX_ELEMENT_BYTES,
    Mutation, MutationResult, Outcome, ReadRequest, Value, codec,
};

/// The tuple part `"$load"`, and the tag of a string part.
const LOAD_KEY_PREFIX: &[u8] = b"\x02$load\x00\x02";
/// The tuple part `"$unknown"`. Releases up to `08ba9a9b` recorded [`ExportedOutcome::Unknown`] as a failed check of the
/// load key with this suffix.
const UNKNOWN_OUTCOME_KEY_SUFFIX: &[u8] = b"\x02$unknown\x00";
/// The tuple part `"$count"`.
const BUNDLE_COUNT_KEY_SUFFIX: &[u8] = b"\x02$count\x00";
const REQUEST_KEY_TAG: u8 = 0xff;
const PURGE_KEY_TAG: u8 = 0xfe;
/// The key of the pseudo change of every erasure.
pub const ERASURE_KEY: &[u8] = &[0xfd];
/// The high 16 bits of a load id that encodes a [`LoadEnd`].
const LOAD_END_TAG: u64 = 0xffff;
/// An upper bound of an encoded [`ExportedOutcome`] without its keys and values.
const MAX_OUTCOME_STRUCTURE_BYTES: usize =
    (MAX_RANGE_KEY_COUNT as usize + MAX_MUTATION_COUNT) * MAX_ELEMENT_BYTES;

/// The end of a load expires all earlier UUIDv7s. A restore ends at least this long after the restored point, which
/// covers the UUIDv7s that are not exported.
pub const HORIZON_MARGIN_MS: u64 = 2000;
/// As the `prefix` of a feed request, it selects all changes, the purges and the exported request ids.
pub const EXPORT_FEED_PREFIX: Key = Key(Bytes::from_static(b"\x02$export\x00"));
/// A read of only this range, or of its remainder, returns the pseudo entries of the exported request ids. Its
/// `sequence` is that of the applied state, which can trail the committed state. The digest of its token is the
/// page's horizon in ms, in big-endian order: the page omits only UUIDv7s with an earlier time.
pub const REQUEST_KEY_RANGE: KeyRange = KeyRange {
    start: Key(Bytes::from_static(&[REQUEST_KEY_TAG])),
    end: Key(Bytes::from_static(&[REQUEST_KEY_TAG, 0xff])),
};

/// The `initial_sequence` values of the databases that the first release may have restored. It started 2^40 above the backup,
/// and later releases start at the Unix time in microseconds.
pub const FIRST_RELEASE_RESTORE_SEQUENCES: RangeInclusive<u64> = 1 << 40..=1 << 50;

/// The tokens in one message of an export or an import.
pub const MAX_TOKEN_PAGE_LENGTH: usize = 100;

/// A set of deletions, as one checksum for each bucket of names. Adding a deletion again removes it.
pub struct DeletionChecksums(Vec<u64>);

impl DeletionChecksums {
    const DELETIONS_PER_BUCKET: usize = 16;
    const MAX_BUCKET_COUNT: usize = 4096;

    /// Returns the empty set, with buckets for about `deletion_count` deletions.
    pub fn with_capacity(deletion_count: usize) -> Self {
        Self(vec![0; (deletion_count / Self::DELETIONS_PER_BUCKET).clamp(1, Self::MAX_BUCKET_COUNT)])
    }

    /// Decodes the result of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, InvalidRequest> {
        match bytes.as_chunks() {
            (chunks, []) if (1..=Self::MAX_BUCKET_COUNT).contains(&chunks.len()) => {
                Ok(Self(chunks.iter().copied().map(u64::from_le_bytes).collect()))
            }
            _ => Err(InvalidRequest::new(format!(
                "deletion_checksums has {} bytes, expected 8 for each of 1..={} buckets",
                bytes.len(),
                Self::MAX_BUCKET_COUNT
            ))),
        }
    }

    /// Returns the encoding.
    pub fn to_bytes(&self) -> Bytes {
        self.0.iter().flat_map(|checksum| checksum.to_le_bytes()).collect()
    }

    fn find_bucket_index(&self, name: &str) -> usize {
        // The low bits select the partition.
        (hash_database_name(name) >> 32) as usize % self.0.len()
    }

    /// Adds or removes the deletion of `incarnation` of `name`.
    pub fn toggle_deletion(&mut self, name: &str, incarnation: u64) {
        let index = self.find_bucket_index(name);
        self.0[index] ^= xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), incarnation);
    }

    /// Returns false if the set has no deletion of `name`.
    pub fn may_contain_name(&self, name: &str) -> bool {
        self.0[self.find_bucket_index(name)] != 0
    }
}

/// One of several disjoint sets of database names, which together hold all. Its text is `NUMBER/COUNT`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// It is in `1..=count`.
    pub number: u32,
    /// The number of sets.
    pub count: u32,
}

/// Returns the hash that assigns `name` to a partition. Backups depend on it, so it must not change.
pub fn hash_database_name(name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}

impl Partition {
    /// Refuses a `number` outside `1..=count`.
    pub fn new(number: u32, count: u32) -> Result<Self, InvalidRequest> {
        match (1..=count).contains(&number) {
            true => Ok(Self { number, count }),
            false => {
                Err(InvalidRequest::new(format!("the partition's number is {number}, expected 1..={count}")))
            }
        }
    }

    /// Returns the one of `count` partitions that holds `name`.
    pub fn from_name(name: &str, count: u32) -> Self {
        Self { number: hash_database_name(name) as u32 % count + 1, count }
    }

    /// Returns whether the partition holds `name`.
    pub fn contains_name(self, name: &str) -> bool {
        self == Self::from_name(name, self.count)
    }
}

impl std::fmt::Display for Partition {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.number, self.count)
    }
}

impl std::str::FromStr for Partition {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let parts =
            text.split_once('/').and_then(|(number, count)| number.parse().ok().zip(count.parse().ok()));
        let (number, count) =
            parts.ok_or_else(|| InvalidRequest::new("expected NUMBER/COUNT, such as 1/8"))?;
        Self::new(number, count)
    }
}

/// Returns the tuple `["$load", ID]`, with `load_id` as a decimal string.
pub fn build_load_key(load_id: u64) -> Key {
    Key([LOAD_KEY_PREFIX, load_id.to_string().as_bytes(), &[0]].concat().into())
}

fn parse_load_key(key: &[u8]) -> Option<u64> {
    str::from_utf8(key.strip_prefix(LOAD_KEY_PREFIX)?.strip_suffix(&[0])?).ok()?.parse().ok()
}

/// A conditional end of a load. It travels as the load's next id, so that a pending catalog record holds it. The shard
/// opens the database if it is in `term`, and otherwise keeps it incomplete under that id.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LoadEnd {
    /// The term in which the load was verified. A shard that loses commits resumes in another.
    pub term: u16,
    /// The Unix time in seconds before which the data may include a UUIDv7 without its record.
    pub horizon_s: u32,
}

impl LoadEnd {
    /// Returns the load id that requests this end.
    pub fn encode_load_id(self) -> u64 {
        LOAD_END_TAG << 48 | u64::from(self.term) << 32 | u64::from(self.horizon_s)
    }

    /// Returns `None` for an ordinary load id.
    pub fn from_load_id(load_id: u64) -> Option<Self> {
        (load_id >> 48 == LOAD_END_TAG)
            .then_some(Self { term: (load_id >> 32) as u16, horizon_s: load_id as u32 })
    }
}

/// What a backup records about a request id that must not be executed again. Backups hold its encoding.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExportedOutcome {
    /// The original outcome is lost, as in a backup of format version 1 or 2.
    Status(RequestStatus),
    /// The whole record.
    Original {
        /// `None` for a cancellation.
        bundle_hash: Option<BundleHash>,
        /// The outcome in the database that executed the request.
        outcome: Outcome,
    },
    /// The whole record, if it has the keys of counters or scores.
    OriginalWithKeys {
        /// As in `Original`.
        bundle_hash: Option<BundleHash>,
        /// As in `Original`.
        outcome: Outcome,
        /// The key of each counter, score and return in `outcome`, by which an erasure finds them.
        result_keys: Vec<Key>,
    },
}

/// Whether the data of a backup includes a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestStatus {
    /// The request was rejected or cancelled.
    NotCommitted = 0,
    /// The data includes the request.
    Committed = 1,
    /// The data may include the request.
    Unknown = 2,
}

fn is_valid_value(value: &Value) -> bool {
    match value {
        _ if value.get_size_bytes() > MAX_VALUE_BYTES => false,
        Value::String(text) => str::from_utf8(text).is_ok(),
        Value::Json(text) => str::from_utf8(text).is_ok_and(|text| Value::from_json_text(text).is_ok()),
        Value::Int(_) | Value::Bytes(_) | Value::V8(_) => true,
    }
}

fn is_valid_key(key: &Key) -> bool {
    key.len() <= MAX_KEY_BYTES && key.validate_tuple().is_ok()
}

fn is_valid_entry(entry: &Entry) -> bool {
    is_valid_key(&entry.key) && is_valid_value(&entry.value)
}

/// Returns whether `results` are within the limits of one bundle.
fn are_results_limited(results: &[MutationResult]) -> bool {
    let (mut entry_count, mut size_bytes) = (0, 0);
    for result in results {
        match result {
            MutationResult::Value(Value::Int(_)) => {}
            MutationResult::Value(value) => size_bytes += value.get_size_bytes(),
            MutationResult::Entries(entries) | MutationResult::RemainingEntries(entries) => {
                entry_count += entries.len();
                size_bytes +=
                    entries.iter().map(|entry| entry.key.len() + entry.value.get_size_bytes()).sum::<usize>();
            }
            MutationResult::Empty
            | MutationResult::Key(_)
            | MutationResult::Score(_)
            | MutationResult::Erased
            | MutationResult::Skipped => {}
        }
    }
    results.len() <= MAX_MUTATION_COUNT
        && entry_count <= MAX_RANGE_KEY_COUNT as usize
        && size_bytes <= MAX_RESULT_BYTES + MAX_RETURNED_BYTES + entry_count * CLAIM_KEY_BYTES
}

/// Returns whether a bundle can have `outcome`, so that every API can show its keys and values.
fn is_valid_outcome(outcome: &Outcome) -> bool {
    let is_valid_result = |result: &MutationResult| match result {
        MutationResult::Empty
        | MutationResult::Score(_)
        | MutationResult::Erased
        | MutationResult::Skipped => true,
        MutationResult::Value(value) => is_valid_value(value),
        MutationResult::Key(key) => is_valid_key(key),
        MutationResult::Entries(entries) | MutationResult::RemainingEntries(entries) => {
            entries.iter().all(is_valid_entry)
        }
    };
    match outcome {
        Outcome::Committed(commit) => {
            are_results_limited(&commit.results) && commit.results.iter().all(is_valid_result)
        }
        Outcome::NotCommitted(rejection) => {
            rejection.failed_checks.len() <= MAX_CHECK_COUNT
                && rejection.failed_checks.iter().flat_map(|check| &check.entry).all(is_valid_entry)
        }
    }
}

impl ExportedOutcome {
    /// Converts the record of an executed request.
    pub fn from_record(bundle_hash: Option<BundleHash>, outcome: Outcome, result_keys: Vec<Key>) -> Self {
        if let Outcome::NotCommitted(rejection) = &outcome
            && rejection.failed_checks.iter().flat_map(|check| &check.entry).any(|entry| {
                entry.key.strip_suffix(UNKNOWN_OUTCOME_KEY_SUFFIX).and_then(parse_load_key).is_some()
            })
        {
            return Self::Status(RequestStatus::Unknown);
        }
        match result_keys.is_empty() {
            true => Self::Original { bundle_hash, outcome },
            false => Self::OriginalWithKeys { bundle_hash, outcome, result_keys },
        }
    }

    /// Decodes and validates a client's `bytes`.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        codec::decode_bounded(bytes, MAX_OUTCOME_STRUCTURE_BYTES).ok().filter(|exported| match exported {
            Self::Status(_) => true,
            Self::Original { outcome, .. } => is_valid_outcome(outcome),
            Self::OriginalWithKeys { outcome, result_keys, .. } => {
                // The destination of a pop ends with a length.
                let mut long_keys =
                    result_keys.iter().filter(|key| key.len() > MAX_KEY_BYTES + size_of::<u16>());
                result_keys.len() <= MAX_MUTATION_COUNT
                    && long_keys.next().is_none_or(|key| parse_return_key(key).is_some())
                    && long_keys.next().is_none()
                    && is_valid_outcome(outcome)
            }
        })
    }

    /// Returns an upper bound of the memory that [`Self::from_bytes`] takes for an input of `size_bytes`.
    pub fn compute_max_decoded_bytes(size_bytes: usize) -> usize {
        // An empty result has one byte, and a vector up to twice the capacity that it needs.
        size_bytes + 2 * size_of::<MutationResult>() * size_bytes.min(MAX_OUTCOME_STRUCTURE_BYTES)
    }

    /// Decodes the value of a pseudo entry. Format versions 1 and 2 have the number of a [`RequestStatus`].
    pub fn from_value(value: &Value) -> Option<Self> {
        if let Value::Bytes(bytes) = value {
            return Self::from_bytes(bytes);
        }
        let statuses = [RequestStatus::NotCommitted, RequestStatus::Committed, RequestStatus::Unknown];
        statuses.into_iter().find(|&status| *value == Value::Int(status as i64)).map(Self::Status)
    }
}

/// Begins the result key of a return. No stored key begins with it.
pub const RETURN_KEY_TAG: u8 = 0xff;

/// Returns the result key of the first return of a bundle, which lists the keys of the named rows. That of each later return is
/// [`RETURN_KEY_TAG`] alone.
pub fn build_return_key<'a>(row_keys: impl Iterator<Item = &'a Key>) -> Key {
    Key(codec::encode(&(RETURN_KEY_TAG, Vec::from_iter(row_keys))))
}

/// Returns the keys of the named rows, if `result_key` is that of a first return.
pub fn parse_return_key(result_key: &[u8]) -> Option<Vec<&[u8]>> {
    // Each key has a length of up to 2 bytes.
    let keys: Vec<&[u8]> =
        codec::decode_bounded(result_key.strip_prefix(&[RETURN_KEY_TAG])?, 1 + 2 * MAX_NAMED_ROW_COUNT)
            .ok()?;
    keys.iter().all(|key| key.len() <= MAX_BOUND_BYTES).then_some(keys)
}

/// Returns the tuple `["$load", INITIAL_SEQUENCE, "$count"]`, under which all runs of a load count their bundles.
pub fn build_bundle_count_key(initial_sequence: u64) -> Key {
    build_load_key(initial_sequence).append_bytes(BUNDLE_COUNT_KEY_SUFFIX)
}

/// Returns the key and the value of the pseudo entry of the request id `id_text`.
pub fn build_request_entry(id_text: &[u8], outcome: &ExportedOutcome) -> (Key, Value) {
    (REQUEST_KEY_RANGE.start.append_bytes(id_text), Value::Bytes(codec::encode(outcome)))
}

/// Returns the text of the request id if `key` is that of a pseudo entry.
pub fn parse_request_key(key: &[u8]) -> Option<&[u8]> {
    key.strip_prefix(&[REQUEST_KEY_TAG])
}

/// Returns the key of the pseudo change of a purge of `range`.
pub fn build_purge_key(range: &KeyRange) -> Key {
    Key([&[PURGE_KEY_TAG], &range.start[..]].concat().into())
}

/// Returns the start of the purged range if `key` is that of a pseudo change.
pub fn parse_purge_key(key: &[u8]) -> Option<&[u8]> {
    key.strip_prefix(&[PURGE_KEY_TAG])
}

/// Returns the purged range if `change` is a pseudo change.
pub fn parse_purge_change(change: &Change) -> Option<KeyRange> {
    let start = Key::copy_from_slice(parse_purge_key(&change.key)?);
    let Some(Value::Bytes(end)) = &change.value else { return None };
    Some(KeyRange { start, end: Key::copy_from_slice(end) })
}

/// Returns the erasure if `change` is its pseudo change.
pub fn parse_erasure_change(change: &Change) -> Option<Erasure> {
    match &change.value {
        Some(Value::Bytes(erasure)) if *change.key == *ERASURE_KEY => codec::decode(erasure).ok(),
        _ => None,
    }
}

impl Bundle {
    /// Returns the load to which the bundle belongs.
    pub fn get_load_id(&self) -> Option<u64> {
        match self.checks.first()? {
            Check::Versionstamp { key, .. } => parse_load_key(key),
            _ => None,
        }
    }

    /// Returns whether the bundle is a substitute: releases up to `08ba9a9b` restored a request id by committing a bundle
    /// without mutations under it, whose second check passed or failed like the original.
    pub fn is_substitute(&self) -> bool {
        self.mutations.is_empty() && self.checks.len() == 2 && self.get_load_id().is_some()
    }

    /// Returns whether the bundle is a [record upload](self).
    pub fn is_record_upload(&self) -> bool {
        self.get_load_id().is_some_and(|load_id| {
            matches!(self.mutations.first(), Some(Mutation::Set { key, .. }) if parse_load_key(key) == Some(load_id))
        })
    }
}

impl ReadRequest {
    /// Returns whether a database whose settings have `load_id` serves the read.
    pub fn is_permitted_during(&self, load_id: Option<u64>) -> bool {
        load_id.is_none() || self.keys.first().and_then(|key| parse_load_key(key)) == load_id
    }
}
