//! The sending side of replication.
//!
//! The leader sends entries before its own fsync, many at a time, within a window of bytes per follower. The
//! commit index travels on the next append or heartbeat. Entries that have left the cache are read from the log.

mod append_window;

use std::collections::VecDeque;

use bytes::Bytes;
use kuroshio_proto::{NodeId, Now};
use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};

use self::append_window::AppendWindow;
use crate::Replica;
use crate::catch_up::{CatchUp, THROTTLED_CHUNK_COUNT};
use crate::clock::Clock;
use crate::entry_log::{Entry, EntryPosition, collect_entries};
use crate::job::{Completion, JobKind};
use crate::membership::{Address, ReplicaId};
use crate::message::{Append, Body, Heartbeat, HeartbeatReply, InstallState};

pub(crate) const MAX_INFLIGHT_MESSAGE_COUNT: usize = 4096;
const MAX_APPEND_BYTES: u64 = 1 << 20;
const LOG_READ_BYTES: usize = 4 << 20;

/// What the leader knows of another member, in addition to `raft::Progress`.
pub(crate) struct Peer {
    pub address: Address,
    /// The time of the last reply, or of the creation of this value.
    pub contact_us: u64,
    /// The peer's wall clock at its last reply, with the local monotonic time of receipt.
    pub wall_clock: Option<Now>,
    pub answered_round: u64,
    pub can_lead: bool,
    pub storage_delay_us: u64,
    pub is_disk_full: bool,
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
    window: AppendWindow,
    /// The time of the last acknowledgment, or of the last append that was sent with none in flight.
    progress_us: u64,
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
            wall_clock: None,
            answered_round: 0,
            can_lead: false,
            storage_delay_us: 0,
            is_disk_full: false,
            is_quiescent: false,
            stop_round: None,
            is_unavailable: false,
            is_disconnected: false,
            install: InstallState::None,
            installed_round: 0,
            catch_up: None,
            window: AppendWindow::default(),
            progress_us: time_us,
            fetched_entries: VecDeque::new(),
            fetched_index: 0,
            log_read_us: Some(0),
        }
    }

    pub fn record_contact(&mut self, clock: &Clock, wall_ms: u64) {
        (self.contact_us, self.is_unavailable, self.is_disconnected) = (clock.time_us, false, false);
        self.wall_clock = Some(Now { wall_ms, ..clock.now });
    }

    /// Returns whether the peer is presumed to receive messages.
    pub fn is_reachable(&self, time_us: u64, timeout_us: u64) -> bool {
        !self.is_unavailable && !self.is_disconnected && time_us - self.contact_us < timeout_us
    }

    fn record_install(&mut self, time_us: u64, install: InstallState) {
        use InstallState::Receiving;
        match (std::mem::replace(&mut self.install, install), install) {
            (Receiving { received_bytes: previous_bytes, .. }, Receiving { received_bytes, .. })
                if received_bytes > previous_bytes =>
            {
                self.record_catch_up(time_us, received_bytes - previous_bytes)
            }
            (InstallState::None | InstallState::Interrupted, Receiving { .. }) => {
                self.record_catch_up(time_us, 0)
            }
            _ => {}
        }
    }

    /// Returns the fetched entries from `index` on, and drops the earlier ones.
    fn collect_fetched_entries(&mut self, index: u64, max_bytes: u64) -> Vec<Entry> {
        let stale_count = index.checked_sub(self.fetched_index).map_or(usize::MAX, |count| count as usize);
        self.fetched_entries.drain(..stale_count.min(self.fetched_entries.len()));
        self.fetched_index = index;
        collect_entries(self.fetched_entries.iter(), max_bytes)
    }
}

impl Replica {
    /// Makes the leader's peers agree with the membership.
    pub(crate) fn update_peers(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.peers.retain(|&id, _| self.membership.find_member(id).is_some());
        for member in self.membership.iter_members().filter(|member| member.id != self.raft.id) {
            leadership.peers.entry(member.id).or_insert_with(|| {
                self.detector.watch_follower(member.node, self.clock.time_us);
                Peer::new(member, self.clock.time_us)
            });
        }
    }

    pub(crate) fn find_peer(&mut self, term: u64, id: ReplicaId) -> Option<&mut Peer> {
        self.leadership.as_mut()?.find_peer(term, id)
    }

    pub(crate) fn get_matched_index(&self, id: ReplicaId) -> u64 {
        self.raft.prs().get(id).map_or(0, |progress| progress.matched)
    }

    /// Returns the number of the current period of the append windows. A period exceeds the shard's round trip.
    fn get_window_period(&self) -> u64 {
        self.clock.time_us / self.config.timing.election_timeout_us
    }

    /// Stops sending entries to `node` until it answers a heartbeat.
    pub(crate) fn suspect_follower(&mut self, node: NodeId) {
        let peers = self.leadership.iter_mut().flat_map(|leadership| leadership.peers.values_mut());
        peers.filter(|peer| peer.address.node == node).for_each(|peer| peer.is_disconnected = true);
    }

