//! Checks partitions, and the fetches from them, against the records that an unpartitioned database would have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use kuroshio_catalog::PartitionName;
use kuroshio_partitions::{PartitionPage, build_partition_read};
use kuroshio_proto::{
    BASE_KEY_RANGE, BaseError, BaseFetch, BaseResult, CheckpointId, CheckpointStatus, CheckpointStep,
    Consistency, DatabaseId, Key, KeyRange, PartitionEntry, RangeRead, Residence, Response, Route, ShardId,
};
use kuroshio_state::buffer_export::answer_checkpoint_step;
use kuroshio_state::format::buffers::{BufferLayout, BufferState};
use kuroshio_state::format::descriptor::Descriptor;
use kuroshio_state::format::entry::decode_entry;
use kuroshio_state::format::layout::{KeySpace, StoreView};
use kuroshio_storage::{ReadMode, StoreSnapshot};

use super::ShardAudit;
use crate::RarePath;

type Records = BTreeMap<Key, Bytes>;

/// The buffers of a database after a committed entry.
pub(crate) struct BufferBatch {
    route: Route,
    /// It is `None` after a deletion.
    buffers: Option<BufferState>,
    state: Arc<dyn StoreSnapshot>,
}

impl BufferBatch {
    /// Returns one for each database that `entry` changes on its owner. `take_state` returns the state after `entry`.
    pub(super) fn list_batches(
        shard: ShardId,
        entry: &[u8],
        take_state: impl Fn() -> Arc<dyn StoreSnapshot>,
    ) -> Vec<Self> {
        let mut databases = BTreeMap::new();
        for batch in decode_entry(entry).expect("the entry applies").1 {
            let batch = batch.expect("the entry applies");
            databases.insert(
                batch.database,
                Descriptor::decode_record(batch.descriptor).expect("the entry applies"),
            );
        }
        databases.retain(|_, Descriptor { header, contents, .. }| {
            matches!(header.residence, Residence::Resident | Residence::Exporting { .. })
                && (contents.buffers.is_some() || !header.is_active())
        });
        let build_batch = |(database, descriptor): (_, Descriptor)| Self {
            route: Route { shard, database },
            buffers: descriptor.contents.buffers.map(|buffers| BufferState::clone(&buffers)),
            state: take_state(),
        };
        databases.into_iter().map(build_batch).collect()
    }

    fn perform_step(&self, step: CheckpointStep) -> Response {
        let key_space = KeySpace { shard: self.route.shard, database: self.route.database };
        let view = StoreView { snapshot: &*self.state, key_space, mode: ReadMode::Blocking };
        answer_checkpoint_step(view, &step, 0, 0)
            .expect("the reference store has no fault")
            .expect("the step is valid")
    }

    fn list_frozen_records(&self, frozen_id: CheckpointId) -> Vec<(Key, Option<Bytes>)> {
        let (mut records, mut range) = (Vec::new(), BASE_KEY_RANGE);
        loop {
            let (max_bytes, max_count) = (u32::MAX, u32::MAX);
            let step = CheckpointStep::ReadBuffer { frozen_id, range: range.clone(), max_bytes, max_count };
            let Response::Buffer(page) = self.perform_step(step) else { panic!("expected a page") };
            records.extend(page.records);
            match records.last() {
                Some((key, _)) if !page.is_complete => range.start = key.get_successor(),
                _ => return records,
            }
        }
    }
}

/// The state at one freeze.
#[derive(Default)]
struct FrozenState {
    records: Records,
    /// The keys of its buffer.
    written_keys: BTreeSet<Key>,
}

/// The latest committed state of a database with partitions.
pub(crate) struct Owner {
    pub route: Route,
    pub buffers: BufferState,
    pub partitions: Vec<PartitionEntry>,
}

pub(crate) struct PartitionAudit {
    frozen_states: HashMap<CheckpointId, FrozenState>,
    pub owners: BTreeMap<DatabaseId, Owner>,
    /// The databases of which a fetch has failed.
    pub failed_databases: BTreeSet<DatabaseId>,
    /// Whether the run has left the fault model.
    pub is_ended: bool,
}

impl Default for PartitionAudit {
    fn default() -> Self {
        let frozen_states = HashMap::from_iter([(CheckpointId::EMPTY, FrozenState::default())]);
        Self { frozen_states, owners: BTreeMap::new(), failed_databases: BTreeSet::new(), is_ended: false }
    }
}

fn select_range<'a>(records: &'a Records, range: &KeyRange) -> impl Iterator<Item = (&'a Key, &'a Bytes)> {
    records.range(range.start.clone()..range.end.clone().max(range.start.clone()))
}

/// Returns the committed content of the partition `database`, unless a move is handing it over.
fn read_partition(shards: &BTreeMap<ShardId, ShardAudit>, database: DatabaseId) -> Option<PartitionPage> {
    let read = RangeRead { range: BASE_KEY_RANGE, limit: u32::MAX, reverse: false, count_only: false };
    let mut request = build_partition_read(&[], &[read], Consistency::Eventual);
    request.paging = kuroshio_proto::Paging::Disabled;
    let response = shards.values().find_map(|audit| audit.read_committed_state(database, request.clone()))?;
    Some(PartitionPage::from_response(Response::Read(response)).expect("a partition has its own format"))
}

