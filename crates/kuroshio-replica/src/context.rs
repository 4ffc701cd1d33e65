//! The state that outlives a role, and that the replica lends to its current role for one call.

use std::sync::Arc;

use kuroshio_admission::{DiskReservation, NodeBudget};
use kuroshio_proto::{NodeId, Now};
use kuroshio_storage::LogRecord;
use raft::{Progress, Raft, StateRole};

use crate::clock::Clock;
use crate::entry_log::{Entry, EntryLog, EntryPosition};
use crate::failure_detector::FailureDetector;
use crate::liveness::Liveness;
use crate::log_rate::LogRate;
use crate::membership::{Membership, MembershipHistory, ReplicaId};
use crate::message::Body;
use crate::outage::Outages;
use crate::outbox::Outbox;
use crate::snapshot_source::OutgoingSnapshots;
use crate::store::Store;
use crate::throttle::Throttle;
use crate::write_queue::WriteQueue;
use crate::{ReplicaConfig, ReplicaMetrics};

pub(crate) struct Context {
    pub config: ReplicaConfig,
    pub clock: Clock,
    pub budget: Arc<NodeBudget>,
    pub outbox: Outbox,
    pub metrics: ReplicaMetrics,
    /// It has no unstable entries and no messages between two inputs. Only `Replica` steps it, because a step can
    /// end the role.
    pub raft: Raft<EntryLog>,
    pub history: MembershipHistory,
    /// The membership that `raft` uses: the latest of `history`, except on a leader that has not yet made its
    /// proposal durable.
    pub membership: Membership,
    /// See `CatalogView::failure_domains`.
    pub failure_domains: Vec<Vec<NodeId>>,
    /// See `CatalogView::requires_second_voter`.
    pub requires_second_voter: bool,
    /// See `Replica::set_conflicting_history`.
    pub is_conflict_reported: bool,
    /// The age until which the query of another history's voter stops a leader (`recovery::retirement`).
    pub conflict_end_us: u64,
    pub writes: WriteQueue,
    pub store: Store,
    pub detector: FailureDetector,
    pub liveness: Liveness,
    pub log_rate: LogRate,
    /// See `CatalogView::smaller_nodes`.
    pub smaller_nodes: Vec<NodeId>,
    pub outages: Outages,
    pub outgoing_snapshots: OutgoingSnapshots,
    pub throttle: Throttle,
    /// The disk space of the unapplied entries.
    pub entry_reservation: DiskReservation,
}

impl Context {
    pub fn update_time(&mut self, now: Now) {
        self.clock.update_time(now);
        self.outbox.now = now;
    }

    pub fn get_last_position(&self) -> EntryPosition {
        self.raft.store().get_last()
    }

    /// Returns the position of the last committed entry of the log.
    pub fn get_commit_position(&self) -> EntryPosition {
        self.raft.store().get_position(self.raft.raft_log.committed).unwrap_or_default()
    }

    /// Returns whether separate voters have another history of this shard, so that a leader must refuse tenants.
    pub fn has_conflicting_history(&self) -> bool {
        self.is_conflict_reported || self.clock.age_us < self.conflict_end_us
    }

    /// See [`LogRate`].
    pub fn is_shard_busy(&self) -> bool {
        self.log_rate.is_busy(self.clock.age_us)
    }

    pub fn is_voter(&self) -> bool {
        self.membership.has_voter(self.raft.id)
    }

    /// Returns whether a commit would be on one disk, although the shard is meant to have several.
    pub fn lacks_second_voter(&self) -> bool {
        self.membership.lacks_second_voter(self.requires_second_voter)
    }

    pub fn list_member_nodes(&self) -> Vec<NodeId> {
        self.membership.iter_members().map(|member| member.node).collect()
    }

    pub fn get_matched_index(&self, id: ReplicaId) -> u64 {
        self.raft.prs().get(id).map_or(0, |progress| progress.matched)
    }

    pub fn get_progress(&self, id: ReplicaId) -> &Progress {
        self.raft.prs().get(id).unwrap_or_else(|| panic!("the peer {id} has no progress"))
    }

    pub fn get_progress_mut(&mut self, id: ReplicaId) -> &mut Progress {
        self.raft.mut_prs().get_mut(id).unwrap_or_else(|| panic!("the peer {id} has no progress"))
    }

    /// Appends `entry` to the leader's log, and returns its index.
    pub fn propose_entry(&mut self, entry: Entry) -> u64 {
        assert_eq!(
            (self.raft.state, self.raft.term),
            (StateRole::Leader, entry.get_term()),
            "only the leader of its term proposes an entry"
        );
        let index = self.get_last_position().index + 1;
        self.raft.raft_log.append(&[entry.into_raft_entry(index)]);
        self.write_entries();
        index
    }

    /// Moves the unstable entries of `raft` to the log and its write queue.
    pub fn write_entries(&mut self) {
        let unstable = &mut self.raft.raft_log.unstable;
        let Some(last_index) = unstable.entries.last().map(|entry| entry.index) else { return };
        assert!(
            unstable.offset > self.store.applied.index,
            "entry {} would replace an entry up to the applied {:?}",
            unstable.offset,
            self.store.applied
        );
        self.history.truncate_from(unstable.offset);
        (unstable.offset, unstable.entries_size) = (last_index + 1, 0);
        for raft::eraftpb::Entry { term, index, data, .. } in std::mem::take(&mut unstable.entries) {
            let entry = if data.is_empty() { Entry::new_empty(term) } else { Entry(data) };
            if let Some(membership) = entry.decode_membership() {
                self.history.append_entry(index, membership);
            }
            self.log_rate.record_entry(self.clock.age_us, entry.0.len());
            let record = LogRecord::Entry { shard: self.config.shard, index, payload: entry.0.clone() };
            self.writes.push_entry(EntryPosition { term, index }, record);
            self.raft.mut_store().append_entry(index, entry);
        }
    }

    /// Sends the committed membership. From a leader, that invites a target node which has no member.
    pub fn send_membership_notice(&mut self, node: NodeId, is_leader: bool) {
        let membership = self.history.committed.clone();
        if membership.is_valid() {
            let is_invitation = is_leader && membership.target.contains(&node) && !membership.has_node(node);
            self.outbox.send_to_node(
                node,
                self.raft.term,
                &Body::MembershipNotice { membership, is_invitation },
            );
        }
    }
}
