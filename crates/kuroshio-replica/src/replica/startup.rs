//! Reconciles the log with the store when a replica is opened.
//!
//! Either may be older than the other. The store is authoritative, because it holds committed state only: if
//! the log does not contain the store's applied position, the log is discarded and continues from that position.
//! The replica then looks like one with an old disk, which the restart rule covers. A sole voter has nobody to ask
//! for what it lost, so it continues as a lost replica.

use std::collections::{BTreeMap, btree_map};
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_admission::{NodeBudget, SpaceKind};
use kuroshio_proto::{DiskId, NodeId, Now, ShardId};
use kuroshio_storage::{
    FileSystem, Log, LogOptions, LogReader, ReadMode, RecoveredShard, StateStore, StorageError,
    StoreSnapshot, Table,
};
use raft::Raft;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::flush::{Flush, read_durable_index};
use super::lifecycle::Lifecycle;
use crate::clock::Clock;
use crate::context::Context;
use crate::entry_log::{Entry, EntryLog, EntryPosition};
use crate::failure_detector::FailureDetector;
use crate::membership::{Identity, Membership, MembershipHistory};
use crate::message::MAX_INFLIGHT_MESSAGE_COUNT;
use crate::outage::Outages;
use crate::outbox::Outbox;
use crate::records::{self, AppliedState, HardState, StoreState, convert_read_error, decode_record};
use crate::role::RoleState;
use crate::store::Store;
use crate::term_gaps::read_term_gaps;
use crate::{Replica, ReplicaConfig, Timing};

/// Holds one entry of bundles of the largest size. Failed checks and range deletions can make an entry larger.
const MIN_ENTRY_LIMIT_BYTES: u64 = 2 << 20;
/// A new leader must first apply a whole run of entries.
const MAX_APPLY_EXTENSION_BYTES: u64 = 8 << 20;

impl Replica {
    /// Opens the node's log, and returns what [`Self::open`] needs of each shard. The log that is retained for other
    /// members can exceed the memory, so only the entries that `store` has not applied keep their content. It blocks.
    pub fn open_log(
        file_system: Arc<dyn FileSystem>,
        options: LogOptions,
        store: &dyn StateStore,
    ) -> Result<(Log, BTreeMap<ShardId, RecoveredShard>), StorageError> {
        let view = store.take_snapshot();
        let mut applied_indexes = BTreeMap::new();
        Log::open_with_payload_map(file_system, options, &mut |shard, index, payload| {
            let applied_index = match applied_indexes.entry(shard) {
                btree_map::Entry::Occupied(entry) => *entry.get(),
                btree_map::Entry::Vacant(entry) => *entry.insert(match read_store_state(&*view, shard)? {
                    Some(StoreState::Applied(applied)) => applied.position.index,
                    // The whole log is discarded.
                    Some(StoreState::Installing) => u64::MAX,
                    None => 0,
                }),
            };
            Ok(if index <= applied_index { Entry(payload).summarize_data().0 } else { payload })
        })
    }

    /// Fails with `Corruption` if the store, whose `Table::Replica` holds `rows`, has lost a flush after which the log in
    /// `file_system` was truncated. No crash causes that, because a truncation follows the flush. It blocks.
    pub fn verify_store_reaches_log(
        rows: &BTreeMap<Vec<u8>, Vec<u8>>,
        file_system: &dyn FileSystem,
    ) -> Result<(), StorageError> {
        for (shard, state) in Log::read_states(file_system)? {
            let base_index = HardState::decode_payload(Some(state))?.map_or(0, |state| state.base.index);
            let row = rows.get(&records::get_store_state_key(shard)).map(|row| Bytes::copy_from_slice(row));
            let applied_index = match decode_record(row)? {
                Some(StoreState::Applied(applied)) => applied.position.index,
                // An install and a removal both clear the store before the log.
                Some(StoreState::Installing) => continue,
                None if rows.contains_key(&records::get_tombstone_key(shard)) => continue,
                None => 0,
            };
            if applied_index < base_index {
                return Err(StorageError::Corruption(format!(
                    "the state store has lost a flush: shard {shard} has applied_index {applied_index}, expected at \
                     least {base_index}, up to which its log is truncated"
                )));
            }
        }
        Ok(())
    }

