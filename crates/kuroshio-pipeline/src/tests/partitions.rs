//! A stand-in for the partitions and the driver of checkpoints, which advances by single steps.
//!
//! One ordered map holds the base of each database. The driver writes a frozen buffer to it in random parts, under a random
//! map with holes, and never waits for running reads. So fetches meet partly written and outdated states.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kuroshio_proto::*;
use kuroshio_state::format::descriptor::Descriptor;
use kuroshio_state::format::layout::{KeySpace, Section, StoreView};
use kuroshio_storage::{ReadMode, StateStore, Table};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::host::{Host, Record, SHARD};
use crate::{BufferConfig, PipelineConfig};

/// The sender of the driver's requests.
pub const DRIVER_NODE: NodeId = NodeId(999);
/// Above this number of records, pages and flushes have their full size, which keeps large tests fast.
const MAX_SMALL_RECORD_COUNT: usize = 1000;

/// Returns `config` with the limits under which every record reaches the partitions at once.
pub fn offload_config(config: PipelineConfig) -> PipelineConfig {
    let buffers = BufferConfig { max_local_database_bytes: 0, freeze_bytes: 0, ..BufferConfig::default() };
    PipelineConfig { cluster_version: ProtocolVersion::LATEST, buffers, ..config }
}

#[derive(Default)]
struct Base {
    checkpoint_id: CheckpointId,
    is_complete: bool,
    records: BTreeMap<Key, Bytes>,
}

/// The checkpoint of one frozen buffer.
struct Driver {
    frozen_id: CheckpointId,
    map_version: u64,
    /// The records that were read and are not written yet.
    records: Vec<(Key, Option<Bytes>)>,
    /// The next request. With `Drop`, the records are written first.
    step: CheckpointStep,
    is_waiting: bool,
}

pub struct Partitions {
    bases: BTreeMap<DatabaseId, Base>,
    drivers: BTreeMap<DatabaseId, Driver>,
    assignments: VecDeque<CheckpointAssignment>,
    pub fetches: Vec<BaseFetch>,
    /// The fetches of ranges that intersect this one fail.
    pub unavailable_range: Option<KeyRange>,
    pub failure_probability: f64,
    pub is_driver_stopped: bool,
    pub checkpoint_count: u64,
    /// The fetches that were answered from a partly written base, and those that were refused as outdated.
    pub partial_fetch_count: u64,
    pub mismatch_count: u64,
    /// The records that ranges have returned.
    pub scanned_record_count: usize,
    pub random: StdRng,
}

impl Default for Partitions {
    fn default() -> Self {
        Self {
            bases: BTreeMap::new(),
            drivers: BTreeMap::new(),
            assignments: VecDeque::new(),
            fetches: Vec::new(),
            unavailable_range: None,
            failure_probability: 0.0,
            is_driver_stopped: false,
            checkpoint_count: 0,
            partial_fetch_count: 0,
            mismatch_count: 0,
            scanned_record_count: 0,
            random: StdRng::seed_from_u64(0),
        }
    }
}

impl Partitions {
    pub fn is_idle(&self) -> bool {
        self.fetches.is_empty()
            && (self.is_driver_stopped || (self.drivers.is_empty() && self.assignments.is_empty()))
    }

    /// Takes over the partitions of a database that has moved from the host of `source`.
    pub fn adopt_bases(&mut self, source: Self) {
        self.bases = source.bases;
    }

    pub fn end_epoch(&mut self) {
        self.drivers.clear();
        self.assignments.clear();
        self.fetches.clear();
    }

