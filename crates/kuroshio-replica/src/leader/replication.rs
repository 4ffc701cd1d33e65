//! The sending side of replication.
//!
//! The leader sends entries before its own fsync, many at a time, within a window of bytes per follower. The
//! commit index travels on the next append or heartbeat. Entries that have left the cache are read from the log.

use std::collections::VecDeque;

use bytes::Bytes;
use kuroshio_admission::{DiskCredit, DiskPriority, ENTRY_SPACE_FACTOR};
use kuroshio_proto::NodeId;
use kuroshio_storage::LogReader;
use raft::ProgressState;

use super::Leader;
use super::append_transit::AppendTransit;
use super::append_window::AppendWindow;
use super::catch_up::{CatchUp, THROTTLED_CHUNK_COUNT};
use super::quorum_clock::ClockReading;
use crate::NodeSpeed;
use crate::clock::Clock;
use crate::context::Context;
use crate::entry_log::{Entry, EntryPosition, collect_entries};
use crate::entry_space::select_append_priority;
use crate::job::{Completion, JobKind};
use crate::membership::{Address, ReplicaId};
use crate::message::{Append, Body, Header, InstallState};

const MAX_APPEND_BYTES: u64 = 1 << 20;
/// The host copies each append on its event loop, so a turn sends only one with a larger entry.
const MAX_TURN_ENTRY_BYTES: usize = 4 << 20;
const LOG_READ_BYTES: usize = 4 << 20;

/// What the leader knows of another member, in addition to `raft::Progress`.
pub(super) struct Peer {
    pub address: Address,
    /// The time of the last reply, or of the creation of this value.
    pub contact_us: u64,
    /// The peer's wall clock in its last reply, and in its last heartbeat reply unless that was delayed.
    pub last_reading: Option<ClockReading>,
    pub undelayed_reading: Option<ClockReading>,
    pub answered_round: u64,
    /// The peer's wall clock in its reply to `answered_round`.
    pub answered_reading: ClockReading,
    pub can_lead: bool,
    pub speed: NodeSpeed,
    pub storage_delay_us: u64,
    pub log_stall_us: u64,
    pub is_probe_durable: bool,
    /// The peer's last report, and the index after which the entries count against it.
    pub disk_credit: Option<(DiskCredit, u64)>,
    pub copy_bytes: Option<u64>,
    /// The time since which [`Self::is_log_withheld`] holds, outside a snapshot.
    pub withheld_since_us: Option<u64>,
    /// Whether the peer became quiescent in `answered_round`.
    pub is_quiescent: bool,
    /// The last round that had begun when the peer reported that it is stopping.
    pub stop_round: Option<u64>,
    /// Whether the peer's node has reported it lost or unable to recover.
    pub is_unavailable: bool,
    is_disconnected: bool,
    /// The peer's last report, in a round after `installed_round`.
    pub install: InstallState,
    /// The round in which the last transfer from this replica ended.
    pub installed_round: u64,
    pub catch_up: Option<CatchUp>,
    /// The peer's matched index while that is below the commit index, and the first round's time at which it was.
    pub lag_start: Option<(u64, u64)>,
    window: AppendWindow,
    /// The time of the last acknowledgment, or of the last append that was sent with none in flight, or the last time at
    /// which the next entry that the peer needs was in transit.
    progress_us: u64,
    transit: AppendTransit,
    /// Consecutive entries from the disk, and the index of the first.
    fetched_entries: VecDeque<Entry>,
    fetched_index: u64,
    /// The time from which the next read of the log may start. `None` while one is running.
    log_read_us: Option<u64>,
}

impl Peer {
    fn new(address: Address, time_us: u64) -> Self {
        Self {
            address,
            contact_us: time_us,
            last_reading: None,
            undelayed_reading: None,
            answered_round: 0,
            answered_reading: ClockReading::default(),
            can_lead: false,
            speed: NodeSpeed::default(),
            storage_delay_us: 0,
            log_stall_us: 0,
            is_probe_durable: false,
            disk_credit: None,
            copy_bytes: None,
            withheld_since_us: None,
            is_quiescent: false,
            stop_round: None,
            is_unavailable: false,
            is_disconnected: false,
            install: InstallState::None,
            installed_round: 0,
            catch_up: None,
            lag_start: None,
            window: AppendWindow::default(),
            progress_us: time_us,
            transit: AppendTransit::default(),
            fetched_entries: VecDeque::new(),
            fetched_index: 0,
            log_read_us: Some(0),
        }
    }

