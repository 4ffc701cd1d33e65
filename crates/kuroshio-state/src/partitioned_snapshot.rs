//! The state of a database with partitions as an ordinary snapshot: the active buffer, over the frozen one, over the base.
//!
//! A read that needs the base fails with [`ReadError::NeedsBase`], and the snapshot remembers what it lacked. Its owner
//! performs the [`BaseFetch`]es, inserts their pages, and repeats the read on the same snapshot.
//!
//! The ids and the map of each fetch come from the descriptor in this snapshot. At `(base_id, complete)` a partition is the
//! state at that freeze. While it receives `frozen_id`, it differs only in keys that the frozen buffer hides here. So the
//! merge is exactly the state of the snapshot, and no reader registers anywhere.

mod caches;
mod fetched_base;
mod hidden_ranges;
mod merged_scan;

use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use kuroshio_proto::{BaseFetch, BasePage, CheckpointId, Key, KeyRange, PartitionMap};
use kuroshio_storage::{
    Direction, LiveScan, ReadError, ReadMode, ScanEnd, ScanVisitor, StoreSnapshot, SummaryVisitor, Table,
    TimeDecoder,
};
use parking_lot::Mutex;

pub use self::caches::{BaseCache, ShardBaseCache};
use self::fetched_base::FetchedBase;
use self::hidden_ranges::HiddenRanges;
use self::merged_scan::MergedScan;
use crate::format::buffers::{BufferLayout, MARKER, Slot};
use crate::format::descriptor::Descriptor;
use crate::format::layout::{
    KEY_PREFIX_BYTES, KeySpace, ScanAllowance, Section, StoreKey, StoreView, ignore_missing_base,
};
use crate::format::row_bounds::RowBounds;

/// The part of a store key that precedes its key of the base.
const DATABASE_PREFIX_BYTES: usize = KEY_PREFIX_BYTES - 1;

/// The memory of a waiting task with its snapshot and its fetches, without any record.
const TASK_OVERHEAD_BYTES: usize = 4096;

/// What a snapshot needs from its descriptor.
#[derive(Clone, Copy)]
struct Version {
    layout: BufferLayout,
    /// The generation and the loss count. While they are constant, each state follows from those with a lower `batch_count`.
    history: (u64, u64),
    batch_count: u64,
    row_bounds: RowBounds,
}

impl Version {
    fn from_descriptor(descriptor: &Descriptor) -> Option<Self> {
        let (batch_count, row_bounds) = (descriptor.batch_count, descriptor.contents.row_bounds);
        Some(Self {
            layout: descriptor.get_buffer_layout()?,
            history: (descriptor.header.generation, descriptor.header.loss_count),
            batch_count,
            row_bounds,
        })
    }
}

/// The records of one database, for one task at a time.
pub struct PartitionedSnapshot {
    local: Arc<dyn StoreSnapshot>,
    key_space: KeySpace,
    cache: Arc<BaseCache>,
    /// The first read loads it. With `None`, the database has no partitions in `local`.
    version: OnceLock<Option<Version>>,
    /// The first read of the base loads it.
    map: OnceLock<Arc<PartitionMap>>,
    base: Mutex<FetchedBase>,
    /// Those from before this snapshot, and those that it has found. Later snapshots raise the conditions of the shared ones.
    hidden_ranges: Mutex<HiddenRanges>,
    /// Those without any record. The store skips markers only in live scans, and each attempt of a task would pass them again.
    empty_ranges: Mutex<HiddenRanges>,
}

impl PartitionedSnapshot {
    /// Wraps the `local` records of the database at `key_space`.
    pub fn new(local: Arc<dyn StoreSnapshot>, key_space: KeySpace, cache: Arc<BaseCache>) -> Self {
        let (version, map) = (OnceLock::new(), OnceLock::new());
        let hidden_ranges = Mutex::new(cache.hidden_ranges.lock().clone());
        Self {
            local,
            key_space,
            cache,
            version,
            map,
            base: Mutex::default(),
            hidden_ranges,
            empty_ranges: Mutex::default(),
        }
    }

    /// States the descriptor of the local records, which need not include it.
    pub fn with_descriptor(self, descriptor: &Descriptor) -> Self {
        Self { version: Version::from_descriptor(descriptor).into(), ..self }
    }

    /// Returns the layout, once a read has needed it.
    pub fn get_layout(&self) -> Option<BufferLayout> {
        Some((*self.version.get()?)?.layout)
    }

    /// Requests `row_count` rows from the start of `range`, unless the first live one is known. `view` reads this snapshot.
    pub fn request_rows(
        &self,
        view: StoreView<'_>,
        range: &KeyRange,
        direction: Direction,
        allowance: &ScanAllowance<'_>,
        row_count: usize,
    ) -> Result<(), ReadError> {
        self.base.lock().expected_row_count = Some(row_count);
        let result = view.scan_live_rows(range, direction, allowance, |_, _| Ok(ControlFlow::Break(())));
        self.base.lock().expected_row_count = None;
        ignore_missing_base(result)
    }

    /// States that the keys of the next [`Self::plan_fetches`] have values of at most `max_value_bytes`, so that more fit in it.
    pub fn limit_requested_values(&self, max_value_bytes: usize) {
        self.base.lock().max_value_bytes = Some(max_value_bytes);
    }