    pub fn read_base(&mut self, fetch: &BaseFetch) -> BaseResult {
        let range = &fetch.partition.range;
        assert!(fetch.keys.iter().all(|key| range.contains_key(key)), "{fetch:?} has a foreign key");
        assert!(
            fetch.ranges.iter().all(|read| read.range.intersect_range(range).as_ref() == Some(&read.range))
        );
        let is_unavailable = self.unavailable_range.as_ref().is_some_and(|unavailable| {
            fetch.keys.iter().any(|key| unavailable.contains_key(key))
                || fetch.ranges.iter().any(|read| unavailable.intersect_range(&read.range).is_some())
        });
        if is_unavailable || self.random.random_bool(self.failure_probability) {
            return Err(BaseError::Unavailable("no replica answers".to_owned()));
        }
        let base = &self.bases[&fetch.partition.route.database];
        if !((base.checkpoint_id == fetch.base_id && base.is_complete)
            || Some(base.checkpoint_id) == fetch.frozen_id)
        {
            self.mismatch_count += 1;
            return Err(BaseError::Mismatch);
        }
        self.partial_fetch_count += u64::from(!base.is_complete);
        let mut page = BasePage {
            values: fetch.keys.iter().map(|key| base.records.get(key).cloned()).collect(),
            ranges: Vec::new(),
        };
        for RangeRead { range: KeyRange { start, end }, limit, reverse, .. } in fetch.ranges.iter().cloned() {
            // Only the first range is sure to get a record.
            let limits = [usize::from(page.ranges.is_empty()), 3, usize::MAX, usize::MAX];
            let max_count = if base.records.len() > MAX_SMALL_RECORD_COUNT {
                usize::MAX
            } else {
                limits[self.random.random_range(0..4)]
            };
            let mut stored = base
                .records
                .range(start.clone()..end.clone())
                .map(|(key, value)| (key.clone(), value.clone()));
            let mut records = std::iter::from_fn(|| if reverse { stored.next_back() } else { stored.next() });
            let page_records: Vec<_> = records.by_ref().take(max_count.min(limit as usize)).collect();
            let remainder = records.next().map(|_| match page_records.last() {
                Some((key, _)) if reverse => KeyRange { start, end: key.clone() },
                Some((key, _)) => KeyRange { start: key.get_successor(), end },
                None => KeyRange { start, end },
            });
            self.scanned_record_count += page_records.len();
            page.ranges.push(BaseRange { records: page_records, remainder });
        }
        Ok(page)
    }

    /// Returns a map that covers the keys of the base and of `records`, and little else.
    fn generate_map(&mut self, database: DatabaseId, records: &[(Key, Option<Bytes>)]) -> PartitionMap {
        let written_keys = records.iter().filter(|(_, value)| value.is_some()).map(|(key, _)| key);
        let mut keys: Vec<_> = self.bases[&database].records.keys().chain(written_keys).collect();
        keys.sort_unstable();
        keys.dedup();
        let cut_probability = (4.0 / keys.len().max(1) as f64).min(0.5);
        let mut ranges: Vec<KeyRange> = Vec::new();
        for key in keys {
            match ranges.last_mut() {
                Some(range) if !self.random.random_bool(cut_probability) => range.end = key.get_successor(),
                previous => {
                    let start = previous
                        .filter(|_| self.random.random_bool(0.5))
                        .map_or(key, |range| &range.end)
                        .clone();
                    ranges.push(KeyRange { start, end: key.get_successor() });
                }
            }
        }
        if let Some(range) = ranges.last_mut().filter(|_| self.random.random_bool(0.5)) {
            range.end = BASE_KEY_RANGE.end;
        }
        let build_entry = |(index, range): (usize, _)| PartitionEntry {
            range,
            name: format!("p{index}").into(),
            route: Route { shard: SHARD, database },
        };
        PartitionMap {
            version: self.random.random_range(1..u64::MAX),
            partitions: ranges.into_iter().enumerate().map(build_entry).collect(),
        }
    }

    fn build_read(&mut self, frozen_id: CheckpointId, records: &[(Key, Option<Bytes>)]) -> CheckpointStep {
        let start = records.last().map_or(BASE_KEY_RANGE.start, |(key, _)| key.get_successor());
        let max_count = if records.is_empty() { self.random.random_range(0..20) } else { u32::MAX };
        CheckpointStep::ReadBuffer {
            frozen_id,
            range: KeyRange { start, end: BASE_KEY_RANGE.end },
            max_bytes: u32::MAX,
            max_count,
        }
    }

    /// Accepts the reply to the request of the driver of `database`.
    pub fn handle_reply(&mut self, database: DatabaseId, result: OperationResult) {
        let mut driver = self.drivers.remove(&database).expect("only a driver sends requests");
        let frozen_id = driver.frozen_id;
        driver.step = match (driver.step, result) {
            (CheckpointStep::Drop { .. }, Ok(Response::Checkpoint(status)))
                if status.frozen_id != Some(frozen_id) =>
            {
                return self.checkpoint_count += 1;
            }
            (_, Ok(Response::Checkpoint(status))) if status.frozen_id != Some(frozen_id) => return,
            (CheckpointStep::Describe, Ok(Response::Checkpoint(status))) => {
                let base = self.bases.entry(database).or_default();
                if base.checkpoint_id != frozen_id && status.base_id == CheckpointId::EMPTY {
                    *base = Base { checkpoint_id: frozen_id, ..Base::default() };
                }
                let is_expected = base.checkpoint_id == frozen_id
                    || (base.checkpoint_id == status.base_id && base.is_complete);
                assert!(is_expected, "the base has {:?}, but the status is {status:?}", base.checkpoint_id);
                driver.map_version = status.map.version;
                self.build_read(frozen_id, &[])
            }
            (CheckpointStep::ReadBuffer { .. }, Ok(Response::Buffer(page))) => {
                driver.records.extend(page.records);
                assert!(driver.records.is_sorted_by(|first, second| first.0 < second.0));
                if page.is_complete {
                    let map = self.generate_map(database, &driver.records);
                    driver.records.shuffle(&mut self.random);
                    CheckpointStep::InstallMap { frozen_id, map_version: driver.map_version, map }
                } else {
                    self.build_read(frozen_id, &driver.records)
                }
            }
            (CheckpointStep::InstallMap { map, .. }, Ok(Response::Checkpoint(status))) => {
                assert_eq!(status.map, map);
                CheckpointStep::Drop { frozen_id, map_version: map.version }
            }
            // The database was deleted.
            (
                _,
                Err(RequestError::Unknown(Unknown {
                    reason: UnknownReason::Conflict | UnknownReason::DatabaseNotFound,
                    ..
                })),
            ) => return,
            (step, result) => panic!("unexpected reply {result:?} to {step:?}"),
        };
        self.drivers.insert(database, Driver { is_waiting: false, ..driver });
    }
}