    pub fn record_contact(&mut self, clock: &Clock, header: Header) {
        (self.contact_us, self.is_unavailable, self.is_disconnected) = (clock.time_us, false, false);
        self.last_reading = Some(ClockReading {
            wall_ms: header.wall_ms,
            later_time_ms: header.get_later_time_ms(),
            is_disputed: header.is_clock_disputed(),
            received_at: clock.now,
        });
    }

    /// Returns whether the peer is presumed to receive messages.
    pub fn is_reachable(&self, time_us: u64, timeout_us: u64) -> bool {
        !self.is_unavailable && !self.is_disconnected && time_us - self.contact_us < timeout_us
    }

    pub fn record_install(&mut self, time_us: u64, install: InstallState) {
        use InstallState::Receiving;
        match (std::mem::replace(&mut self.install, install), install) {
            (Receiving { received_bytes: previous_bytes, .. }, Receiving { received_bytes, .. })
                if received_bytes > previous_bytes =>
            {
                self.record_catch_up(time_us, received_bytes - previous_bytes)
            }
            (InstallState::None | InstallState::Interrupted | InstallState::Suspended, Receiving { .. }) => {
                self.record_catch_up(time_us, 0)
            }
            _ => {}
        }
    }

    /// Returns whether the committed entries that the peer has not been sent are so many that they are sent at the bulk rate.
    fn has_backlog(&self, context: &Context) -> bool {
        let sent_index = context.get_progress(self.address.id).next_idx - 1;
        let lag_bytes = context.raft.store().measure_bytes(sent_index, context.raft.raft_log.committed);
        lag_bytes > THROTTLED_CHUNK_COUNT * context.config.snapshot_chunk_bytes as u64
    }

    /// Returns the size of the entries that the peer has not acknowledged. During a probe, it is an estimate.
    fn measure_lag_bytes(&self, context: &Context) -> u64 {
        let progress = context.get_progress(self.address.id);
        let index =
            if progress.state == ProgressState::Probe { progress.next_idx - 1 } else { progress.matched };
        context.raft.store().measure_bytes(index, u64::MAX)
    }

    /// Returns whether the peer's last report shows that it would drop the next entries for lack of disk space.
    pub fn is_log_withheld(&self, context: &Context) -> bool {
        self.disk_credit.as_ref().is_some_and(|(credit, _)| {
            let lag_bytes = self.measure_lag_bytes(context);
            let is_awaited = context.membership.has_voter(self.address.id)
                && (context.throttle.is_bypassed
                    || context.get_progress(self.address.id).next_idx > context.raft.raft_log.committed);
            let size_bytes = ENTRY_SPACE_FACTOR * lag_bytes.min(context.config.snapshot_chunk_bytes as u64);
            !credit.permits_write(select_append_priority(credit, lag_bytes, is_awaited), size_bytes)
        })
    }

    /// Returns what new requests may reserve on the peer's disk, if the peer limits them.
    pub fn find_disk_credit(&self, context: &Context) -> Option<DiskCredit> {
        let (credit, index) = self
            .disk_credit
            .filter(|_| self.is_reachable(context.clock.time_us, context.detector.timeout_us))?;
        Some(credit.subtract_bytes(ENTRY_SPACE_FACTOR * context.raft.store().measure_bytes(index, u64::MAX)))
    }

    /// Returns the fetched entries from `index` on, and drops the earlier ones.
    fn collect_fetched_entries(&mut self, index: u64, max_bytes: u64) -> Vec<Entry> {
        let stale_count = index.checked_sub(self.fetched_index).map_or(usize::MAX, |count| count as usize);
        self.fetched_entries.drain(..stale_count.min(self.fetched_entries.len()));
        self.fetched_index = index;
        collect_entries(self.fetched_entries.iter(), max_bytes)
    }

