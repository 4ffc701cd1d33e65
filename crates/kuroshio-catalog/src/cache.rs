//! A node's copy of the catalog in memory.
//!
//! The change feed moves the copy from one exact state of the catalog to a later one. Strong reads and this
//! node's own writes can be ahead of the feed, and the feed must not undo them:
//! - A database record is never removed and carries an increasing version, so the higher version wins. But a snapshot
//!   replaces every record that is not known to be later, because the catalog may have lost it.
//! - A token with a later change is suspended until the feed reaches that change. So a token is never newer than the
//!   database records beside it, and cannot reach a database that was deleted before the token was issued.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use dashmap::DashMap;
use futures::FutureExt;
use futures::channel::{mpsc, oneshot};
use futures::future::Shared;
use kuroshio_proto::{DatabaseId, FenceSet, FenceSubject, Key, Route, SecretId, ShardId};
use parking_lot::{Mutex, RwLock};

use crate::lost_changes::LossProbe;
use crate::record::{CatalogUpdate, Record, RecordChange, Table};
use crate::succession::SuccessionLog;
use crate::{DatabaseRecord, Freshness, TokenHash, TokenRecord, Topology};

pub(crate) struct CatalogCache {
    /// Includes tombstones. Its iteration order is random, so every iteration sorts its result.
    databases: DashMap<Box<str>, CachedDatabase, foldhash::fast::RandomState>,
    state: RwLock<CacheState>,
    /// Spares an idle node the scan of `databases`. It is false during a scan, which holds `scan_lock`.
    may_have_undelivered_records: AtomicBool,
    scan_lock: Mutex<()>,
    token_revision: AtomicU64,
    topology_subscribers: Mutex<Vec<mpsc::Sender<()>>>,
    /// Has each deletion before the copy does.
    pub(crate) successions: SuccessionLog,
    /// The losses of commits that the catalog had at this node's latest creation of a database or token.
    pub(crate) loss_count: AtomicU64,
    pub(crate) loss_probe: LossProbe,
    /// The previous and the new shard of each name whose route has changed since they were last taken.
    route_changes: Mutex<BTreeMap<String, [ShardId; 2]>>,
}

struct CachedDatabase {
    record: Arc<DatabaseRecord>,
    /// The sequence number that wrote `record`, or 0 once the feed has delivered it.
    write_sequence: u64,
    /// Exists once a task has waited for the replacement of this entry, which drops the sender.
    replacement: OnceLock<Box<(oneshot::Sender<()>, Replacement)>>,
}

type Replacement = Shared<oneshot::Receiver<()>>;

impl CachedDatabase {
    fn new(record: &Arc<DatabaseRecord>, write_sequence: u64) -> Self {
        Self { record: record.clone(), write_sequence, replacement: OnceLock::new() }
    }
}

struct CacheState {
    /// The sequence number of `records`, or `None` before the first snapshot.
    sequence: Option<u64>,
    /// Every record except those of databases.
    records: BTreeMap<Key, Record>,
    /// The tokens that are known to change after `sequence`, each with the number of that change.
    suspended_tokens: BTreeMap<Key, u64>,
    /// The fences that this node has sent to shards or received from them, which may be ahead of `records`.
    fences: FenceSet,
    /// The revisions of the database records that are pending at `sequence`.
    pending_revisions: BTreeMap<String, u64>,
    /// The database records with an unfinished move at `sequence`.
    moving_databases: BTreeMap<DatabaseId, Arc<DatabaseRecord>>,
    topology: Arc<Topology>,
    freshness: Freshness,
}

/// Classifies a key of `CacheState::records`.
fn is_topology_key(key: &Key) -> bool {
    ![Table::Token, Table::Confirmation, Table::Deletion]
        .iter()
        .any(|table| table.get_range().contains_key(key))
}

