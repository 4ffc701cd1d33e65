//! Keeps a node's copy of the catalog on disk. It follows the event log, so a slow or failed disk delays neither the
//! copy in memory nor the node's children.

use std::io;

use kuroshio_proto::{Key, ProtocolVersion, Route, ShardId, Value, codec};

use crate::cache::CatalogCache;
use crate::catalog_client::CATALOG_ROUTE;
use crate::confirmation::CopyPosition;
use crate::record::{CatalogUpdate, Record, RecordChange, build_shard_key};
use crate::{Catalog, ClusterSpec, ControlStorage, Topology};

/// The stored copy is rewritten once the appended frames exceed both this size and that of the snapshot.
const MIN_COMPACTION_BYTES: usize = 1 << 20;

/// Fills `cache` from the stored copy. A damaged copy is ignored, and the first snapshot replaces it.
pub(crate) fn load_stored_copy(storage: &dyn ControlStorage, cache: &CatalogCache) {
    let updates = storage.load_frames().and_then(|frames| {
        let updates = frames.iter().map(|frame| codec::decode(frame).map_err(io::Error::other));
        updates.collect::<io::Result<Vec<CatalogUpdate>>>()
    });
    match updates {
        Ok(updates) => updates.into_iter().for_each(|update| cache.apply_update(update)),
        Err(error) => tracing::warn!(%error, "discarding the stored copy of the catalog"),
    }
}

/// Returns whether `record` has the founders of `spec`, or `None` unless it describes the catalog's shard.
///
/// Those founders identify a cluster: they never change, and their disk ids are random.
fn compare_founders(record: &Record, spec: &ClusterSpec) -> Option<bool> {
    let Record::Shard(shard) = record else { return None };
    (shard.id == ShardId::CATALOG).then(|| shard.founders == Topology::from_spec(spec).get_founders(shard.id))
}

impl Catalog {
    /// Returns whether the copy in `storage` is from the cluster of `spec`, or `None` without an intact copy. It may block.
    pub fn is_own_copy(storage: &dyn ControlStorage, spec: &ClusterSpec) -> Option<bool> {
        let snapshot: CatalogUpdate = codec::decode(storage.load_frames().ok()?.first()?).ok()?;
        snapshot.changes.iter().find_map(|change| match change {
            RecordChange::Put(record) => compare_founders(record, spec),
            RecordChange::Remove(_) => None,
        })
    }

    /// Returns the cluster version of the copy in `storage`, or `None` without an intact copy. It may block.
    pub fn read_copy_version(storage: &dyn ControlStorage, spec: &ClusterSpec) -> Option<ProtocolVersion> {
        let cache = CatalogCache::new(Topology::from_spec(spec));
        load_stored_copy(storage, &cache);
        cache.get_sequence().map(|_| cache.get_topology().cluster_version.active)
    }

    /// Like [`Self::is_own_copy`], for the node's replica of the catalog, whose values `find_value` returns.
    pub fn is_own_replica(
        spec: &ClusterSpec,
        find_value: impl FnOnce(Route, &Key) -> Option<Value>,
    ) -> Option<bool> {
        let value = find_value(CATALOG_ROUTE, &build_shard_key(ShardId::CATALOG))?;
        compare_founders(&Record::decode_value(&value).ok()??, spec)
    }
}

pub(super) struct CopyWriter<'a> {
    catalog: &'a Catalog,
    /// The stored copy has all changes up to this number.
    stored_sequence: Option<u64>,
    /// The bytes that may be appended before a rewrite. It is 0 while the state of the file is unknown.
    append_budget_bytes: usize,
}

impl<'a> CopyWriter<'a> {
    /// Must be called before the copy in memory differs from the stored one.
    pub(super) fn new(catalog: &'a Catalog) -> Self {
        Self { catalog, stored_sequence: catalog.get_replicated_sequence(), append_budget_bytes: 0 }
    }

    pub(super) async fn run_forever(mut self) {
        loop {
            let progress = self.catalog.event_log.progress.subscribe_once();
            if let Err(error) = self.store_changes().await {
                tracing::warn!(%error, "cannot store the copy of the catalog");
            }
            progress.await;
        }
    }

    /// Returns the changes that the stored copy lacks, or `None` if the event log does not cover them.
    fn read_update(&self) -> Option<CatalogUpdate> {
        let after = self.stored_sequence?;
        CatalogUpdate::from_events(after, &self.catalog.event_log.read_events(after, usize::MAX).ok()?).ok()
    }

    async fn store_changes(&mut self) -> io::Result<()> {
        let Catalog { cache, storage, confirmations, .. } = self.catalog;
        let update = self.read_update();
        if let Some(update) = update.as_ref().filter(|update| update.changes.is_empty()) {
            // Events without records can be read again after a restart.
            self.stored_sequence = Some(update.sequence);
            return Ok(());
        }
        let budget_bytes = std::mem::take(&mut self.append_budget_bytes);
        let update = update.filter(|update| codec::measure_encoding(update) <= budget_bytes);
        let Some(update) = update.or_else(|| cache.export_snapshot()) else { return Ok(()) };
        let is_confirmation_due = update.changes.contains(&RecordChange::Put(Record::ConfirmationRequest));
        let time_ms = update.changes.iter().fold(0, |time_ms, change| match change {
            &RecordChange::Put(Record::MaxTime(later_ms)) => later_ms,
            _ => time_ms,
        });
        let (sequence, frame) = (update.sequence, codec::encode(&update));
        let (budget_bytes, write) = match update.is_snapshot {
            true => (frame.len().max(MIN_COMPACTION_BYTES), storage.replace_frames(frame)),
            false => (budget_bytes - frame.len(), storage.append_frame(frame)),
        };
        drop(update);
        write.await?;
        (self.stored_sequence, self.append_budget_bytes) = (Some(sequence), budget_bytes);
        if is_confirmation_due {
            confirmations
                .sender
                .unbounded_send(CopyPosition { sequence, time_ms })
                .expect("the catalog owns the receiver");
        }
        Ok(())
    }
}
