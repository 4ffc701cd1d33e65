//! A filter that proves most UUIDv7s new without a store read.
//!
//! The filter holds 32-bit fingerprints of the applied ids of one database, in slices of id time. Invariant:
//! an applied id has its fingerprint here if its time is at or after `tracked_from_ms`, or if its slice is
//! complete. Ids that are not applied yet are in the request table. Dropping a slice raises
//! `tracked_from_ms`, so memory is bounded and the filter has no false negatives.
//!
//! Most ids are newer than every applied id, and need no filter. A slice therefore only appends fingerprints
//! until its first test.
//!
//! After a failover, or after an id from a clock that runs ahead, current ids lie before `tracked_from_ms`.
//! A slice that misses repeatedly is then completed by one scan, so store reads follow time and not load.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::ControlFlow;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use kuroshio_proto::RequestId;
use kuroshio_state::format::layout::StoreView;
use kuroshio_state::format::request_record::{BUCKET_MS, scan_timed_records};
use kuroshio_storage::ReadError;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::id_hash::localize_hash;

/// A fingerprint holds the number of its time bucket within the slice above this many bits of a hash.
const HASH_BIT_COUNT: u32 = 27;
const SLICE_MS: u64 = BUCKET_MS << (u32::BITS - HASH_BIT_COUNT);
const MAX_SLICE_COUNT: usize = 64;
const MAX_SLICE_ID_COUNT: usize = 1 << 20;
/// The time after its last use at which a slice is dropped.
const SLICE_IDLE_US: u64 = 4_000_000;
/// The misses after which a slice is loaded.
const LOAD_MISS_COUNT: u64 = 4;
const SLICE_OVERHEAD_BYTES: usize = 160;
const FINGERPRINT_BYTES: usize = 8;

#[derive(Default)]
struct FingerprintSet {
    table: HashTable<u32>,
    hasher: RandomState,
}

fn hash_fingerprint(hasher: &RandomState, fingerprint: u32) -> u64 {
    localize_hash((fingerprint >> HASH_BIT_COUNT).into(), BUCKET_MS, hasher.hash_one(fingerprint))
}

impl FingerprintSet {
    fn contains_fingerprint(&self, fingerprint: u32) -> bool {
        self.table.find(hash_fingerprint(&self.hasher, fingerprint), |other| *other == fingerprint).is_some()
    }

    fn insert_fingerprints(&mut self, fingerprints: impl IntoIterator<Item = u32>) {
        let compute_hash = |fingerprint: &u32| hash_fingerprint(&self.hasher, *fingerprint);
        for fingerprint in fingerprints {
            let entry =
                self.table.entry(compute_hash(&fingerprint), |other| *other == fingerprint, compute_hash);
            entry.or_insert(fingerprint);
        }
    }
}

struct Slice {
    /// Distinguishes this slice from dropped ones with the same start.
    number: u64,
    fingerprints: FingerprintSet,
    /// The fingerprints that were added since the last test.
    appended: SmallVec<[u32; 4]>,
    is_complete: bool,
    miss_count: u64,
    last_use_us: u64,
}

impl Slice {
    fn count_fingerprints(&self) -> usize {
        self.fingerprints.table.len() + self.appended.len()
    }
}

/// A scan for the fingerprints of one slice. Its snapshot must be taken after the slice was created.
pub(crate) struct SliceLoad {
    start_ms: u64,
    number: u64,
    fingerprints: FingerprintSet,
}

impl SliceLoad {
    pub fn read_fingerprints(&mut self, view: StoreView<'_>) -> Result<(), ReadError> {
        scan_timed_records(view, self.start_ms..self.start_ms + SLICE_MS, |uuid, _, _| {
            self.fingerprints.insert_fingerprints([compute_fingerprint(uuid)]);
            let is_full = self.fingerprints.table.len() >= MAX_SLICE_ID_COUNT;
            if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })
    }
}

/// What the filter knows of an id.
pub(crate) enum IdStatus {
    /// The store has no record of the id.
    New,
    /// The store may have a record. The caller should also run the slice load, if there is one.
    Uncertain(Option<SliceLoad>),
}

/// The filter of one database.
#[derive(Default)]
pub(crate) struct RecentIds {
    slices: BTreeMap<u64, Slice>,
    tracked_from_ms: u64,
    /// No applied id carries this time or a later one.
    applied_limit_ms: u64,
    created_slice_count: u64,
    fingerprint_count: usize,
}

impl RecentIds {
    /// Starts on a store whose ids all carry a time before `id_time_limit_ms`.
    pub fn new(id_time_limit_ms: u64) -> Self {
        Self { tracked_from_ms: id_time_limit_ms, applied_limit_ms: id_time_limit_ms, ..Self::default() }
    }