    /// Returns the node to which a membership in `recovered` assigns the stored Raft id.
    pub fn find_owner(recovered: &RecoveredShard) -> Result<Option<NodeId>, StorageError> {
        let Some(state) = HardState::decode_payload(recovered.state.clone())? else { return Ok(None) };
        let logged = recovered.entries.iter().filter_map(|(_, payload)| {
            Some(Entry(payload.clone())).filter(Entry::is_valid)?.decode_membership()
        });
        let mut memberships = std::iter::once(state.membership).chain(logged);
        Ok(memberships.find_map(|membership| Some(membership.find_member(state.identity.id)?.node)))
    }

    /// Scales the limits on queues to `queue_share_bytes`, and those on cached entries to `entry_share_bytes`. Each is a
    /// measure of the replica's share of the node's memory.
    pub fn set_memory_shares(&mut self, queue_share_bytes: u64, entry_share_bytes: u64) {
        let ReplicaConfig { shard, node, disk, seed, .. } = self.context.config;
        let (config, defaults) = (&mut self.context.config, ReplicaConfig::new(shard, node, disk, seed));
        let [queue_bytes, entry_bytes] = [queue_share_bytes, entry_share_bytes]
            .map(|share_bytes| (share_bytes / 4).max(MIN_ENTRY_LIMIT_BYTES));
        config.max_inflight_bytes = defaults.max_inflight_bytes.min(queue_bytes);
        // Only a leader queues requests, and it has no follower's backlog.
        config.max_request_queue_bytes = defaults.max_request_queue_bytes.min(3 * queue_bytes as usize);
        config.entry_cache_bytes = defaults.entry_cache_bytes.min(entry_bytes);
        config.max_apply_lag_bytes = defaults.max_apply_lag_bytes.min(entry_bytes);
        // An apply takes twice the threshold, and its write batch holds each value as a row and in the feed.
        config.apply_threshold_bytes = defaults.apply_threshold_bytes.min(entry_bytes / 4);
        config.max_apply_extension_bytes =
            MAX_APPLY_EXTENSION_BYTES.min(entry_bytes / 4 - config.apply_threshold_bytes);
    }

    /// Replaces `ReplicaConfig::timing`, because the distance between the shard's nodes has changed or become known.
    pub fn set_timing(&mut self, timing: Timing) {
        let context = &mut self.context;
        if context.config.timing != timing {
            (context.config.timing, context.outages.timing) = (timing, timing);
            context.clock.max_step_us = timing.get_max_step_us();
            context.detector.set_timing(timing, &context.clock);
        }
    }

