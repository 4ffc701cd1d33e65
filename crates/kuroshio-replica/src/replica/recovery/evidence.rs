//! Evidence of a restarted replica's age from outside its machine, an image of which has old watermarks too.
//!
//! The answers of all voters suffice while a minority of the disks is damaged. A first round that lacks a voter or the local
//! watermark has no such margin, so it also waits for the remote watermark, which other shards keep. That lags the commits.
//! The survivor of two voters has no other evidence, so after a restart it also needs the operator's confirmation.

use super::Round;
use crate::entry_log::EntryPosition;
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
}

impl Replica {
    /// Takes the result of a read of the remote watermark, which is `None` if no shard has answered. The host repeats the
    /// read while the role is `Recovering`.
    pub fn handle_remote_watermark(&mut self, position: Option<EntryPosition>) {
        let result = if position.is_some() { RemoteRead::Answered } else { RemoteRead::Failed };
        if self.role.is_recovering() {
            self.rollback_guard.remote_read = self.rollback_guard.remote_read.max(result);
            self.record_committed_position(position.unwrap_or_default());
        }
    }

    pub(super) fn awaits_remote_watermark(&self, round: &Round) -> bool {
        let guard = &self.rollback_guard;
        let expected_read = match guard.remote_policy {
            RemoteWatermarkPolicy::NotKept => RemoteRead::Pending,
            RemoteWatermarkPolicy::Required if !self.is_override_pending() => RemoteRead::Answered,
            _ => RemoteRead::Failed,
        };
        let lacks_voter = || {
            let mut voters = self.iter_relevant_memberships(round).flat_map(|membership| &membership.voters);
            voters.any(|&voter| voter.id != self.context.raft.id && !round.has_answer_from(voter))
        };
        self.role.is_recovering()
            && guard.remote_read < expected_read
            && (guard.lacks_watermark || self.is_override_pending() || lacks_voter())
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