impl CatalogCache {
    /// Creates an empty copy that reports `founding_topology` until the first snapshot.
    pub(crate) fn new(founding_topology: Topology) -> Self {
        Self {
            databases: DashMap::default(),
            state: RwLock::new(CacheState {
                sequence: None,
                records: BTreeMap::new(),
                suspended_tokens: BTreeMap::new(),
                fences: FenceSet::default(),
                pending_revisions: BTreeMap::new(),
                moving_databases: BTreeMap::new(),
                topology: Arc::new(founding_topology),
                freshness: Freshness::Unverified,
            }),
            may_have_undelivered_records: AtomicBool::new(false),
            scan_lock: Mutex::default(),
            token_revision: AtomicU64::new(0),
            topology_subscribers: Mutex::default(),
            successions: SuccessionLog::new(|| 0),
            loss_count: AtomicU64::new(0),
            loss_probe: LossProbe::default(),
            route_changes: Mutex::default(),
        }
    }

    pub(crate) fn get_sequence(&self) -> Option<u64> {
        self.state.read().sequence
    }

    pub(crate) fn get_sequence_and_digest(&self) -> Option<(u64, u64)> {
        let state = self.state.read();
        let digest = match state.records.get(&Record::Digest(0).build_key()) {
            Some(&Record::Digest(digest)) => digest,
            _ => 0,
        };
        Some((state.sequence?, digest))
    }

    pub(crate) fn list_topology_records(&self) -> Vec<Record> {
        let state = self.state.read();
        state
            .records
            .iter()
            .filter(|(key, _)| is_topology_key(key))
            .map(|(_, record)| record.clone())
            .collect()
    }

    /// Returns the database or its tombstone.
    pub(crate) fn get_database(&self, name: &str) -> Option<Arc<DatabaseRecord>> {
        self.databases.get(name).map(|cached| cached.record.clone())
    }

    /// Returns the route of `name`, and a future that completes when its record is replaced.
    pub(crate) fn watch_route(&self, name: &str) -> Option<(Route, Replacement)> {
        let cached = self.databases.get(name)?;
        let create_channel = || {
            let (sender, receiver) = oneshot::channel();
            Box::new((sender, receiver.shared()))
        };
        Some((cached.record.route, cached.replacement.get_or_init(create_channel).1.clone()))
    }

    pub(crate) fn count_database_names(&self) -> usize {
        self.databases.len()
    }

    /// Returns [`Record::InsertedNameCount`]. A later [`Self::count_database_names`] includes the names that it counts.
    pub(crate) fn get_inserted_name_count(&self) -> u64 {
        match self.state.read().records.get(&Record::InsertedNameCount(0).build_key()) {
            Some(&Record::InsertedNameCount(count)) => count,
            _ => 0,
        }
    }

    pub(crate) fn get_visible_database(&self, name: &str) -> Option<Arc<DatabaseRecord>> {
        self.get_database(name).filter(|record| record.state.is_visible())
    }

    pub(crate) fn find_database_names(&self, ids: &[DatabaseId]) -> BTreeMap<DatabaseId, String> {
        let records = self.databases.iter().filter(|cached| ids.contains(&cached.record.route.database));
        records
            .take(ids.len())
            .map(|cached| (cached.record.route.database, cached.record.name.clone()))
            .collect()
    }

    /// Calls `visit` for every database and tombstone, in random order.
    pub(crate) fn visit_databases(&self, mut visit: impl FnMut(&Arc<DatabaseRecord>)) {
        self.databases.iter().for_each(|cached| visit(&cached.record));
    }

    /// Stores `record`, unless a later version of it is known. See [`CachedDatabase`] for `write_sequence`.
    pub(crate) fn merge_database(&self, record: &Arc<DatabaseRecord>, write_sequence: u64) {
        let incarnation = record.get_current_or_next_incarnation();
        let known_incarnation =
            self.databases.get(&*record.name).map(|known| known.record.get_current_or_next_incarnation());
        if incarnation > known_incarnation.unwrap_or_default() {
            self.successions.record_deletion(record.route.database, incarnation);
        }
        let build_entry = || CachedDatabase::new(record, write_sequence);
        let mut current = self.databases.entry(record.name.as_str().into()).or_insert_with(build_entry);
        if current.record.get_version() < record.get_version() {
            // A pending deletion is discarded if the shard has a later revision.
            if incarnation < current.record.get_current_or_next_incarnation() {
                self.successions.revert_deletions(record.route.database, incarnation);
            }
            if record.route.shard != current.record.route.shard {
                let shards = [current.record.route.shard, record.route.shard];
                self.route_changes.lock().insert(record.name.clone(), shards);
            }
            *current = build_entry();
        } else if write_sequence == 0 && current.record == *record {
            current.write_sequence = 0;
        }
        self.may_have_undelivered_records.fetch_or(current.write_sequence > 0, Ordering::AcqRel);
    }