impl PartitionAudit {
    /// Checks `batch`, and returns the steps of checkpoints that it contains.
    pub(super) fn record_batch(
        &mut self,
        batch: BufferBatch,
        shards: &BTreeMap<ShardId, ShardAudit>,
    ) -> Vec<RarePath> {
        let previous = self.owners.remove(&batch.route.database);
        let Some(buffers) = batch.buffers.clone().filter(|_| !self.is_ended) else {
            return Vec::from_iter(previous.map(|_| RarePath::PartitionedDatabaseDeleted));
        };
        let Response::Checkpoint(status) = batch.perform_step(CheckpointStep::Describe) else {
            panic!("expected a status")
        };
        let CheckpointStatus { base_id, frozen_id, map, .. } = *status;
        let BufferLayout { base_id: previous_base_id, map_version: previous_version, .. } =
            previous.as_ref().map(|owner| owner.buffers.layout).unwrap_or_default();
        let mut steps = Vec::new();
        if base_id != previous_base_id {
            self.check_partitions(base_id, &map.partitions, shards);
            steps.push(RarePath::BufferDropped);
        }
        if let Some(previous) =
            previous.filter(|previous| previous.route != batch.route || map.version != previous_version)
        {
            let find_successor =
                |entry: &PartitionEntry| map.partitions.iter().find(|other| other.name == entry.name);
            steps.extend((previous.route != batch.route).then_some(RarePath::PartitionedDatabaseMoved));
            steps.extend(previous.partitions.iter().filter_map(|entry| match find_successor(entry) {
                Some(successor) => (successor != entry).then_some(RarePath::PartitionSplit),
                None => Some(RarePath::PartitionRemoved),
            }));
        }
        if let Some(frozen_id) = frozen_id.filter(|id| !self.frozen_states.contains_key(id)) {
            let mut state =
                FrozenState { records: self.frozen_states[&base_id].records.clone(), ..Default::default() };
            for (key, value) in batch.list_frozen_records(frozen_id) {
                state.written_keys.insert(key.clone());
                match value {
                    Some(value) => state.records.insert(key, value),
                    None => state.records.remove(&key),
                };
            }
            self.frozen_states.insert(frozen_id, state);
            steps.push(RarePath::BufferFrozen);
        }
        self.owners
            .insert(batch.route.database, Owner { route: batch.route, buffers, partitions: map.partitions });
        steps
    }

    /// Requires that `partitions` hold exactly the state at the freeze of `base_id`.
    fn check_partitions(
        &self,
        base_id: CheckpointId,
        partitions: &[PartitionEntry],
        shards: &BTreeMap<ShardId, ShardAudit>,
    ) {
        let expected = &self.frozen_states[&base_id].records;
        let unmapped_key =
            expected.keys().find(|key| !partitions.iter().any(|entry| entry.range.contains_key(key)));
        assert!(
            unmapped_key.is_none(),
            "exact base: {base_id:?} is dropped, and no partition has {unmapped_key:?}"
        );
        for entry in partitions {
            let Some(PartitionPage { control_row, records }) = read_partition(shards, entry.route.database)
            else {
                continue;
            };
            let row = control_row.filter(|row| row.is_complete_at(base_id) && row.covers_range(&entry.range));
            let row = row
                .unwrap_or_else(|| panic!("exact base: {base_id:?} is dropped, and {entry:?} is incomplete"));
            let actual = records.ranges[0].records.iter().map(|(key, value)| (key, value));
            assert!(
                actual.eq(select_range(expected, &row.range)),
                "exact base: {entry:?} differs from the state at the freeze of {base_id:?}"
            );
        }
    }

    /// Checks the `result` of `fetch` for the keys that the reader's frozen buffer does not hide.
    pub fn check_fetch(&mut self, fetch: &BaseFetch, result: &BaseResult) {
        let name = PartitionName::parse_name(&fetch.partition.name).expect("a partition has a parent");
        self.failed_databases.extend(result.is_err().then_some(name.parent));
        let page = match result {
            _ if self.is_ended => return,
            Ok(page) => page,
            Err(BaseError::Unavailable(_)) => return,
            Err(BaseError::Mismatch) => {
                let is_current =
                    self.owners.get(&name.parent).is_some_and(|Owner { buffers, partitions, .. }| {
                        (buffers.layout.base_id, buffers.layout.frozen_id) == (fetch.base_id, fetch.frozen_id)
                            && partitions.contains(&fetch.partition)
                    });
                return assert!(
                    !is_current,
                    "current read: {fetch:?} is refused, although its snapshot is the latest"
                );
            }
        };
        let expected = &self.frozen_states[&fetch.base_id].records;
        let is_visible =
            |key: &Key| fetch.frozen_id.is_none_or(|id| !self.frozen_states[&id].written_keys.contains(key));
        let has_expected_values = (fetch.keys.iter().zip(&page.values))
            .all(|(key, value)| !is_visible(key) || expected.get(key) == value.as_ref());
        let has_expected_ranges = fetch.ranges.iter().zip(&page.ranges).all(|(read, result)| {
            let is_read =
                |key: &Key| result.remainder.as_ref().is_none_or(|remainder| !remainder.contains_key(key));
            let actual = BTreeMap::from_iter(result.records.iter().map(|(key, value)| (key, value)));
            (actual.into_iter().filter(|(key, _)| is_visible(key)))
                .eq(select_range(expected, &read.range).filter(|(key, _)| is_visible(key) && is_read(key)))
        });
        assert!(has_expected_values && has_expected_ranges, "exact fetch: {fetch:?} returns {page:?}");
    }
}