    /// Returns the next append for the peer, with entries up to `last_index`, and records it as sent.
    fn build_append(&mut self, context: &mut Context, reader: &LogReader, last_index: u64) -> Option<Append> {
        let (log, time_us) = (context.raft.store(), context.clock.time_us);
        let progress = context.get_progress(self.address.id);
        if progress.matched >= last_index {
            return None;
        }
        let mut previous = log.get_position(progress.next_idx - 1)?;
        let is_probe = progress.state == ProgressState::Probe;
        let has_inflight = if is_probe { progress.paused } else { previous.index > progress.matched };
        let awaited_index = if is_probe { progress.next_idx } else { progress.matched + 1 };
        if self.transit.find_last_index(awaited_index).is_some() {
            self.progress_us = time_us;
        }
        let is_timed_out =
            has_inflight && time_us - self.progress_us >= context.config.timing.retransmit_timeout_us;
        let window_bytes = self
            .window
            .compute_window_bytes(get_window_period(context))
            .min(context.config.max_inflight_bytes);
        let has_window = !progress.is_paused()
            && (is_probe || log.measure_bytes(progress.matched, previous.index) < window_bytes);

        // An append without entries makes the follower acknowledge or reject what was sent before.
        let mut entries = Vec::new();
        if is_timed_out {
            previous = log
                .get_position(self.transit.find_gap_end(awaited_index).min(previous.index))
                .unwrap_or(previous);
        } else {
            if !has_window || (!is_probe && previous.index >= last_index) {
                return None;
            }
            // After a rejection, only the entries that are not in transit are sent again.
            if let Some(sent_index) = self.transit.find_last_index(previous.index + 1) {
                context.get_progress_mut(self.address.id).update_state(sent_index);
                return self.build_append(context, reader, last_index);
            }
            let chunk_bytes = context.config.snapshot_chunk_bytes as u64;
            let is_throttled = self.has_backlog(context);
            if self.is_log_withheld(context) || (is_throttled && !context.permits_bulk_message()) {
                return None;
            }
            // A full disk is only known to have space for one chunk.
            let is_space_low =
                self.disk_credit.is_some_and(|(credit, _)| !credit.has_space(DiskPriority::Growth));
            let max_bytes = if is_throttled || is_space_low { chunk_bytes } else { MAX_APPEND_BYTES };
            entries = self.collect_unsent_entries(context, reader, previous.index + 1, max_bytes)?;
            let end_index = last_index.min(self.transit.find_gap_end(previous.index + 1));
            entries.truncate(end_index.saturating_sub(previous.index) as usize);
            if is_throttled {
                let sent_bytes = entries.iter().map(|entry| entry.0.len() as u64).sum();
                context.record_bulk_message(sent_bytes);
            }
        }
        let lag_bytes = self.measure_lag_bytes(context);
        if is_timed_out || !has_inflight {
            self.progress_us = time_us;
        }
        let progress = context.get_progress_mut(self.address.id);
        if is_probe || !entries.is_empty() {
            progress.update_state(previous.index + entries.len() as u64);
        }
        Some(Append {
            previous,
            commit_index: context.raft.raft_log.committed,
            entries,
            lag_bytes,
            is_removal: false,
        })
    }

    /// Returns entries from `index` on, or `None` while they are being read from the disk.
    fn collect_unsent_entries(
        &mut self,
        context: &mut Context,
        reader: &LogReader,
        index: u64,
        max_bytes: u64,
    ) -> Option<Vec<Entry>> {
        if let Some(entries) = context.raft.store().iter_cached(index) {
            self.fetched_entries.clear();
            return Some(collect_entries(entries, max_bytes));
        }
        let entries = self.collect_fetched_entries(index, max_bytes);
        if !entries.is_empty() {
            return Some(entries);
        }
        self.log_read_us.take_if(|read_us| *read_us <= context.clock.time_us)?;
        context.metrics.log_read_count += 1;
        let (reader, shard, term, peer) =
            (reader.clone(), context.config.shard, context.raft.term, self.address.id);
        context.outbox.start_job(JobKind::ReadLog, move || {
            Ok(Completion::LogRead {
                term,
                peer,
                entries: reader.read_entries(shard, index, LOG_READ_BYTES)?,
            })
        });
        None
    }
}

/// Returns the number of the current period of the append windows. A period exceeds the shard's round trip.
fn get_window_period(context: &Context) -> u64 {
    context.clock.time_us / context.config.timing.election_timeout_us
}

impl Leader {
    /// Makes the leader's peers agree with the membership.
    pub fn update_peers(&mut self, context: &mut Context) {
        self.peers.retain(|&id, _| context.membership.find_member(id).is_some());
        for member in context.membership.iter_members().filter(|member| member.id != context.raft.id) {
            self.peers.entry(member.id).or_insert_with(|| {
                context.detector.watch_follower(member.node, context.clock.time_us);
                // The promotion of a learner needs its heartbeat reply.
                self.heartbeat_us = self.heartbeat_us.min(context.clock.time_us);
                Peer::new(member, context.clock.time_us)
            });
        }
    }