    pub(crate) fn take_route_changes(&self) -> BTreeMap<String, [ShardId; 2]> {
        std::mem::take(&mut self.route_changes.lock())
    }

    /// Returns the sequence numbers of the database records that the feed has not delivered.
    pub(crate) fn list_undelivered_sequences(&self) -> Vec<u64> {
        let _guard = self.scan_lock.lock();
        if !self.may_have_undelivered_records.swap(false, Ordering::AcqRel) {
            return Vec::new();
        }
        let sequences: Vec<_> = self
            .databases
            .iter()
            .map(|cached| cached.write_sequence)
            .filter(|&sequence| sequence > 0)
            .collect();
        self.may_have_undelivered_records.fetch_or(!sequences.is_empty(), Ordering::AcqRel);
        sequences
    }

    /// Reverts the database records that `snapshot`, which is merged, lacks although they are not later than it.
    fn revert_lost_databases(&self, snapshot: &CatalogUpdate) {
        // The last change to a name is its state at the snapshot's sequence number.
        let records: foldhash::HashMap<_, _> = (snapshot.changes.iter())
            .filter_map(|change| match change {
                RecordChange::Put(Record::Database(record)) => Some((record.name.as_str(), record)),
                _ => None,
            })
            .collect();
        self.databases.retain(|name, cached| {
            let record = records.get(&**name).copied();
            if cached.write_sequence > snapshot.sequence || record == Some(&cached.record) {
                return true;
            }
            let Some(record) = record else { return false };
            if record.route.shard != cached.record.route.shard {
                let (name, shard) = (&record.name, cached.record.route.shard);
                tracing::warn!(name, %shard, "the catalog has lost the move of a database to this shard");
                self.route_changes.lock().insert(name.clone(), [shard, record.route.shard]);
            }
            self.successions
                .revert_deletions(record.route.database, record.get_current_or_next_incarnation());
            *cached = CachedDatabase::new(record, 0);
            true
        });
    }

    pub(crate) fn get_pending_revisions(&self) -> BTreeMap<String, u64> {
        self.state.read().pending_revisions.clone()
    }

    pub(crate) fn get_moving_database(&self, id: DatabaseId) -> Option<Arc<DatabaseRecord>> {
        self.state.read().moving_databases.get(&id).cloned()
    }

    pub(crate) fn list_moving_names(&self) -> Vec<String> {
        self.state.read().moving_databases.values().map(|record| record.name.clone()).collect()
    }

    pub(crate) fn get_token(&self, id: impl AsRef<[u8]>) -> Option<Arc<TokenRecord>> {
        let key = Table::Token.build_key(id);
        let state = self.state.read();
        state.records.get(&key).filter(|_| !state.suspended_tokens.contains_key(&key))?.clone().into_token()
    }

    pub(crate) fn list_tokens(&self) -> Vec<Arc<TokenRecord>> {
        self.list_token_records().into_iter().filter_map(Record::into_token).collect()
    }

    /// Returns the tokens and their tombstones.
    pub(crate) fn list_token_records(&self) -> Vec<Record> {
        let range = Table::Token.get_range();
        self.state.read().records.range(range.start..range.end).map(|(_, record)| record.clone()).collect()
    }

    /// Returns the hash of the token in the copy, even if it is suspended.
    pub(crate) fn find_token_hash(&self, id: &str) -> Option<TokenHash> {
        Some(self.state.read().records.get(&Table::Token.build_key(id))?.clone().into_token()?.hash)
    }

    /// Hides the token until the copy has reached its change at `sequence`.
    pub(crate) fn suspend_token(&self, id: &str, sequence: u64) {
        let key = Table::Token.build_key(id);
        let mut state = self.state.write();
        if state.suspended_tokens.get(&key).copied().or(state.sequence) < Some(sequence) {
            state.suspended_tokens.insert(key, sequence);
            self.advance_token_revision();
        }
    }

    pub(crate) fn is_admin_token_retired(&self, secret: SecretId) -> bool {
        self.state.read().records.contains_key(&Record::RetiredAdminToken(secret).build_key())
    }