    /// Returns the fetches of what the reads have lacked, with consecutive ids from `first_id`, and an estimate of the most
    /// memory that the task holds once they return. It must follow a [`ReadError::NeedsBase`].
    pub fn plan_fetches(&self, first_id: u64, timeout_ms: u32) -> (Vec<BaseFetch>, usize) {
        let (Some(Some(version)), Some(map)) = (self.version.get(), self.map.get()) else {
            panic!("no read of database {} has needed the base", self.key_space.database.0)
        };
        let mut base = self.base.lock();
        let (fetches, round_bytes) = base.plan_fetches(version, map, first_id, timeout_ms);
        (fetches, TASK_OVERHEAD_BYTES + base.get_size_bytes() + round_bytes)
    }

    /// Accepts the result of the fetch at `index` of the latest [`Self::plan_fetches`].
    pub fn insert_page(&self, index: usize, page: BasePage) {
        let mut base = self.base.lock();
        if let Some((records, layout)) = self.cache.records.as_ref().zip(self.get_layout()) {
            let mut records = records.lock();
            for (key, value) in base.get_requested_keys(index).iter().zip(&page.values) {
                records.insert_record(&layout, key, value.as_deref());
            }
        }
        base.insert_page(index, page);
    }

    /// Returns the memory of the fetched records.
    pub fn get_fetched_bytes(&self) -> usize {
        self.base.lock().get_size_bytes()
    }

    fn build_local_view(&self, mode: ReadMode) -> StoreView<'_> {
        StoreView { snapshot: &*self.local, key_space: self.key_space, mode }
    }

    /// Returns the section of `key` and the version, unless the local record is the whole truth.
    fn classify_key(
        &self,
        table: Table,
        key: &[u8],
        mode: ReadMode,
    ) -> Result<Option<(Section, Version)>, ReadError> {
        let is_match = |section: &Section| {
            key.get(DATABASE_PREFIX_BYTES) == Some(&(*section as u8)) && section.get_table() == table
        };
        let Some(section) = Section::PARTITIONED.into_iter().find(is_match) else { return Ok(None) };
        debug_assert!(
            key.starts_with(&self.key_space.build_key(section, &[])),
            "{key:?} belongs to another database"
        );
        if self.version.get().is_none() {
            let _ = self
                .version
                .set(Version::from_descriptor(&Descriptor::load_record(self.build_local_view(mode))?));
        }
        Ok(self.version.get().copied().flatten().map(|version| (section, version)))
    }

    /// Returns the partitions that hold the base. Those of the first checkpoint hold nothing that the frozen buffer lacks.
    fn load_map(&self, layout: &BufferLayout, mode: ReadMode) -> Result<&PartitionMap, ReadError> {
        if let Some(map) = self.map.get() {
            return Ok(map);
        }
        let mut map = self.cache.map.lock().clone();
        if layout.base_id == CheckpointId::EMPTY {
            map = Arc::default();
        } else if map.version != layout.map_version {
            map = Arc::new(layout.load_map(self.build_local_view(mode))?);
            *self.cache.map.lock() = map.clone();
        }
        Ok(self.map.get_or_init(|| map))
    }

    /// Returns the store key in `slot` of `base_key`, which lies in `section` or is its end.
    fn build_slot_key(&self, slot: Slot, section: Section, base_key: &[u8]) -> StoreKey {
        let stored_section = slot.map_section(section).expect("the section is partitioned");
        match base_key.strip_prefix(&[section as u8]) {
            Some(suffix) => self.key_space.build_key(stored_section, suffix),
            None => self.key_space.build_end_key(stored_section),
        }
    }
}

impl StoreSnapshot for PartitionedSnapshot {
    fn get_value(&self, table: Table, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        let Some((section, Version { layout, .. })) = self.classify_key(table, key, mode)? else {
            return self.local.get_value(table, key, mode);
        };
        let base_key = &key[DATABASE_PREFIX_BYTES..];
        // Only a key that both buffers lack is requested.
        if let Some(result) = self.base.lock().find_value(base_key) {
            return result;
        }
        for slot in [Some(layout.active_slot), layout.get_frozen_slot()].into_iter().flatten() {
            if let Some(value) =
                self.local.get_value(table, &self.build_slot_key(slot, section, base_key), mode)?
            {
                return Ok(Some(value).filter(|value| value != MARKER));
            }
        }
        let Some(partition_index) = self.load_map(&layout, mode)?.find_partition_index(base_key) else {
            return Ok(None);
        };
        if let Some(value) =
            self.cache.records.as_ref().and_then(|records| records.lock().find_record(&layout, base_key))
        {
            return Ok(value);
        }
        self.base.lock().request_key(Key::copy_from_slice(base_key), partition_index);
        Err(ReadError::NeedsBase)
    }

    fn scan_range(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        mode: ReadMode,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<(), ReadError> {
        match self.classify_key(table, start, mode)? {
            Some(class) => MergedScan::new(self, class, (start, end), direction, mode, visitor)
                .visit_records(None)
                .map(drop),
            None => self.local.scan_range(table, start, end, direction, mode, visitor),
        }
    }

    fn scan_summaries(
        &self,
        start: &[u8],
        end: &[u8],
        mode: ReadMode,
        decode_time_ms: TimeDecoder,
        visitor: &mut SummaryVisitor<'_>,
    ) -> Result<(), ReadError> {
        self.local.scan_summaries(start, end, mode, decode_time_ms, visitor)
    }

    fn scan_live_rows(
        &self,
        scan: LiveScan<'_>,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<ScanEnd, ReadError> {
        match self.classify_key(Table::Data, scan.start, scan.mode)? {
            Some(class) => {
                MergedScan::new(self, class, (scan.start, scan.end), scan.direction, scan.mode, visitor)
                    .visit_records(Some(scan))
            }
            None => self.local.scan_live_rows(scan, visitor),
        }
    }
}
