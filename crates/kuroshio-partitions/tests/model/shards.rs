//! An owner, its partitions and the catalog, as histories of states in memory.

use std::collections::BTreeMap;

use bytes::Bytes;
use kuroshio_catalog::PartitionName;
use kuroshio_proto::{
    BufferPage, Bundle, Check, CheckpointStatus, CheckpointStep, Commit, DatabaseId, DatabaseStatus, Entry,
    FeedPosition, Key, Mutation, OperationResult, Outcome, RangeResult, RangeToken, ReadRequest,
    ReadResponse, Rejection, RejectionReason, Response, Route, ShardId, Unknown, UnknownReason, Value,
    Versionstamp,
};

pub const OWNER: Route = Route { shard: ShardId(1), database: DatabaseId(1 << 20) };
const VERSIONSTAMP: Versionstamp = Versionstamp { sequence: 1, term: 1 };

pub type Buffer = BTreeMap<Key, Option<Bytes>>;

#[derive(Clone, Default)]
pub struct OwnerState {
    /// The records of an unpartitioned database after the same writes.
    pub expected: BTreeMap<Key, Bytes>,
    pub active: Buffer,
    pub frozen: Buffer,
    pub status: CheckpointStatus,
}

impl OwnerState {
    pub fn perform_step(&mut self, step: CheckpointStep) -> OperationResult {
        let current = (self.status.frozen_id, self.status.map.version);
        match step {
            CheckpointStep::ReadBuffer { frozen_id, .. } if Some(frozen_id) != current.0 => {
                return Err(Unknown::new(UnknownReason::Conflict, "the buffer is dropped").into());
            }
            CheckpointStep::ReadBuffer { range, max_bytes, .. } => {
                let mut records = self.frozen.range(range.start..range.end);
                let (mut page, mut size_bytes) = (BufferPage::default(), 0);
                while size_bytes < max_bytes as usize
                    && let Some((key, value)) = records.next()
                {
                    size_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
                    page.records.push((key.clone(), value.clone()));
                }
                page.is_complete = records.next().is_none();
                return Ok(Response::Buffer(page));
            }
            CheckpointStep::InstallMap { frozen_id, map_version, map }
                if (Some(frozen_id), map_version) == current =>
            {
                map.validate_map().unwrap();
                self.status.map = map;
            }
            CheckpointStep::Drop { frozen_id, map_version } if (Some(frozen_id), map_version) == current => {
                (self.status.base_id, self.status.frozen_id, self.frozen) = (frozen_id, None, Buffer::new());
            }
            _ => {}
        }
        Ok(Response::Checkpoint(Box::new(self.status.clone())))
    }
}

#[derive(Clone, Default)]
pub struct PartitionState(pub BTreeMap<Key, Value>);

impl PartitionState {
    pub fn measure_rows(&self) -> u64 {
        self.0.iter().map(|(key, value)| (key.len() + value.get_size_bytes()) as u64).sum()
    }

    pub fn read_rows(&self, request: ReadRequest) -> Response {
        let build_entry = |(key, value): (&Key, &Value)| Entry {
            key: key.clone(),
            value: value.clone(),
            versionstamp: VERSIONSTAMP,
            expires_at_ms: None,
        };
        let ranges = request.ranges.into_iter().map(|read| {
            let mut entries = Vec::from_iter(
                self.0.range(read.range.start.clone()..read.range.end.clone()).map(build_entry),
            );
            if read.reverse {
                entries.reverse();
            }
            // Short pages make a copy take several bundles.
            let limit = (read.limit as usize).min(3);
            let remainder = entries.get(limit).map(|next| {
                let mut range = read.range.clone();
                match read.reverse {
                    true => range.end = next.key.get_successor(),
                    false => range.start = next.key.clone(),
                }
                range
            });
            entries.truncate(limit);
            let token = RangeToken { range: read.range, digest: [0; 16] };
            RangeResult { count: entries.len() as u32, entries, remainder, token }
        });
        Response::Read(ReadResponse {
            sequence: 1,
            time_ms: 1,
            position: FeedPosition::default(),
            ranks: Vec::new(),
            entries: request.keys.iter().map(|key| self.0.get_key_value(key).map(build_entry)).collect(),
            ranges: ranges.collect(),
        })
    }

    /// Ignores the request id, so that only the checks stop a duplicate.
    pub fn apply_bundle(&mut self, bundle: Bundle) -> Response {
        let is_accepted = bundle.checks.iter().all(|check| match check {
            Check::Versionstamp { key, expected: None } => !self.0.contains_key(key),
            Check::Equals { key, expected } => self.0.get(key) == Some(expected),
            _ => panic!("{check:?} is not modelled"),
        });
        if !is_accepted {
            let reason = RejectionReason::CheckFailed;
            let rejection = Rejection {
                sequence: 1,
                time_ms: 1,
                reason,
                mutation_index: None,
                patch_failure: None,
                failed_checks: Vec::new(),
            };
            return Response::Outcome(Outcome::NotCommitted(rejection));
        }
        for mutation in bundle.mutations {
            match mutation {
                Mutation::Set { key, value, .. } => drop(self.0.insert(key, value)),
                Mutation::Delete { key } => drop(self.0.remove(&key)),
                Mutation::PurgeRange { range } => self.0.retain(|key, _| !range.contains_key(key)),
                _ => panic!("{mutation:?} is not modelled"),
            }
        }
        Response::Outcome(Outcome::Committed(Commit {
            versionstamp: VERSIONSTAMP,
            time_ms: 1,
            results: Vec::new(),
        }))
    }

    pub fn describe_partition(&self) -> Response {
        Response::Database(DatabaseStatus {
            sequence: 1,
            size_bytes: self.measure_rows(),
            request_bytes: 0,
            feed_bytes: 0,
            effective_feed_retention_ms: 0,
            purge_count: 0,
            erasure_count: 0,
            revision: 1,
            move_count: 0,
            creation_time_ms: 0,
            min_next_time_ms: 1,
            feed_trimmed_time_ms: None,
            is_deleted: false,
            settings: Box::default(),
        })
    }
}

/// A partition on a shard of its own.
pub struct Partition {
    pub name: PartitionName,
    /// Ends with the current state.
    pub states: Vec<PartitionState>,
    pub is_deleted: bool,
}

pub fn get_partition_route(index: usize) -> Route {
    Route { shard: ShardId(2 + index as u32), database: DatabaseId(OWNER.database.0 + 1 + index as u64) }
}

pub fn get_partition_index(route: Route) -> usize {
    (route.database.0 - OWNER.database.0 - 1) as usize
}
