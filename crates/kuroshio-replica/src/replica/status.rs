//! What a replica reports to its host.

use kuroshio_pipeline::PipelineMetrics;
use kuroshio_proto::{EntryPosition, NodeId};
use kuroshio_state::DatabaseLoad;
use raft::StateRole;

use crate::leader::Leader;
use crate::membership::{Address, list_nodes};
use crate::message::InstallState;
use crate::role::RoleState;
use crate::{MissingEvidence, Replica};

/// The part that a replica plays in its shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// It has started, and waits for the other voters to answer its `Recover`.
    Recovering,
    /// It is no member, and waits for a leader to admit it.
    Joining,
    /// It receives the log and does not count toward a quorum.
    Learner,
    /// It is a voter that follows a leader or waits for one.
    Follower,
    /// It requests votes or pre-votes.
    Candidate,
    /// It leads the shard.
    Leader,
    /// It has left the shard, and deletes its data.
    Removing,
}

/// The state of a replica.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReplicaStatus {
    /// The part that it plays.
    pub role: Role,
    /// The Raft id, which changes when the replica is readmitted.
    pub replica_id: u64,
    /// The Raft term.
    pub term: u64,
    /// The leader's node, if it is known.
    pub leader: Option<NodeId>,
    /// The nodes of the voters and learners.
    pub members: Vec<NodeId>,
    /// The nodes of the voters.
    pub voters: Vec<NodeId>,
    /// In a joint membership, the voters before it. A quorum is then a majority of them and a majority of the target.
    pub previous_voters: Vec<NodeId>,
    /// Whether the replica has caught up with a leader, still hears from one, and is a voter or a learner whose promotion
    /// waits for another node.
    pub is_ready: bool,
    /// Whether the store holds an incomplete snapshot.
    pub is_installing_snapshot: bool,
    /// The uncompressed size of that snapshot so far.
    pub snapshot_bytes: u64,
    /// Whether it waits for the disk space for a snapshot. The disk is above its reserve once it has deleted a partial copy.
    pub lacks_snapshot_space: bool,
    /// The nodes whose answer the recovery needs.
    pub waiting_for: Vec<NodeId>,
    /// Whether the log lacks an entry that a watermark or the catalog shows to be committed.
    pub lacks_commits: bool,
    /// What the recovery lacks apart from `waiting_for`.
    pub missing_evidence: Option<MissingEvidence>,
    /// Whether it has restarted, and has no conclusive read of its remote watermark.
    pub lacks_remote_watermark: bool,
    /// Whether the host must read the remote watermark for a recovery.
    pub needs_remote_watermark: bool,
    /// On a leader, whether a database waits for the catalog's confirmation of its route.
    pub has_unconfirmed_routes: bool,
    /// On a leader, how it treats such databases, if the catalog is lost or its answer is overdue.
    pub unconfirmed_access: Option<kuroshio_pipeline::UnconfirmedAccess>,
    /// Whether an override has retired it or would do so, and no leader has confirmed that the shard has its commits.
    pub retains_overridden_data: bool,
    /// Whether it is removed, knows of no override, and waits for the leader's confirmation to delete its data.
    pub awaits_deletion: bool,
    /// The nodes that may be the voters of another history. The host finds out whether they serve the shard.
    pub foreign_voters: Vec<NodeId>,
    /// Whether its id is not among the voters that it knows.
    pub lacks_vote: bool,
    /// Whether a leader refuses tenants' commits, because it is the only voter.
    pub lacks_second_voter: bool,
    /// On a leader, the members and target nodes that do not answer or have not caught up.
    pub unhealthy_members: Vec<NodeId>,
    /// On a leader, whether another voter could take over.
    pub has_successor: bool,
    /// After `Replica::begin_handover`, whether no dead member remains that could be removed before the stop.
    pub can_stop: bool,
    /// The index up to which the log is truncated.
    pub compacted_index: u64,
    /// The index of the last entry.
    pub last_index: u64,
    /// The term of that entry.
    pub last_term: u64,
    /// The highest index that is known to be committed.
    pub commit_index: u64,
    /// On a leader, the position of that entry, for the remote watermarks. With `lacks_second_voter` it is `None`, because
    /// such a leader acknowledges nothing, and a quorum may still reject its history.
    pub led_position: Option<EntryPosition>,
    /// The index of the last entry that the store reflects.
    pub applied_index: u64,
}