    /// Opens the replica from what the node's log (`recovered`) and `store` hold of the shard. It may block.
    ///
    /// `founders` are the shard's initial voters, or empty if the host does not know them. Only a founder whose
    /// disk id matches may be a voter without stored state. Any other replica without it answers `Recover`
    /// with position zero, and waits for a leader to admit it. `peers` are nodes to ask for the membership.
    #[expect(clippy::too_many_arguments, reason = "each is a distinct resource of the host")]
    pub fn open(
        config: ReplicaConfig,
        founders: &[(NodeId, DiskId)],
        peers: &[NodeId],
        recovered: Option<RecoveredShard>,
        store: Arc<dyn StateStore>,
        log_reader: LogReader,
        budget: Arc<NodeBudget>,
        now: Now,
    ) -> Result<Self, StorageError> {
        let shard = config.shard;
        let view = store.take_snapshot();
        let store_state = read_store_state(&*view, shard)?;
        let tombstone: Option<Membership> =
            decode_record(read_value(&*view, &records::get_tombstone_key(shard))?)?;
        let (state, entries) = recovered.map_or_else(Default::default, |shard| (shard.state, shard.entries));
        let state = HardState::decode_payload(state)?;
        let has_stored_data = state.is_some() || store_state.is_some() || !entries.is_empty();

        let mut random = SmallRng::seed_from_u64(config.seed);
        let identity = match &state {
            Some(state) => state.identity,
            None if tombstone.is_none() && founders.contains(&(config.node, config.disk)) => {
                Identity::for_founder(config.node)
            }
            None => Identity::from_random(random.random(), None),
        };
        let is_installing = matches!(store_state, Some(StoreState::Installing));
        let applied = match store_state {
            Some(StoreState::Applied(applied)) => applied,
            _ => AppliedState::default(),
        };

        let mut history = MembershipHistory::default();
        history.adopt_committed(Membership::from_founders(founders.iter().map(|&(node, _)| node).collect()));
        history.adopt_committed(tombstone.unwrap_or_default());
        history.adopt_committed(applied.membership);
        history.overridden = None;
        let (term, vote, base) = state.map_or_else(Default::default, |state| {
            history.adopt_committed(state.membership);
            (state.term, state.vote, state.base)
        });
        let (log, is_log_complete) = load_log(base, entries, &mut history)?;
        let opened_version = history.committed.version;
        let is_log_usable = is_log_complete && !is_installing && log.contains_position(applied.position);

        let raft_config = raft::Config {
            pre_vote: true,
            skip_bcast_commit: true,
            max_inflight_msgs: MAX_INFLIGHT_MESSAGE_COUNT,
            ..raft::Config::new(identity.id)
        };
        let mut raft = Raft::new(&raft_config, log, &slog::Logger::root(slog::Discard, slog::o!()))
            .map_err(|error| StorageError::Corruption(format!("{identity:?} of shard {shard}: {error}")))?;
        raft.term = term.max(applied.position.term).max(raft.store().get_last().term);
        raft.vote = if raft.term == term { vote } else { identity.id };
        raft.raft_log.committed = applied.position.index;

        let durable_index = read_durable_index(&*store, shard)?;
        let flush = Flush::new(applied.position.index, durable_index, config.flush_interval_us);
        let context = Context {
            clock: Clock::new(now, config.timing.get_max_step_us()),
            outbox: Outbox::new(random.random(), config.node, identity.id, now),
            store: Store::new(store, applied.position, is_installing, read_term_gaps(&*view, shard)?),
            detector: FailureDetector::new(config.timing),
            liveness: Default::default(),
            log_rate: Default::default(),
            smaller_nodes: Vec::new(),
            outages: Outages::new(config.timing),
            outgoing_snapshots: Default::default(),
            throttle: Default::default(),
            entry_reservation: config.disk_budget.create_reservation(SpaceKind::Data),
            config,
            budget,
            raft,
            history,
            membership: Membership::default(),
            failure_domains: Vec::new(),
            requires_second_voter: false,
            is_conflict_reported: false,
            conflict_end_us: 0,
            metrics: Default::default(),
            writes: Default::default(),
        };
        let mut replica = Self {
            role: RoleState::new_follower(),
            context,
            random,
            log_reader,
            identity,
            written_state: None,
            recovery: Default::default(),
            rollback_guard: Default::default(),
            lifecycle: Lifecycle::new(peers, has_stored_data, opened_version),
            election: Default::default(),
            stalls: Default::default(),
            log_monitor: Default::default(),
            handover: None,
            request_outage: None,
            apply: Default::default(),
            flush,
            truncation: Default::default(),
            incoming_snapshot: None,
            install_backoff: Default::default(),
            requests: Default::default(),
            traces: Default::default(),
            follower_reads: Default::default(),
            reported_group: None,
        };
        if !is_log_usable {
            let last = replica.context.get_last_position();
            tracing::warn!(%shard, ?base, ?last, applied = ?applied.position, "the log does not continue the store");
            replica.reset_log(applied.position);
            if replica.context.history.committed.is_sole_voter(identity.id) {
                replica.replace_identity(None);
            }
        }
        replica.process_raft_changes();
        // The first turn waits for the node's clock, and other writers must not take this space meanwhile.
        replica.context.update_entry_reservation();
        if replica.identity.first_version.is_some() {
            replica.begin_recovery();
        }
        Ok(replica)
    }
}

fn read_value(view: &dyn StoreSnapshot, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
    view.get_value(Table::Replica, key, ReadMode::Blocking).map_err(convert_read_error)
}