    /// Stops sending entries to `node` until it answers a heartbeat.
    pub fn suspect_follower(&mut self, node: NodeId) {
        let peers = self.peers.values_mut();
        peers.filter(|peer| peer.address.node == node).for_each(|peer| peer.is_disconnected = true);
    }

    pub fn handle_replica_unavailable(&mut self, sender: Address, term: u64) {
        if let Some(peer) = self.find_peer(term, sender.id).filter(|peer| peer.address == sender) {
            peer.is_unavailable = true;
        }
    }

    pub fn handle_log_read(
        &mut self,
        context: &Context,
        term: u64,
        id: ReplicaId,
        entries: Vec<(u64, Bytes)>,
    ) {
        let log = context.raft.store();
        let Some(peer) = self.find_peer(term, id) else {
            return;
        };
        peer.fetched_index = entries.first().map_or(0, |&(index, _)| index);
        peer.fetched_entries = entries
            .into_iter()
            .map(|(index, payload)| (index, Entry(payload)))
            .take_while(|&(index, ref entry)| {
                entry.is_valid() && log.contains_position(EntryPosition { term: entry.get_term(), index })
            })
            .map(|(_, entry)| entry)
            .collect();
        let delay_us =
            if peer.fetched_entries.is_empty() { context.config.timing.retransmit_timeout_us } else { 0 };
        peer.log_read_us = Some(context.clock.time_us + delay_us);
    }

    pub fn send_appends(&mut self, context: &mut Context) {
        // A sole voter wins before its term is durable, and could win the same term again after a crash.
        if self.term != context.writes.durable_term {
            return;
        }
        let last_index = match &context.history.pending {
            Some((index, pending)) if pending.version != context.membership.version => index - 1,
            _ => context.get_last_position().index,
        };
        for peer in self.peers.values_mut() {
            peer.transit.remove_released_appends(context.clock.time_us, context.config.timing.round_trip_us);
            if peer.is_reachable(context.clock.time_us, context.detector.timeout_us)
                && peer.find_snapshot_index(context).is_none()
            {
                while let Some(mut append) = peer.build_append(context, &self.log_reader, last_index) {
                    append.is_removal =
                        self.last_growth_index.is_some_and(|index| append.previous.index >= index);
                    let is_large = append.entries.iter().any(|entry| entry.0.len() > MAX_TURN_ENTRY_BYTES);
                    let guard = peer.transit.track_append(context.clock.time_us, &append);
                    context.outbox.send_tracked_message(
                        peer.address,
                        self.term,
                        &Body::Append(append),
                        guard,
                    );
                    if is_large {
                        // The replies to this heartbeat start the next turn.
                        self.heartbeat_us = context.clock.time_us;
                        return;
                    }
                }
            }
        }
    }

    /// Returns whether the entry at `index` is in transit to the member `id`.
    pub fn is_entry_in_transit(&mut self, context: &Context, id: ReplicaId, index: u64) -> bool {
        self.peers.get_mut(&id).is_some_and(|peer| {
            peer.transit.remove_released_appends(context.clock.time_us, context.config.timing.round_trip_us);
            peer.transit.find_last_index(index).is_some()
        })
    }

    /// Records that `raft` has raised the matched index of `sender` from `matched_index` to `index`.
    pub fn record_acknowledgment(
        &mut self,
        context: &Context,
        sender: Address,
        matched_index: u64,
        index: u64,
    ) {
        let time_us = context.clock.time_us;
        // The first acknowledgment of a term also covers what the follower had before.
        let received_bytes =
            if matched_index == 0 { 0 } else { context.raft.store().measure_bytes(matched_index, index) };
        let (is_healthy, period_number) =
            (self.is_member_healthy(context, sender), get_window_period(context));
        if let Some(peer) = self.peers.get_mut(&sender.id) {
            peer.progress_us = time_us;
            peer.window.record_acknowledgment(period_number, received_bytes);
            if is_healthy {
                peer.catch_up = None;
            } else {
                peer.record_catch_up(time_us, received_bytes);
            }
        }
    }

    /// Returns whether a reply in `header` is from a member to this leadership, and records the contact.
    pub fn accept_follower(&mut self, context: &mut Context, sender: Address, header: Header) -> bool {
        let peer = self.find_peer(header.term, sender.id);
        let Some(peer) = peer.filter(|peer| peer.address == sender) else { return false };
        peer.record_contact(&context.clock, header);
        context.detector.watch_follower(sender.node, context.clock.time_us);
        context.outages.record_reply(sender.node, context.clock.age_us);
        true
    }
}