    pub(crate) fn handle_append_accepted(&mut self, sender: Address, index: u64) {
        let progress = self.raft.mut_prs().get_mut(sender.id).expect("every peer has a progress");
        // `raft` ends a probe only if the matched index increases, which a probe without entries may not cause.
        if progress.state == ProgressState::Probe
            && index == progress.matched
            && index + 1 == progress.next_idx
        {
            progress.become_replicate();
        }
        if index <= self.get_matched_index(sender.id) || index > self.get_last_position().index {
            return;
        }
        let (term, time_us) = (self.raft.term, self.clock.time_us);
        let matched_index = self.get_matched_index(sender.id);
        self.step_raft(sender, term, MessageType::MsgAppendResponse, Message { index, ..Default::default() });
        // The first acknowledgment of a term also covers what the follower had before.
        let received_bytes =
            if matched_index == 0 { 0 } else { self.raft.store().measure_bytes(matched_index, index) };
        let (is_healthy, period_number) = (self.is_member_healthy(sender), self.get_window_period());
        if let Some(peer) = self.find_peer(term, sender.id) {
            peer.progress_us = time_us;
            peer.window.record_acknowledgment(period_number, received_bytes);
            if is_healthy {
                peer.catch_up = None;
            } else {
                peer.record_catch_up(time_us, received_bytes);
            }
        }
    }

    pub(crate) fn handle_append_rejected(&mut self, sender: Address, index: u64, hint: EntryPosition) {
        let matched_index = self.get_matched_index(sender.id);
        if index <= matched_index || index > self.get_last_position().index {
            return;
        }
        let message = Message {
            index,
            reject: true,
            reject_hint: hint.index,
            log_term: hint.term,
            ..Default::default()
        };
        self.step_raft(sender, self.raft.term, MessageType::MsgAppendResponse, message);
        // `raft` 0.7.0 lets a delayed rejection move the next index to or below the matched one.
        if let Some(progress) = self.raft.mut_prs().get_mut(sender.id) {
            progress.next_idx = progress.next_idx.max(matched_index + 1);
        }
    }

    pub(crate) fn handle_heartbeat_reply(&mut self, sender: Address, reply: HeartbeatReply) {
        let Some(leadership) = &mut self.leadership else { return };
        if let Some(peer) = leadership.peers.get_mut(&sender.id)
            && (peer.answered_round + 1..=leadership.round).contains(&reply.round)
        {
            (peer.answered_round, peer.can_lead) = (reply.round, reply.can_lead);
            (peer.is_disk_full, peer.storage_delay_us) = (reply.is_disk_full, reply.storage_delay_us);
            peer.is_quiescent = reply.is_quiescent;
            peer.stop_round = reply.is_stopping.then(|| peer.stop_round.unwrap_or(leadership.round));
            if reply.round > peer.installed_round {
                peer.record_install(self.clock.time_us, reply.install);
            }
        }
    }

    pub(crate) fn handle_replica_unavailable(&mut self, sender: Address, term: u64) {
        if let Some(peer) = self.find_peer(term, sender.id).filter(|peer| peer.address == sender) {
            peer.is_unavailable = true;
        }
    }