    /// See [`Record::from_legacy_admin_secrets`].
    pub(crate) fn get_legacy_admin_secrets(&self) -> Option<[SecretId; 2]> {
        match self.state.read().records.get(&Record::build_legacy_admin_key())? {
            &Record::Deletion(_, active, standby) => Some([active.0, standby].map(SecretId)),
            _ => None,
        }
    }

    /// See [`Record::build_upgrade_marker`].
    pub(crate) fn has_upgrade_marker(&self) -> bool {
        self.state.read().records.contains_key(&Record::build_upgrade_marker().build_key())
    }

    pub(crate) fn is_secret_fenced(&self, secret: SecretId) -> bool {
        self.inspect_fences(|fences| fences.contains_subject(FenceSubject::InvalidSecret(secret)))
    }

    pub(crate) fn inspect_fences<T>(&self, inspect: impl FnOnce(&FenceSet) -> T) -> T {
        inspect(&self.state.read().fences)
    }

    pub(crate) fn merge_fences(&self, fences: &FenceSet) {
        let mut state = self.state.write();
        if state.fences.merge_fences(fences) {
            self.advance_token_revision();
            let is_new_removal = |(subject, _)| matches!(subject, FenceSubject::RemovedNode(node) if !state.topology.removed_nodes.contains(&node));
            if fences.iter_fences().any(is_new_removal) {
                self.notify_topology_subscribers();
            }
        }
    }

    pub(crate) fn advance_token_revision(&self) {
        self.token_revision.fetch_add(1, Ordering::Release);
    }

    pub(crate) fn get_token_revision(&self) -> u64 {
        self.token_revision.load(Ordering::Acquire)
    }

    pub(crate) fn get_topology(&self) -> Arc<Topology> {
        self.state.read().topology.clone()
    }

    /// Returns a channel that holds one notification whenever the topology has changed since the last one. The first
    /// copy counts as a change.
    pub(crate) fn subscribe_topology_changes(&self) -> mpsc::Receiver<()> {
        let (sender, receiver) = mpsc::channel(0);
        self.topology_subscribers.lock().push(sender);
        receiver
    }

    pub(crate) fn notify_topology_subscribers(&self) {
        self.topology_subscribers
            .lock()
            .retain_mut(|sender| !sender.try_send(()).is_err_and(|error| error.is_disconnected()));
    }

    pub(crate) fn get_freshness(&self) -> Freshness {
        self.state.read().freshness
    }

    pub(crate) fn set_freshness(&self, freshness: Freshness) {
        self.state.write().freshness = freshness;
        self.notify_topology_subscribers();
    }

    pub(crate) fn apply_update(&self, update: CatalogUpdate) {
        // Databases are merged before the lock is taken, so that a large update does not delay authentication.
        for change in &update.changes {
            if let RecordChange::Put(Record::Database(record)) = change {
                self.merge_database(record, 0);
            }
        }
        if update.is_snapshot {
            self.revert_lost_databases(&update);
        }

        let mut state = self.state.write();
        let (mut has_token_change, mut has_topology_change) = (update.is_snapshot, update.is_snapshot);
        if update.is_snapshot {
            state.records.clear();
            state.pending_revisions.clear();
            state.moving_databases.clear();
        }
        for change in update.changes {
            let key = match change {
                RecordChange::Put(Record::Database(record)) => {
                    if record.move_target.is_some() {
                        state.moving_databases.insert(record.route.database, record.clone());
                    } else {
                        state.moving_databases.remove(&record.route.database);
                    }
                    if record.state.is_pending() {
                        state.pending_revisions.insert(record.name.clone(), record.revision);
                    } else {
                        state.pending_revisions.remove(&record.name);
                    }
                    continue;
                }
                RecordChange::Put(record) => {
                    let key = record.build_key();
                    state.records.insert(key.clone(), record);
                    key
                }
                RecordChange::Remove(key) => {
                    state.records.remove(&key);
                    key
                }
            };
            // The removal of a node is a fence too, so it can raise the floor above the authentication of a stream.
            has_token_change |= [Table::Token, Table::Node, Table::Deletion]
                .iter()
                .any(|table| table.get_range().contains_key(&key));
            has_topology_change |= is_topology_key(&key);
        }
        has_token_change |= state.sequence.unwrap_or(0) < state.fences.get_floor();
        let is_first_update = state.sequence.replace(update.sequence).is_none();
        state.suspended_tokens.retain(|_, sequence| *sequence > update.sequence);

        if has_token_change {
            self.advance_token_revision();
        }
        if has_topology_change {
            let topology = Topology::from_records(state.records.values());
            if is_first_update || topology != *state.topology {
                state.topology = Arc::new(topology);
                self.notify_topology_subscribers();
            }
        }
    }

