//! How a replica joins and leaves its shard.
//!
//! The leader invites each target node that has no member, naming its committed membership. The replica draws a
//! new random id that only the next membership version can add, so a delayed message never admits an id twice.
//! It keeps its log and store, which are valid for a learner whatever was lost from them.
//!
//! A replica deletes its data only when a committed membership has retired its id and does not target its node.

use kuroshio_proto::NodeId;
use kuroshio_storage::{LogRecord, Table, WriteBatch};

use crate::Replica;
use crate::job::{Completion, JobKind};
use crate::membership::{Address, Identity, Membership};
use crate::message::Body;
use crate::outbox::ReplicaOutput;
use crate::records;

const MAX_PEER_COUNT: usize = 32;
/// The interval between the queries of a replica without a leader.
const QUERY_INTERVAL_US: u64 = 1_000_000;
/// The time after which a replica without data that has learned of no membership is closed.
const UNKNOWN_SHARD_TIMEOUT_US: u64 = 30_000_000;

/// The steps of a removal. The store's tombstone is durable before the log removes the shard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Removal {
    AwaitingStore,
    DeletingData,
    DeletingLog,
    Reported,
}

pub(crate) struct Admission {
    /// The nodes that the host named or that sent a message, oldest first.
    peers: Vec<NodeId>,
    query_us: u64,
    /// Whether the log or the store holds anything of the shard, apart from a tombstone.
    pub has_stored_data: bool,
    pub removal: Option<Removal>,
}

impl Admission {
    pub fn new(peers: &[NodeId], has_stored_data: bool) -> Self {
        Self { peers: peers.to_vec(), query_us: 0, has_stored_data, removal: None }
    }

    pub fn record_peer(&mut self, node: NodeId) {
        if !self.peers.contains(&node) {
            self.peers.drain(..self.peers.len().saturating_sub(MAX_PEER_COUNT));
            self.peers.push(node);
        }
    }

    pub fn is_log_writable(&self) -> bool {
        self.has_stored_data && self.removal.is_none()
    }
}

impl Replica {
    /// Adds nodes to ask for the membership. The host passes the shard's members whenever it learns them, because
    /// every node that an isolated replica knows may have left the shard.
    pub fn add_peers(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| self.admission.record_peer(node));
    }

    pub(crate) fn send_membership_notice(&mut self, node: NodeId) {
        let membership = self.history.committed.clone();
        if membership.is_valid() {
            let is_invitation =
                self.leadership.is_some() && membership.target.contains(&node) && !membership.has_node(node);
            self.outbox.send_to_node(
                node,
                self.raft.term,
                &Body::MembershipNotice { membership, is_invitation },
            );
        }
    }

    pub(crate) fn handle_membership_notice(
        &mut self,
        sender: Address,
        membership: Membership,
        is_invitation: bool,
    ) {
        let first_version = membership.version + 1;
        self.adopt_membership(membership);
        self.drop_retired_identity();
        if is_invitation && first_version == self.history.committed.version + 1 {
            if self.identity.first_version.is_none() {
                self.metrics.admission_count += 1;
                self.replace_identity(Some(first_version));
            }
            if self.identity.first_version == Some(first_version) {
                self.writes.hold_message(sender, self.raft.term, Body::Join { first_version });
            }
        }
    }

    fn drop_retired_identity(&mut self) {
        if self.identity.is_retired(&self.history.committed) {
            self.replace_identity(None);
        }
    }

    /// Continues as a replica that has never voted or acknowledged, and so needs no recovery.
    pub(crate) fn replace_identity(&mut self, first_version: Option<u64>) {
        self.become_follower(self.raft.term);
        self.identity = Identity::from_random(self.random.draw_number(), first_version);
        tracing::info!(shard = %self.config.shard, identity = ?self.identity, "replaced the replica id");
        (self.raft.id, self.outbox.sender) = (self.identity.id, self.identity.id);
        self.raft.vote = raft::INVALID_ID;
        self.recovery = Default::default();
        self.follower = Default::default();
        self.store.catch_up_index = None;
        self.writes.drop_held_messages();
        self.process_raft_changes();
    }

    pub(crate) fn advance_admission(&mut self) {
        if self.admission.removal.is_none() {
            self.drop_retired_identity();
            if self.should_leave_shard() {
                tracing::info!(shard = %self.config.shard, "leaving the shard");
                let has_stored_data = self.admission.has_stored_data;
                self.release_held_messages();
                self.admission.removal =
                    Some(if has_stored_data { Removal::AwaitingStore } else { Removal::DeletingLog });
            } else {
                self.query_membership();
            }
        }
        if self.admission.removal == Some(Removal::AwaitingStore) && self.store.write_started_us.is_none() {
            self.admission.removal = Some(Removal::DeletingData);
            self.delete_data();
        }
    }

    fn should_leave_shard(&self) -> bool {
        let (committed, node) = (&self.history.committed, self.config.node);
        // A replica without data was opened for a message, and first learns whether its membership is outdated.
        let earliest_us = match committed.version {
            0 if self.admission.has_stored_data => u64::MAX,
            0 => UNKNOWN_SHARD_TIMEOUT_US,
            _ if self.admission.has_stored_data => 0,
            _ => QUERY_INTERVAL_US,
        };
        self.identity.first_version.is_none()
            && !committed.target.contains(&node)
            && !committed.has_node(node)
            && self.clock.time_us >= earliest_us
    }

    /// Asks for the membership while no leader is heard, because this replica may have been removed.
    fn query_membership(&mut self) {
        let is_isolated =
            self.identity.first_version.is_none() || self.get_leaderless_us() >= QUERY_INTERVAL_US;
        if !is_isolated || self.clock.time_us < self.admission.query_us {
            return;
        }
        self.admission.query_us = self.clock.time_us + QUERY_INTERVAL_US;
        let mut nodes =
            [&self.list_member_nodes()[..], &self.membership.target, &self.admission.peers].concat();
        nodes.sort();
        nodes.dedup();
        for node in nodes.into_iter().filter(|&node| node != self.config.node) {
            self.outbox.send_to_node(node, self.raft.term, &Body::MembershipQuery);
        }
    }

    fn delete_data(&mut self) {
        let (shard, store) = (self.config.shard, self.store.handle.clone());
        let tombstone = records::encode_record(&self.history.committed);
        self.outbox.start_job(JobKind::Snapshot, move || {
            let mut batch = WriteBatch::default();
            records::delete_replicated_tables(&mut batch, shard);
            batch.delete_key(Table::Replica, &records::get_store_state_key(shard));
            batch.put_key(Table::Replica, &records::get_tombstone_key(shard), &tombstone);
            store.write_batch(&batch)?;
            store.flush_writes()?;
            Ok(Completion::DataDeleted)
        });
    }

    pub(crate) fn handle_data_deleted(&mut self) {
        self.admission.removal = Some(Removal::DeletingLog);
        self.writes.push_record(LogRecord::Remove { shard: self.config.shard });
    }

    pub(crate) fn poll_removed(&mut self) -> Option<ReplicaOutput> {
        let is_complete = self.admission.removal == Some(Removal::DeletingLog) && self.writes.is_durable();
        is_complete.then(|| {
            self.admission.removal = Some(Removal::Reported);
            ReplicaOutput::Removed
        })
    }
}