/// The counters and gauges of a replica. Counters begin at zero when it is opened.
#[derive(Debug, Clone, Default)]
pub struct ReplicaMetrics {
    /// Pre-vote rounds and transfers that this replica started as a candidate.
    pub campaign_count: u64,
    /// Elections won.
    pub leadership_count: u64,
    /// Epochs that this leader ended because of a stalled job, fsync or apply.
    pub stall_count: u64,
    /// Liveness probes of a leader or follower whose messages had stopped.
    pub liveness_probe_count: u64,
    /// Transfers that this leader began because its node was slow.
    pub slow_transfer_count: u64,
    /// Recovery rounds completed.
    pub recovery_count: u64,
    /// Replica ids under which it asked to be admitted.
    pub admission_count: u64,
    /// Memberships proposed.
    pub membership_change_count: u64,
    /// Memberships that it appended as the survivor of a lost quorum.
    pub imposed_membership_count: u64,
    /// Requests refused because they waited too long for the leader's CPU.
    pub shed_request_count: u64,
    /// Reads and feed requests that it answered without leading.
    pub follower_read_count: u64,
    /// Those of them that had a read index.
    pub confirmed_follower_read_count: u64,
    /// Reads and feed requests that it accepted without leading, and then redirected.
    pub redirected_follower_read_count: u64,
    /// Read indexes requested.
    pub read_index_count: u64,
    /// Apply jobs completed.
    pub apply_count: u64,
    /// Truncations of the log.
    pub compaction_count: u64,
    /// Reads of the log for a follower that lags.
    pub log_read_count: u64,
    /// Snapshot transfers started.
    pub sent_snapshot_count: u64,
    /// Snapshots installed.
    pub installed_snapshot_count: u64,
    /// The size of the chunks sent, as a leader or a follower.
    pub sent_snapshot_bytes: u64,
    /// The size of the chunks received, without duplicates.
    pub received_snapshot_bytes: u64,
    /// Sources of a snapshot whose requests went to another source.
    pub replaced_source_count: u64,
    /// Appends that arrived before their predecessor.
    pub reordered_append_count: u64,
    /// Messages sent.
    pub sent_message_count: u64,
    /// Messages dropped as malformed.
    pub invalid_message_count: u64,
    /// The size of the retained entries.
    pub log_bytes: u64,
    /// The size of the entries that are not applied.
    pub unapplied_bytes: u64,
    /// On a leader, the entries that its slowest member has not acknowledged.
    pub replication_lag_entry_count: u64,
    /// Epochs that ended and dropped their speculative state.
    pub discard_count: u64,
    /// Bundles that were evaluated and not yet durable when their epoch ended.
    pub discarded_bundle_count: u64,
    /// The metrics of the current epoch, on a leader.
    pub pipeline: Option<PipelineMetrics>,
    /// The sums of the counters of the epochs that have ended.
    ended_pipelines: PipelineMetrics,
}

impl ReplicaMetrics {
    /// Returns the pipeline's counters over all epochs, with the gauges of the current one.
    pub fn sum_pipeline_metrics(&self) -> PipelineMetrics {
        self.pipeline.unwrap_or_default().add_counters(&self.ended_pipelines)
    }

    pub(crate) fn record_discard(&mut self, pipeline: &PipelineMetrics) {
        self.discard_count += 1;
        self.discarded_bundle_count += pipeline.speculated_bundle_count;
        self.ended_pipelines = self.ended_pipelines.add_counters(pipeline);
    }
}

impl Replica {
    /// Returns the id of this replica's shard.
    pub fn get_shard(&self) -> kuroshio_proto::ShardId {
        self.context.config.shard
    }

    /// Returns the part that the replica plays.
    pub fn get_role(&self) -> Role {
        match self.role {
            RoleState::Removing(_) => Role::Removing,
            RoleState::Recovering(_) => Role::Recovering,
            RoleState::Leader(_) => Role::Leader,
            RoleState::Candidate => Role::Candidate,
            RoleState::Follower(_) if self.context.raft.state == StateRole::PreCandidate => Role::Candidate,
            RoleState::Follower(_) if self.context.is_voter() => Role::Follower,
            RoleState::Follower(_) if self.context.membership.find_member(self.context.raft.id).is_some() => {
                Role::Learner
            }
            RoleState::Follower(_) => Role::Joining,
        }
    }