    pub fn classify_id(&mut self, request_id: &RequestId, now_us: u64) -> IdStatus {
        let Some((time_ms, fingerprint)) = split_id(request_id) else { return IdStatus::Uncertain(None) };
        if time_ms >= self.applied_limit_ms {
            return IdStatus::New;
        }
        let slice = self.get_or_create_slice(time_ms, now_us);
        let previous_count = slice.count_fingerprints();
        slice.fingerprints.insert_fingerprints(std::mem::take(&mut slice.appended));
        let (is_contained, is_complete) =
            (slice.fingerprints.contains_fingerprint(fingerprint), slice.is_complete);
        self.fingerprint_count -= previous_count - slice.fingerprints.table.len();
        if is_contained {
            return IdStatus::Uncertain(None);
        }
        if is_complete || time_ms >= self.tracked_from_ms {
            return IdStatus::New;
        }
        let slice = self.get_or_create_slice(time_ms, now_us);
        slice.miss_count += 1;
        IdStatus::Uncertain((slice.miss_count == LOAD_MISS_COUNT).then(|| SliceLoad {
            start_ms: get_slice_start_ms(time_ms),
            number: slice.number,
            fingerprints: FingerprintSet::default(),
        }))
    }

    /// Adds an id whose record has just been applied.
    pub fn insert_id(&mut self, request_id: &RequestId, now_us: u64) {
        let Some((time_ms, fingerprint)) = split_id(request_id) else { return };
        self.applied_limit_ms = self.applied_limit_ms.max(time_ms + 1);
        let slice = self.get_or_create_slice(time_ms, now_us);
        slice.appended.push(fingerprint);
        let is_full = slice.count_fingerprints() >= MAX_SLICE_ID_COUNT;
        self.fingerprint_count += 1;
        if is_full {
            self.drop_slices(|start_ms, _| start_ms == get_slice_start_ms(time_ms));
        }
    }

    pub fn complete_slice(&mut self, load: SliceLoad) {
        if let Some(slice) = self.slices.get_mut(&load.start_ms)
            && slice.number == load.number
            && load.fingerprints.table.len() < MAX_SLICE_ID_COUNT
        {
            let applied_since = std::mem::replace(&mut slice.fingerprints, load.fingerprints);
            self.fingerprint_count -= applied_since.table.len();
            slice.fingerprints.insert_fingerprints(applied_since.table);
            self.fingerprint_count += slice.fingerprints.table.len();
            slice.is_complete = true;
        }
    }

    /// Drops the slices that were not used in the last `idle_us`.
    pub fn drop_idle_slices(&mut self, now_us: u64, idle_us: u64) {
        self.drop_slices(|_, slice| slice.last_use_us + idle_us <= now_us);
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.slices.len() * SLICE_OVERHEAD_BYTES + self.fingerprint_count * FINGERPRINT_BYTES
    }

    fn get_or_create_slice(&mut self, time_ms: u64, now_us: u64) -> &mut Slice {
        let start_ms = get_slice_start_ms(time_ms);
        if !self.slices.contains_key(&start_ms) {
            self.drop_idle_slices(now_us, SLICE_IDLE_US);
            if self.slices.len() >= MAX_SLICE_COUNT {
                let least_recent = self.slices.values().map(|slice| (slice.last_use_us, slice.number)).min();
                self.drop_slices(|_, slice| Some((slice.last_use_us, slice.number)) == least_recent);
            }
            self.created_slice_count += 1;
        }
        let slice = self.slices.entry(start_ms).or_insert_with(|| Slice {
            number: self.created_slice_count,
            fingerprints: FingerprintSet::default(),
            appended: SmallVec::new(),
            is_complete: start_ms >= self.tracked_from_ms,
            miss_count: 0,
            last_use_us: now_us,
        });
        slice.last_use_us = now_us;
        slice
    }

    fn drop_slices(&mut self, predicate: impl Fn(u64, &Slice) -> bool) {
        for (start_ms, slice) in self.slices.extract_if(.., |start_ms, slice| predicate(*start_ms, slice)) {
            self.fingerprint_count -= slice.count_fingerprints();
            if slice.count_fingerprints() > 0 {
                self.tracked_from_ms = self.tracked_from_ms.max(start_ms + SLICE_MS);
            }
        }
    }
}

fn get_slice_start_ms(time_ms: u64) -> u64 {
    time_ms - time_ms % SLICE_MS
}

fn compute_fingerprint(uuid: &[u8]) -> u32 {
    // The time is the first 6 bytes, so the sixth one holds its position within the slice.
    const { assert!(SLICE_MS == 256) };
    let bucket_number = uuid.get(5).map_or(0, |&byte| u32::from(byte) / BUCKET_MS as u32);
    bucket_number << HASH_BIT_COUNT | xxh3_64(uuid) as u32 >> (u32::BITS - HASH_BIT_COUNT)
}

/// Returns the time and the fingerprint of a UUIDv7.
fn split_id(request_id: &RequestId) -> Option<(u64, u32)> {
    let RequestId::Timed(uuid) = request_id else { return None };
    Some((request_id.get_time_ms()?, compute_fingerprint(uuid)))
}