    pub(crate) fn handle_log_read(&mut self, term: u64, id: ReplicaId, entries: Vec<(u64, Bytes)>) {
        let log = self.raft.store();
        let Some(peer) = self.leadership.as_mut().and_then(|leadership| leadership.find_peer(term, id))
        else {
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
            if peer.fetched_entries.is_empty() { self.config.timing.retransmit_timeout_us } else { 0 };
        peer.log_read_us = Some(self.clock.time_us + delay_us);
    }

    pub(crate) fn send_appends(&mut self) {
        // A sole voter wins before its term is durable, and could win the same term again after a crash.
        let Some(mut leadership) =
            self.leadership.take_if(|leadership| leadership.term == self.writes.durable_term)
        else {
            return;
        };
        let last_index = match &self.history.pending {
            Some((index, pending)) if pending.version != self.membership.version => index - 1,
            _ => self.get_last_position().index,
        };
        for peer in leadership.peers.values_mut() {
            if peer.is_reachable(self.clock.time_us, self.detector.timeout_us)
                && self.find_snapshot_index(peer).is_none()
            {
                while let Some(append) = self.build_append(peer, last_index) {
                    self.outbox.send_message(peer.address, leadership.term, &Body::Append(append));
                }
            }
        }
        self.leadership = Some(leadership);
    }

    /// Returns the next append for `peer`, with entries up to `last_index`, and records it as sent.
    fn build_append(&mut self, peer: &mut Peer, last_index: u64) -> Option<Append> {
        let (log, time_us) = (self.raft.store(), self.clock.time_us);
        let progress = self.raft.prs().get(peer.address.id).expect("every peer has a progress");
        if progress.matched >= last_index {
            return None;
        }
        let previous = log.get_position(progress.next_idx - 1)?;
        let is_probe = progress.state == ProgressState::Probe;
        let has_inflight = if is_probe { progress.paused } else { previous.index > progress.matched };
        let is_timed_out =
            has_inflight && time_us - peer.progress_us >= self.config.timing.retransmit_timeout_us;
        let window_bytes =
            peer.window.compute_window_bytes(self.get_window_period()).min(self.config.max_inflight_bytes);
        let has_window = !progress.is_paused()
            && (is_probe || log.measure_bytes(progress.matched, previous.index) < window_bytes);

        // An append without entries makes the follower acknowledge or reject what was sent before.
        let mut entries = Vec::new();
        if !is_timed_out {
            if !has_window || (!is_probe && previous.index >= last_index) {
                return None;
            }
            let chunk_bytes = self.config.snapshot_chunk_bytes as u64;
            let is_throttled = log.measure_bytes(previous.index, self.raft.raft_log.committed)
                > THROTTLED_CHUNK_COUNT * chunk_bytes;
            if is_throttled && !self.throttle.permits_sending(time_us, log) {
                return None;
            }
            let max_bytes = if is_throttled { chunk_bytes } else { MAX_APPEND_BYTES };
            entries = self.collect_unsent_entries(peer, previous.index + 1, max_bytes)?;
            entries.truncate(last_index.saturating_sub(previous.index) as usize);
            if is_throttled {
                let sent_bytes = entries.iter().map(|entry| entry.0.len() as u64).sum();
                self.throttle.record_sending(time_us, self.raft.store(), sent_bytes);
            }
        }
        if is_timed_out || !has_inflight {
            peer.progress_us = time_us;
        }
        let progress = self.raft.mut_prs().get_mut(peer.address.id).expect("every peer has a progress");
        if is_probe || !entries.is_empty() {
            progress.update_state(previous.index + entries.len() as u64);
        }
        Some(Append { previous, commit_index: self.raft.raft_log.committed, entries })
    }

    /// Returns entries from `index` on, or `None` while they are being read from the disk.
    fn collect_unsent_entries(&mut self, peer: &mut Peer, index: u64, max_bytes: u64) -> Option<Vec<Entry>> {
        if let Some(entries) = self.raft.store().iter_cached(index) {
            peer.fetched_entries.clear();
            return Some(collect_entries(entries, max_bytes));
        }
        let entries = peer.collect_fetched_entries(index, max_bytes);
        if !entries.is_empty() {
            return Some(entries);
        }
        peer.log_read_us.take_if(|read_us| *read_us <= self.clock.time_us)?;
        self.metrics.log_read_count += 1;
        let (reader, shard, term, peer) =
            (self.log_reader.clone(), self.config.shard, self.raft.term, peer.address.id);
        self.outbox.start_job(JobKind::ReadLog, move || {
            Ok(Completion::LogRead {
                term,
                peer,
                entries: reader.read_entries(shard, index, LOG_READ_BYTES)?,
            })
        });
        None
    }

    pub(crate) fn send_heartbeats(&mut self) {
        let time_us = self.clock.time_us;
        if self.leadership.as_ref().is_none_or(|leadership| time_us < leadership.heartbeat_us) {
            return;
        }
        self.store.releasable_index = self.get_releasable_index().min(self.raft.raft_log.committed);
        let is_quiescent = self.leadership.as_ref().is_some_and(|leadership| self.can_quiesce(leadership));
        let Some(mut leadership) = self.leadership.take() else { return };
        leadership.round += 1;
        leadership.round_started_us = time_us;
        let timing = self.config.timing;
        // Quiescent followers need another round only if this one is lost, and between regions it outlasts the interval.
        let awaits_replies = is_quiescent && leadership.peers.values().all(|peer| peer.is_quiescent);
        let reply_timeout_us = if awaits_replies { timing.retransmit_timeout_us } else { 0 };
        leadership.heartbeat_us = time_us + timing.heartbeat_interval_us.max(reply_timeout_us);
        let commit_index = self.raft.raft_log.committed;
        let matched_indexes = leadership.peers.keys().map(|&id| self.get_matched_index(id));
        // A member that was removed as dead returns with its data, and needs the log from where it left.
        let absent_index = self.membership.iter_absent_nodes().next().map(|_| self.store.replicated_index);
        self.store.replicated_index = matched_indexes.chain(absent_index).fold(commit_index, u64::min);
        let late_us = timing.heartbeat_interval_us + timing.retransmit_timeout_us;
        for peer in leadership.peers.values() {
            if time_us - peer.contact_us >= late_us {
                self.outbox.mark_urgent(peer.address.node, self.clock.age_us);
            }
            let heartbeat = Heartbeat {
                round: leadership.round,
                commit_index: commit_index.min(self.get_matched_index(peer.address.id)),
                leader_commit_index: (commit_index >= leadership.first_index).then_some(commit_index),
                replicated_index: self.store.replicated_index,
                releasable_index: self.store.releasable_index,
                is_quiescent,
                permits_stop: peer.stop_round.is_some_and(|round| self.permits_stop(&leadership, round)),
            };
            self.outbox.send_message(peer.address, leadership.term, &Body::Heartbeat(heartbeat));
        }
        self.leadership = Some(leadership);
    }
}
