//! How a replica joins and leaves its shard.
//!
//! The leader invites each target node that has no member, naming its committed membership. The replica draws a
//! new random id that only the next membership version can add, so a delayed message never admits an id twice.
//! It keeps its log and store, which are valid for a learner whatever was lost from them.
//!
//! A replica deletes its data only when a committed membership has retired its id and does not target its node, and
//! a voter has shown that no override separates that membership from the log (`recovery::retained_data`).

use kuroshio_proto::NodeId;
use kuroshio_storage::{LogRecord, Table, WriteBatch};
use rand::Rng;

use crate::Replica;
use crate::entry_log::EntryPosition;
use crate::job::{Completion, JobKind};
use crate::membership::{Address, Identity, Membership};
use crate::message::Body;
use crate::outbox::ReplicaOutput;
use crate::records;
use crate::role::{Removal, RoleState};

const MAX_PEER_COUNT: usize = 32;
/// The interval between the queries of a replica without a leader.
const QUERY_INTERVAL_US: u64 = 1_000_000;
/// The time after which a replica without data that has learned of no membership is closed.
const UNKNOWN_SHARD_TIMEOUT_US: u64 = 30_000_000;

pub(super) struct Lifecycle {
    /// The nodes that the host named or that sent a message, oldest first.
    peers: Vec<NodeId>,
    query_us: u64,
    /// The membership of the last invitation that matched the committed version.
    invitation: Option<Membership>,
    /// Whether the log or the store holds anything of the shard, apart from a tombstone.
    pub has_stored_data: bool,
    /// The version of the committed membership at the opening.
    opened_version: u64,
    /// The newest entry of the log that a leader has confirmed to be committed.
    pub confirmed_position: Option<EntryPosition>,
    /// The entry that a leader has last refused to confirm. It affects only the status.
    pub refused_position: Option<EntryPosition>,
    /// The version and the term of the last notice in which a voter of the committed membership sent that membership.
    pub voter_notice: Option<(u64, u64)>,
}

impl Lifecycle {
    pub fn new(peers: &[NodeId], has_stored_data: bool, opened_version: u64) -> Self {
        Self {
            peers: peers.to_vec(),
            query_us: 0,
            invitation: None,
            has_stored_data,
            opened_version,
            confirmed_position: None,
            refused_position: None,
            voter_notice: None,
        }
    }

    pub fn record_peer(&mut self, node: NodeId) {
        if !self.peers.contains(&node) {
            self.peers.drain(..self.peers.len().saturating_sub(MAX_PEER_COUNT));
            self.peers.push(node);
        }
    }
}

impl Replica {
    pub(super) fn handle_membership_notice(
        &mut self,
        sender: Address,
        term: u64,
        membership: Membership,
        is_invitation: bool,
    ) {
        if self.reject_foreign_membership(&membership) {
            return;
        }
        if is_invitation && membership.get_generation() < self.context.history.committed.get_generation() {
            return self.context.send_membership_notice(sender.node, false);
        }
        let first_version = membership.version + 1;
        self.adopt_membership(membership.clone());
        self.drop_retired_identity();
        self.record_possible_loss(term);
        if membership.version == self.context.history.committed.version && membership.has_voter(sender.id) {
            self.lifecycle.voter_notice = Some((membership.version, term));
        }
        if is_invitation && first_version == self.context.history.committed.version + 1 {
            // The sole voters of two overrides may have equal versions, and must not both add one id.
            let has_other_invitation = self.identity.first_version == Some(first_version)
                && self.lifecycle.invitation.as_ref().is_some_and(|previous| {
                    previous.version == membership.version && *previous != membership
                });
            self.lifecycle.invitation = Some(membership);
            if has_other_invitation || (self.identity.first_version.is_none() && self.handover.is_none()) {
                self.context.metrics.admission_count += 1;
                self.replace_identity(Some(first_version));
            }
            if self.identity.first_version == Some(first_version) {
                let committed = self.find_last_protected_entry(term);
                self.context.writes.hold_message(
                    sender,
                    self.context.raft.term,
                    Body::Join { first_version, committed },
                );
            }
        }
    }

    fn drop_retired_identity(&mut self) {
        if self.identity.is_retired(&self.context.history.committed) {
            self.replace_identity(None);
        }
    }

    /// Continues as a replica that has never voted or acknowledged, and so needs no recovery.
    pub(super) fn replace_identity(&mut self, first_version: Option<u64>) {
        self.become_follower(self.context.raft.term);
        self.identity = Identity::from_random(self.random.random(), first_version);
        tracing::info!(shard = %self.context.config.shard, identity = ?self.identity, "replaced the replica id");
        (self.context.raft.id, self.context.outbox.sender) = (self.identity.id, self.identity.id);
        self.context.raft.vote = raft::INVALID_ID;
        self.recovery = Default::default();
        self.role.enter_role(RoleState::new_follower());
        self.context.store.catch_up_index = None;
        self.context.writes.drop_held_messages();
        self.process_raft_changes();
    }

