//! A filter that proves most UUIDv7s new without a store read.
//!
//! The filter holds 32-bit fingerprints of the applied ids of one database, in slices of id time. Invariant:
//! an applied id has its fingerprint here if its time is at or after `tracked_from_ms`, or if its slice is
//! complete. Ids that are not applied yet are in the request table. Dropping a slice raises
//! `tracked_from_ms`, so memory is bounded and the filter has no false negatives.
//!
//! After a failover, or after an id from a clock that runs ahead, current ids lie before `tracked_from_ms`.
//! A slice that misses repeatedly is then completed by one scan, so store reads follow time and not load.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use foldhash::HashSet;
use kuroshio_proto::RequestId;
use kuroshio_storage::ReadError;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::layout::StoreView;
use crate::format::request_record::{BUCKET_MS, scan_timed_records};

const SLICE_MS: u64 = 32 * BUCKET_MS;
const MAX_SLICE_COUNT: usize = 64;
const MAX_SLICE_ID_COUNT: usize = 1 << 20;
/// The time after its last use at which a slice is dropped.
const SLICE_IDLE_US: u64 = 4_000_000;
/// The misses after which a slice is loaded.
const LOAD_MISS_COUNT: u64 = 4;
const SLICE_OVERHEAD_BYTES: usize = 160;
const FINGERPRINT_BYTES: usize = 8;

struct Slice {
    /// Distinguishes this slice from dropped ones with the same start.
    number: u64,
    fingerprints: HashSet<u32>,
    is_complete: bool,
    miss_count: u64,
    last_use_us: u64,
}

/// A scan for the fingerprints of one slice. Its snapshot must be taken after the slice was created.
pub(crate) struct SliceLoad {
    start_ms: u64,
    number: u64,
    fingerprints: HashSet<u32>,
}

impl SliceLoad {
    pub fn read_fingerprints(&mut self, view: StoreView<'_>) -> Result<(), ReadError> {
        scan_timed_records(view, self.start_ms..self.start_ms + SLICE_MS, |uuid, _, _| {
            self.fingerprints.insert(compute_fingerprint(uuid));
            let is_full = self.fingerprints.len() >= MAX_SLICE_ID_COUNT;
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
    created_slice_count: u64,
    fingerprint_count: usize,
}

impl RecentIds {
    /// Starts on a store whose ids all carry a time before `id_time_limit_ms`.
    pub fn new(id_time_limit_ms: u64) -> Self {
        Self { tracked_from_ms: id_time_limit_ms, ..Self::default() }
    }

    pub fn classify_id(&mut self, request_id: &RequestId, now_us: u64) -> IdStatus {
        let Some((time_ms, fingerprint)) = split_id(request_id) else { return IdStatus::Uncertain(None) };
        let slice = self.get_or_create_slice(time_ms, now_us);
        if slice.fingerprints.contains(&fingerprint) {
            return IdStatus::Uncertain(None);
        }
        if slice.is_complete || time_ms >= self.tracked_from_ms {
            return IdStatus::New;
        }
        let slice = self.get_or_create_slice(time_ms, now_us);
        slice.miss_count += 1;
        IdStatus::Uncertain((slice.miss_count == LOAD_MISS_COUNT).then(|| SliceLoad {
            start_ms: get_slice_start_ms(time_ms),
            number: slice.number,
            fingerprints: HashSet::default(),
        }))
    }

    /// Adds an id whose record has just been applied.
    pub fn insert_id(&mut self, request_id: &RequestId, now_us: u64) {
        let Some((time_ms, fingerprint)) = split_id(request_id) else { return };
        let slice = self.get_or_create_slice(time_ms, now_us);
        let is_inserted = slice.fingerprints.insert(fingerprint);
        let is_full = slice.fingerprints.len() >= MAX_SLICE_ID_COUNT;
        self.fingerprint_count += usize::from(is_inserted);
        if is_full {
            self.drop_slices(|start_ms, _| start_ms == get_slice_start_ms(time_ms));
        }
    }

    pub fn complete_slice(&mut self, load: SliceLoad) {
        if let Some(slice) = self.slices.get_mut(&load.start_ms)
            && slice.number == load.number
            && load.fingerprints.len() < MAX_SLICE_ID_COUNT
        {
            let applied_since = std::mem::replace(&mut slice.fingerprints, load.fingerprints);
            self.fingerprint_count -= applied_since.len();
            slice.fingerprints.extend(applied_since);
            self.fingerprint_count += slice.fingerprints.len();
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
            fingerprints: HashSet::default(),
            is_complete: start_ms >= self.tracked_from_ms,
            miss_count: 0,
            last_use_us: now_us,
        });
        slice.last_use_us = now_us;
        slice
    }

    fn drop_slices(&mut self, predicate: impl Fn(u64, &Slice) -> bool) {
        for (start_ms, slice) in self.slices.extract_if(.., |start_ms, slice| predicate(*start_ms, slice)) {
            self.fingerprint_count -= slice.fingerprints.len();
            if !slice.fingerprints.is_empty() {
                self.tracked_from_ms = self.tracked_from_ms.max(start_ms + SLICE_MS);
            }
        }
    }
}

fn get_slice_start_ms(time_ms: u64) -> u64 {
    time_ms - time_ms % SLICE_MS
}

fn compute_fingerprint(uuid: &[u8]) -> u32 {
    xxh3_64(uuid) as u32
}

/// Returns the time and the fingerprint of a UUIDv7.
fn split_id(request_id: &RequestId) -> Option<(u64, u32)> {
    let RequestId::Timed(uuid) = request_id else { return None };
    Some((request_id.get_time_ms()?, compute_fingerprint(uuid)))
}