impl Host {
    pub fn collect_partition_outputs(&mut self) {
        self.partitions.fetches.extend(self.pipeline.take_base_fetches());
        self.partitions.assignments.extend(self.pipeline.take_checkpoint_assignments());
    }

    /// Answers a random one of the fetches, and returns whether there was one.
    pub fn answer_fetch(&mut self) -> bool {
        let Partitions { fetches, random, .. } = &mut self.partitions;
        if fetches.is_empty() {
            return false;
        }
        let fetch = fetches.swap_remove(random.random_range(0..fetches.len()));
        let result = self.partitions.read_base(&fetch);
        self.pipeline.handle_base_result(self.now, fetch.id, result);
        true
    }

    /// Lets each driver send its next request, or write a part of its buffer.
    pub fn advance_checkpoints(&mut self) {
        let Partitions { bases, drivers, assignments, random, is_driver_stopped: false, .. } =
            &mut self.partitions
        else {
            return;
        };
        while let Some(CheckpointAssignment { route, frozen_id, .. }) =
            assignments.pop_front_if(|next| !drivers.contains_key(&next.route.database))
        {
            let driver = Driver {
                frozen_id,
                map_version: 0,
                records: Vec::new(),
                step: CheckpointStep::Describe,
                is_waiting: false,
            };
            drivers.insert(route.database, driver);
        }
        for (&database, driver) in drivers.iter_mut().filter(|(_, driver)| !driver.is_waiting) {
            if let CheckpointStep::Drop { .. } = driver.step {
                let (base, record_count) = (bases.get_mut(&database).unwrap(), driver.records.len());
                let kept_count = if record_count > MAX_SMALL_RECORD_COUNT {
                    0
                } else {
                    random.random_range(0..=record_count / 2)
                };
                for (key, value) in driver.records.drain(kept_count..) {
                    match value {
                        Some(value) => base.records.insert(key, value),
                        None => base.records.remove(&key),
                    };
                }
                (base.checkpoint_id, base.is_complete) = (driver.frozen_id, kept_count == 0);
                if kept_count > 0 {
                    continue;
                }
            }
            driver.is_waiting = true;
            let (address, step) =
                (ReplyAddress { node: DRIVER_NODE, token: database.0 }, Box::new(driver.step.clone()));
            self.pipeline.handle_request(self.now, address, database, Operation::Checkpoint(step));
        }
    }

    /// Returns the records of `table` in the store and in the current partitions, by their keys in an ordinary database. It
    /// omits the maps. The buffers must be empty.
    pub fn list_all_records(&self, table: Table) -> Vec<Record> {
        let (snapshot, mut records) = (self.replica.store.take_snapshot(), self.replica.list_records(table));
        records.retain(|(key, _)| key[12] != Section::PartitionMap as u8);
        for (&database, base) in &self.partitions.bases {
            let key_space = KeySpace { shard: SHARD, database };
            let descriptor = Descriptor::load_record(StoreView {
                snapshot: &*snapshot,
                key_space,
                mode: ReadMode::Blocking,
            });
            if descriptor
                .unwrap()
                .get_buffer_layout()
                .is_some_and(|layout| layout.base_id == base.checkpoint_id)
            {
                records.extend(base.records.iter().filter_map(|(key, value)| {
                    let section =
                        Section::PARTITIONED.into_iter().find(|&section| section as u8 == key[0]).unwrap();
                    (section.get_table() == table)
                        .then(|| (key_space.build_key(section, &key[1..]).to_vec(), value.to_vec()))
                }));
            }
        }
        records.sort_unstable();
        records
    }
}
