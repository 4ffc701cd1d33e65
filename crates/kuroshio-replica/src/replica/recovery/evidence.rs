//! Evidence of a restarted replica's age from outside its machine, an image of which has old watermarks too.
//!
//! The answers of all voters suffice while a minority of the disks is damaged. A first round that lacks a voter or the local
//! watermark has no such margin, so it also waits for the remote watermark, which other shards keep. That lags the commits.
//! An ordinary restart of a whole quorum equals one on images, so it waits too, but only for a bounded number of reads.
//! The survivor of two voters has no other evidence, so after a restart it also needs the operator's confirmation.

use super::Round;
use crate::entry_log::EntryPosition;
use crate::membership::Address;
use crate::message::{Body, Heartbeat};
use crate::{RemoteWatermarkPolicy, Replica};

/// What a restarted replica lacks apart from the answers of nodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissingEvidence {
    /// The result of the host's first read of the remote watermark.
    FirstRead,
    /// The remote watermark. No shard that keeps it has answered.
    RemoteWatermark,
    /// The operator's statement that the disk is current. The other of two voters has lost its replica.
    Confirmation,
}

/// The best result of the host's reads of the remote watermark.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RemoteRead {
    #[default]
    Pending,
    Failed,
    Answered,
    /// The control shard of another region has answered, or the cluster has one node.
    Conclusive,
}

impl Replica {
    /// Takes the result of a read of the remote watermark, which is `None` if no shard has answered. `is_conclusive` tells
    /// whether a shard has answered that shares no machine with this one. The host repeats the read while the status asks for it.
    pub fn handle_remote_watermark(&mut self, position: Option<EntryPosition>, is_conclusive: bool) {
        let result = match position {
            Some(_) if is_conclusive => RemoteRead::Conclusive,
            Some(_) => RemoteRead::Answered,
            None => RemoteRead::Failed,
        };
        self.rollback_guard.finished_read_count = self.rollback_guard.finished_read_count.saturating_add(1);
        if self.role.is_recovering() {
            self.rollback_guard.remote_read = self.rollback_guard.remote_read.max(result);
            self.record_committed_position(position.unwrap_or_default());
        }
    }

    /// Records a message that only a replica sends which has completed its recovery, if no quorum excludes such replicas.
    pub(in crate::replica) fn record_running_voter(&mut self, sender: Address, term: u64, body: &Body) {
        let is_evidence = match body {
            // An unknown leader has not answered the round, and may show that all the known voters are outdated.
            Body::Heartbeat(_) => self.context.history.get_latest().find_member(sender.id).is_some(),
            Body::VoteRequest { .. } => {
                !self.context.history.get_latest().has_quorum(|voter| voter != sender)
            }
            _ => false,
        };
        if is_evidence {
            self.recovery.running_term = self.recovery.running_term.max(term);
        }
    }

    /// Returns whether the unknown leader `sender` counts on entries that this voter has lost. Former voters on images have
    /// then answered the recovery in its place, so only a readmission ends that count.
    pub(in crate::replica) fn has_lost_acknowledged_entries(
        &self,
        sender: Address,
        heartbeat: &Heartbeat,
    ) -> bool {
        heartbeat.commit_index > self.context.get_last_position().index
            && self.context.is_voter()
            && !self.role.is_recovering()
            && !self.context.store.is_installing
            && self.context.history.get_latest().find_member(sender.id).is_none()
    }

    /// Returns whether every voter that had a commit may have restarted. A term up to those of the answers may be from
    /// before the restarts. An empty log is exempt, because the control shards of a new cluster would wait for each other.
    pub(super) fn may_quorum_have_restarted(&self, round: &Round) -> bool {
        let answered_term = round.answers.values().map(|answer| answer.term).max().unwrap_or(0);
        self.recovery.running_term <= answered_term && self.context.get_last_position().index > 0
    }

    /// Returns whether a restarted replica has no conclusive read of a remote watermark that other shards keep.
    pub(in crate::replica) fn lacks_remote_watermark(&self) -> bool {
        let guard = &self.rollback_guard;
        self.role.is_recovering()
            && guard.remote_policy != RemoteWatermarkPolicy::NotKept
            && guard.remote_read < RemoteRead::Conclusive
    }

    pub(super) fn awaits_remote_watermark(&self, round: &Round) -> bool {
        let guard = &self.rollback_guard;
        let expected_read = match guard.remote_policy {
            RemoteWatermarkPolicy::NotKept => RemoteRead::Pending,
            RemoteWatermarkPolicy::Required if !self.is_override_pending() => RemoteRead::Answered,
            _ => RemoteRead::Failed,
        };
        let lacks_margin = || guard.lacks_watermark || self.is_override_pending() || self.lacks_voter(round);
        let has_further_read =
            guard.finished_read_count < guard.max_read_count && !self.is_override_pending();
        self.lacks_remote_watermark()
            && ((guard.remote_read < expected_read && lacks_margin())
                || (has_further_read && self.may_quorum_have_restarted(round)))
    }

    /// Returns whether the survivor of two voters cannot know that its disk is current.
    pub(super) fn awaits_confirmation(&self) -> bool {
        self.role.is_recovering() && !self.is_override_pending()
    }

    pub(in crate::replica) fn find_missing_evidence(&self) -> Option<MissingEvidence> {
        let round = self.recovery.round.as_ref().filter(|_| self.role.is_recovering())?;
        let guard = &self.rollback_guard;
        if guard.remote_policy != RemoteWatermarkPolicy::NotKept && guard.remote_read == RemoteRead::Pending {
            Some(MissingEvidence::FirstRead)
        } else if self.plan_survivor_membership(round).is_some() {
            Some(MissingEvidence::Confirmation)
        } else {
            (self.awaits_remote_watermark(round) && self.list_awaited_nodes().is_empty())
                .then_some(MissingEvidence::RemoteWatermark)
        }
    }
}