    /// Leaves the shard and deletes its data. The host calls it once the catalog has recorded the end of the whole shard.
    pub fn discard_shard(&mut self) {
        if self.role.is_removing() {
            return;
        }
        tracing::info!(shard = %self.context.config.shard, "leaving the shard");
        if self.context.raft.state != raft::StateRole::Follower {
            self.become_follower(self.context.raft.term);
        }
        if self.role.is_recovering() {
            self.recovery = Default::default();
            self.role.enter_role(RoleState::new_follower());
        }
        // This node may be the last that knows its removal to be committed, so it stores that even without any data.
        let needs_tombstone = self.lifecycle.has_stored_data
            || self.context.history.committed.version > self.lifecycle.opened_version;
        self.release_held_messages();
        let removal = if needs_tombstone { Removal::AwaitingStore } else { Removal::DeletingLog };
        self.role.enter_role(RoleState::Removing(removal));
    }

    /// Returns whether the shard still lacks the voter that replaces this complete copy. The controller may then prefer it.
    pub(super) fn awaits_readmission(&self) -> bool {
        let committed = &self.context.history.committed;
        committed.voters.len() < committed.target.len()
            && self.rollback_guard.placement.nodes.contains(&self.context.config.node)
            && self.context.get_last_position().index > 0
            && !self.context.store.is_installing
            && !self.context.config.disk_budget.is_full()
    }

    pub(super) fn advance_lifecycle(&mut self) {
        if !self.role.is_removing() {
            self.drop_retired_identity();
            if self.is_removed_from_shard()
                && !self.awaits_history_confirmation()
                && !self.awaits_readmission()
            {
                self.discard_shard();
            } else {
                self.query_membership();
            }
        }
        if let RoleState::Removing(removal @ Removal::AwaitingStore) = &mut self.role
            && self.context.store.write_started_us.is_none()
            && self.context.config.disk_budget.can_flush()
        {
            *removal = Removal::DeletingData;
            self.delete_data();
        }
    }

    pub(super) fn is_removed_from_shard(&self) -> bool {
        let (committed, node) = (&self.context.history.committed, self.context.config.node);
        // A replica without data was opened for a message, and first learns whether its membership is outdated.
        let earliest_us = match committed.version {
            0 if self.lifecycle.has_stored_data => u64::MAX,
            0 => UNKNOWN_SHARD_TIMEOUT_US,
            _ if self.lifecycle.has_stored_data => 0,
            _ => QUERY_INTERVAL_US,
        };
        // The voters may count on a replica that this node has lost, so it stays open and keeps the node from being ready.
        let placement = &self.rollback_guard.placement;
        let may_be_member = placement.revision > committed.revision && placement.nodes.contains(&node);
        self.identity.first_version.is_none()
            && committed.excludes_node(node)
            && !may_be_member
            && self.context.clock.time_us >= earliest_us
    }

    /// Asks for the membership while no leader is heard, because this replica may have been removed.
    fn query_membership(&mut self) {
        let is_isolated =
            self.identity.first_version.is_none() || self.get_leaderless_us() >= QUERY_INTERVAL_US;
        if !is_isolated || self.context.clock.time_us < self.lifecycle.query_us {
            return;
        }
        self.lifecycle.query_us = self.context.clock.time_us + QUERY_INTERVAL_US;
        let mut nodes =
            [&self.context.list_member_nodes()[..], &self.context.membership.target, &self.lifecycle.peers]
                .concat();
        nodes.sort();
        nodes.dedup();
        nodes.retain(|&node| node != self.context.config.node);
        for node in nodes {
            self.context.outbox.send_to_node(node, self.context.raft.term, &Body::MembershipQuery);
            self.send_history_query(node);
        }
    }

    fn delete_data(&mut self) {
        let (shard, store) = (self.context.config.shard, self.context.store.handle.clone());
        let tombstone = records::encode_record(&self.context.history.committed);
        self.context.outbox.start_job(JobKind::Snapshot, move || {
            let mut batch = WriteBatch::default();
            records::delete_replicated_tables(&mut batch, shard);
            batch.delete_key(Table::Replica, &records::get_store_state_key(shard));
            batch.put_key(Table::Replica, &records::get_tombstone_key(shard), &tombstone);
            store.write_batch(&batch)?;
            store.flush_writes()?;
            Ok(Completion::DataDeleted)
        });
    }

    pub(super) fn handle_data_deleted(&mut self) {
        let RoleState::Removing(removal) = &mut self.role else {
            panic!("the data was deleted in the role {}, expected Removing", self.role.get_name());
        };
        *removal = Removal::DeletingLog;
        self.context.writes.push_record(LogRecord::Remove { shard: self.context.config.shard });
    }

    pub(super) fn poll_removed(&mut self) -> Option<ReplicaOutput> {
        let RoleState::Removing(removal @ Removal::DeletingLog) = &mut self.role else { return None };
        self.context.writes.is_durable().then(|| {
            *removal = Removal::Reported;
            ReplicaOutput::Removed
        })
    }
}