fn read_store_state(view: &dyn StoreSnapshot, shard: ShardId) -> Result<Option<StoreState>, StorageError> {
    decode_record(read_value(view, &records::get_store_state_key(shard))?)
}

/// Returns the entries after `base`, and whether they follow it without a gap.
fn load_log(
    base: EntryPosition,
    entries: Vec<(u64, Bytes)>,
    history: &mut MembershipHistory,
) -> Result<(EntryLog, bool), StorageError> {
    let mut log = EntryLog::new(base);
    for (index, payload) in entries.into_iter().filter(|&(index, _)| index > base.index) {
        let entry = Entry(payload);
        let summarized_bytes = entry.get_summarized_bytes();
        if summarized_bytes.is_none() && !entry.is_valid() {
            return Err(StorageError::UnsupportedFormat(format!(
                "cannot decode the log entry at index {index}"
            )));
        }
        if index != log.get_last().index + 1 {
            return Ok((log, false));
        }
        if let Some(size_bytes) = summarized_bytes {
            log.append_evicted_entry(entry.get_term(), size_bytes);
            continue;
        }
        if let Some(membership) = entry.decode_membership() {
            history.append_entry(index, membership);
        }
        log.append_entry(index, entry);
    }
    Ok((log, true))
}

#[cfg(test)]
mod tests {
    use kuroshio_storage::{LogRecord, MemoryFileSystem, MemoryStore, WriteBatch};

    use super::*;

    #[test]
    fn applied_entries_are_loaded_without_their_content() {
        let (shard, file_system, store) =
            (ShardId(1), Arc::new(MemoryFileSystem::new(1)), MemoryStore::new());
        let entries = [1, 1, 2, 2, 3].map(|term| Entry::from_data(term, &vec![7; 1000 * term as usize]));
        let (mut log, _) = Log::open(file_system.clone(), LogOptions::default()).unwrap();
        let build_record =
            |(index, entry): (u64, &Entry)| LogRecord::Entry { shard, index, payload: entry.0.clone() };
        log.append_records(&(1..).zip(&entries).map(build_record).collect::<Vec<_>>()).unwrap();
        drop(log);
        let applied =
            AppliedState { position: EntryPosition { term: 2, index: 3 }, ..AppliedState::default() };
        let mut batch = WriteBatch::default();
        records::put_store_state(&mut batch, shard, &StoreState::Applied(applied));
        store.write_batch(&batch).unwrap();

        let (_, mut shards) = Replica::open_log(file_system, LogOptions::default(), &store).unwrap();
        let recovered = shards.remove(&shard).unwrap().entries;
        assert_eq!(
            recovered.iter().map(|(_, payload)| payload.len()).collect::<Vec<_>>(),
            [17, 17, 17, 2009, 3009]
        );
        let (log, is_complete) =
            load_log(EntryPosition::default(), recovered, &mut MembershipHistory::default()).unwrap();
        assert!(is_complete && log.iter_cached(3).is_none());
        assert!(log.iter_cached(4).unwrap().eq(&entries[3..]));
        for (index, entry) in (1..).zip(&entries) {
            assert_eq!(log.get_position(index).unwrap().term, entry.get_term());
            assert_eq!(log.measure_bytes(index - 1, index), entry.0.len() as u64);
        }
    }

    #[test]
    fn recovered_entries_have_their_disk_space_before_the_first_turn() {
        let (log, _) = Log::open(Arc::new(MemoryFileSystem::new(0)), LogOptions::default()).unwrap();
        let config = ReplicaConfig::new(ShardId(1), NodeId(0), DiskId(0), 0);
        let disk_budget = config.disk_budget.clone();
        let recovered =
            RecoveredShard { state: None, entries: vec![(1, Entry::from_data(1, &[0; 100_000]).0)] };
        let (store, budget) = (Arc::new(MemoryStore::default()), NodeBudget::new(1 << 20));
        let _replica =
            Replica::open(config, &[], &[], Some(recovered), store, log.get_reader(), budget, Now::default())
                .unwrap();
        let reserved_bytes = disk_budget.get_reserved_bytes();
        assert!(reserved_bytes >= 400_000, "reserved_bytes is {reserved_bytes}, expected 4 times the entry");
    }
}