    /// Returns the whole copy as one update in key order, or `None` before the first snapshot.
    pub(crate) fn export_snapshot(&self) -> Option<CatalogUpdate> {
        let (sequence, mut records) = {
            let state = self.state.read();
            (state.sequence?, state.records.values().cloned().collect::<Vec<_>>())
        };
        let mut databases: Vec<_> = self.databases.iter().map(|cached| cached.record.clone()).collect();
        databases.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        let index = records.partition_point(|record| record.build_key() < Table::Database.get_range().start);
        records.splice(index..index, databases.into_iter().map(Record::Database));
        let changes = records.into_iter().map(RecordChange::Put).collect();
        Some(CatalogUpdate { sequence, is_snapshot: true, changes })
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::{RegionId, codec};

    use super::*;
    use crate::DatabaseState::{self, *};
    use crate::RegionSpec;
    use crate::fixtures::build_record;
    use crate::token::tests::{TOKEN_ID, issue_token};

    fn apply_changes(cache: &CatalogCache, sequence: u64, changes: Vec<RecordChange>) {
        cache.apply_update(CatalogUpdate { sequence, is_snapshot: false, changes });
    }

    fn build_database_change(revision: u64, state: DatabaseState) -> RecordChange {
        RecordChange::Put(Record::Database(Arc::new(build_record(revision, state))))
    }

    fn build_token_change(secret_byte: u8) -> RecordChange {
        RecordChange::Put(Record::Token(issue_token(secret_byte).record))
    }

    fn build_region_change(index: u16) -> RecordChange {
        RecordChange::Put(Record::Region(
            RegionId(index),
            RegionSpec { name: index.to_string(), rtt_ms: vec![] },
        ))
    }

    #[test]
    fn later_database_version_wins_in_either_order() {
        let history = [
            (1, Creating),
            (1, Active),
            (2, Updating),
            (2, Active),
            (3, Deleting),
            (3, Deleted),
            (4, Creating),
            (4, Active),
        ];
        for (read_index, &(read_revision, read_state)) in history.iter().enumerate() {
            let cache = CatalogCache::new(Topology::default());
            cache.merge_database(&Arc::new(build_record(read_revision, read_state)), read_index as u64);
            for (feed_index, &(revision, state)) in history.iter().enumerate() {
                apply_changes(&cache, feed_index as u64, vec![build_database_change(revision, state)]);
                let (latest_revision, latest_state) = history[read_index.max(feed_index)];
                let expected = matches!(latest_state, Active | Updating)
                    .then(|| build_record(latest_revision, latest_state));
                assert_eq!(cache.get_visible_database("game").as_deref(), expected.as_ref());
                let expected_pending = matches!(state, Creating | Updating | Deleting).then_some(&revision);
                assert_eq!(cache.get_pending_revisions().get("game"), expected_pending);
            }
        }
    }

    #[test]
    fn delayed_feed_or_read_does_not_revive_a_revoked_token() {
        let cache = CatalogCache::new(Topology::default());
        cache.suspend_token(TOKEN_ID, 5);
        cache.suspend_token(TOKEN_ID, 7);
        apply_changes(&cache, 5, vec![build_token_change(1)]);
        cache.suspend_token(TOKEN_ID, 5);
        assert_eq!(cache.get_token(TOKEN_ID), None);

        apply_changes(&cache, 7, vec![RecordChange::Remove(Table::Token.build_key(TOKEN_ID))]);
        cache.suspend_token(TOKEN_ID, 5);
        assert_eq!(cache.get_token(TOKEN_ID), None);
        assert!(cache.state.read().suspended_tokens.is_empty());
    }

    #[test]
    fn token_revision_changes_with_tokens_only() {
        let cache = CatalogCache::new(Topology::default());
        apply_changes(&cache, 1, vec![build_database_change(1, Active), build_region_change(0)]);
        assert_eq!(cache.get_token_revision(), 0);
        cache.suspend_token(TOKEN_ID, 2);
        assert_eq!(cache.get_token_revision(), 1);
        apply_changes(&cache, 3, vec![build_token_change(2)]);
        assert_eq!(cache.get_token_revision(), 2);
        assert_eq!(cache.get_token(TOKEN_ID), Some(issue_token(2).record));
    }

    #[test]
    fn snapshot_removes_tokens_that_it_lacks() {
        let cache = CatalogCache::new(Topology::default());
        apply_changes(&cache, 1, vec![build_token_change(1)]);
        let revision = cache.get_token_revision();
        cache.apply_update(CatalogUpdate { sequence: 9, is_snapshot: true, changes: vec![] });
        assert_eq!(cache.get_token(TOKEN_ID), None);
        assert_ne!(cache.get_token_revision(), revision);
    }

    #[test]
    fn snapshot_reverts_only_the_databases_that_are_not_later() {
        for (read_sequence, changes, expected_revision) in [
            (9, vec![], None),
            (9, vec![build_database_change(1, Active)], Some(1)),
            (10, vec![], Some(2)),
            (10, vec![build_database_change(1, Active)], Some(2)),
        ] {
            let cache = CatalogCache::new(Topology::default());
            cache.merge_database(&Arc::new(build_record(2, Active)), read_sequence);
            cache.apply_update(CatalogUpdate { sequence: 9, is_snapshot: true, changes });
            assert_eq!(cache.get_database("game").map(|record| record.revision), expected_revision);
        }
    }

    #[test]
    fn exported_snapshot_restores_the_copy() {
        let cache = CatalogCache::new(Topology::default());
        assert_eq!(cache.export_snapshot(), None);
        apply_changes(
            &cache,
            4,
            vec![build_database_change(2, Updating), build_token_change(1), build_region_change(0)],
        );

        let restored = CatalogCache::new(Topology::default());
        restored.apply_update(codec::decode(&codec::encode(&cache.export_snapshot().unwrap())).unwrap());
        assert_eq!(restored.get_sequence(), Some(4));
        assert_eq!(restored.get_visible_database("game").as_deref(), Some(&build_record(2, Updating)));
        assert_eq!(restored.get_pending_revisions(), [("game".into(), 2)].into());
        assert_eq!(restored.get_token(TOKEN_ID), Some(issue_token(1).record));
        assert_eq!(restored.get_topology().find_region("0"), Some(RegionId(0)));
    }

    #[test]
    fn topology_notifications_coalesce() {
        let cache = CatalogCache::new(Topology::default());
        let mut changes = cache.subscribe_topology_changes();
        apply_changes(&cache, 1, vec![build_region_change(0)]);
        apply_changes(&cache, 2, vec![build_region_change(1)]);
        assert!(changes.try_recv().is_ok());
        apply_changes(&cache, 3, vec![build_region_change(1), build_token_change(1)]);
        assert!(changes.try_recv().is_err());
        apply_changes(&cache, 4, vec![build_region_change(2)]);
        assert!(changes.try_recv().is_ok());
        assert_eq!(cache.get_topology().regions.len(), 3);
    }

    #[test]
    fn watch_of_a_route_ends_only_when_its_own_record_is_replaced() {
        let cache = CatalogCache::new(Topology::default());
        apply_changes(&cache, 1, vec![build_database_change(1, Active)]);
        let (route, replacement) = cache.watch_route("game").unwrap();
        let moved_route = Route { shard: ShardId::new(RegionId(1), 3), ..route };
        for (sequence, name, database, is_replaced) in
            [(2, "other", DatabaseId(route.database.0 + 1), false), (3, "game", route.database, true)]
        {
            let route = Route { database, ..moved_route };
            let record =
                DatabaseRecord { name: name.into(), route, move_count: 1, ..build_record(1, Active) };
            apply_changes(&cache, sequence, vec![RecordChange::Put(Record::Database(Arc::new(record)))]);
            assert_eq!(replacement.clone().now_or_never().is_some(), is_replaced, "name is {name}");
        }
        assert_eq!(cache.watch_route("game").unwrap().0, moved_route);
    }
}