    /// Returns the state of the replica.
    pub fn get_status(&self) -> ReplicaStatus {
        let has_recent_leader =
            self.get_leaderless_us() < 2 * self.context.detector.timeout_us || self.is_leader_busy();
        let is_admitted = self.context.is_voter()
            || matches!(&self.role, RoleState::Follower(follower) if follower.is_promotion_deferred);
        let is_removal_imminent =
            matches!(&self.role, RoleState::Follower(follower) if follower.is_removal_imminent);
        let leader = self.role.as_leader();
        let unhealthy_peers = self
            .iter_peers()
            .filter(|&peer| leader.is_some_and(|leader| !leader.is_member_healthy(&self.context, peer)));
        let absent_nodes = self.context.membership.iter_absent_nodes().filter(|_| self.role.is_leader());
        let catalog_nodes =
            self.get_awaited_catalog_nodes().iter().copied().filter(|&node| node != self.context.config.node);
        ReplicaStatus {
            role: self.get_role(),
            replica_id: self.context.raft.id,
            term: self.context.raft.term,
            leader: self.get_leader(),
            members: self.context.list_member_nodes(),
            voters: list_nodes(&self.context.membership.voters),
            previous_voters: list_nodes(&self.context.membership.previous_voters),
            is_ready: self.context.is_caught_up() && is_admitted && has_recent_leader && !is_removal_imminent,
            lacks_snapshot_space: self.lacks_snapshot_space(),
            is_installing_snapshot: self.context.store.is_installing,
            snapshot_bytes: match self.get_install_state() {
                InstallState::Receiving { received_bytes, .. } => received_bytes,
                _ => 0,
            },
            waiting_for: self.list_awaited_nodes().into_iter().chain(catalog_nodes).collect(),
            lacks_commits: self.is_log_outdated() || self.has_lost_commits(),
            missing_evidence: self.find_missing_evidence(),
            lacks_remote_watermark: self.lacks_remote_watermark(),
            needs_remote_watermark: self.role.is_recovering(),
            has_unconfirmed_routes: self.iter_unconfirmed_routes().next().is_some()
                || self.get_unconfirmed_access().is_some(),
            unconfirmed_access: self.get_unconfirmed_access(),
            retains_overridden_data: self.retains_overridden_data() || self.is_refusing_retirement(),
            awaits_deletion: self.awaits_deletion(),
            foreign_voters: self.list_foreign_voters(),
            lacks_vote: !self.context.is_voter(),
            lacks_second_voter: leader.is_some() && self.context.lacks_second_voter(),
            unhealthy_members: unhealthy_peers.map(|peer| peer.node).chain(absent_nodes).collect(),
            can_stop: self.can_stop(),
            has_successor: leader.and_then(|leader| leader.find_successor(&self.context, u64::MAX)).is_some(),
            compacted_index: self.context.raft.store().get_base().index,
            last_term: self.context.get_last_position().term,
            last_index: self.context.get_last_position().index,
            commit_index: self.context.raft.raft_log.committed,
            led_position: (leader.is_some() && !self.context.lacks_second_voter())
                .then(|| self.context.get_commit_position()),
            applied_index: self.context.store.applied.index,
        }
    }

    /// Returns the counters and gauges.
    pub fn get_metrics(&self) -> ReplicaMetrics {
        let pipeline = self.role.as_leader().and_then(|leader| leader.get_pipeline());
        let min_matched_index = self.iter_peers().map(|peer| self.context.get_matched_index(peer.id)).min();
        ReplicaMetrics {
            replication_lag_entry_count: min_matched_index
                .map_or(0, |index| self.context.get_last_position().index.saturating_sub(index)),
            sent_message_count: self.context.outbox.sent_message_count,
            log_bytes: self.context.raft.store().measure_bytes(0, u64::MAX),
            unapplied_bytes: self
                .context
                .raft
                .store()
                .measure_bytes(self.context.store.applied.index, u64::MAX),
            pipeline: pipeline.map(|pipeline| pipeline.get_metrics()),
            ..self.context.metrics.clone()
        }
    }

    /// Returns the load of each database since the last call, on a leader that knows all their sizes.
    pub fn take_database_loads(&mut self) -> Option<Vec<DatabaseLoad>> {
        self.role.as_leader_mut()?.get_pipeline_mut()?.take_database_loads()
    }

    /// Iterates over the other members, on a leader.
    fn iter_peers(&self) -> impl Iterator<Item = Address> {
        self.role.as_leader().into_iter().flat_map(Leader::iter_peers)
    }
}
