//! Lets a quorum resume without the other voters after all of them have stopped gracefully together.
//!
//! 1. Once every voter has reported its stop, and every member has answered a later round, the leader announces that the
//!    shard has stopped (`handover`). No voter then campaigns, and the membership no longer changes.
//! 2. After its last message, a replica that is still in that term gives its host a [`StopRecord`].
//! 3. If the next process finds that its disk has all that the record describes, the replica has forgotten no vote and no
//!    acknowledgment. Raft needs no more, but the node may have run on another machine meanwhile.
//! 4. There it had no record, and needed an answer from every voter. A replica therefore discards its own record when a voter
//!    asks without one, and when it knows a leader. So a quorum with records of one term proves that nothing was committed since.

use serde::{Deserialize, Serialize};

use super::Round;
use crate::Replica;
use crate::entry_log::EntryPosition;
use crate::membership::{Address, ReplicaId};

/// What a replica had asserted to its peers when its process ended.
///
/// The host must keep it in volatile memory, so that no disk image can restore it, and pass it to at most one process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopRecord {
    id: ReplicaId,
    term: u64,
    /// The last entry toward whose commit this replica may have counted.
    position: EntryPosition,
}

impl Replica {
    /// Returns `None` unless the whole shard has stopped. The host must send no message of the replica afterwards.
    pub fn build_stop_record(&self) -> Option<StopRecord> {
        let raft = Some(&self.context.raft).filter(|_| self.has_shard_stopped())?;
        // A leader's running fsync may still complete the quorum of an entry that a follower has acknowledged.
        let matched_indexes = raft.prs().iter().map(|(_, progress)| progress.matched);
        let index = matched_indexes.fold(raft.raft_log.persisted, u64::max);
        let position = raft.store().get_position(index)?.max(self.recovery.minimum_position);
        Some(StopRecord { id: raft.id, term: raft.term, position })
    }

    /// Takes the `record` of the previous process. It precedes the first input.
    pub fn restore_stop_record(&mut self, record: StopRecord) {
        let is_disk_current = (self.context.raft.id, self.context.raft.term) == (record.id, record.term)
            && self.context.get_last_position() >= record.position;
        self.recovery.stop_term = is_disk_current.then_some(record.term);
    }

    /// Returns whether `round` needs no further voter's answer. A voter that merely starts later than the others has
    /// `silent_member_timeout_us`, because the next leader would remove it.
    pub(super) fn can_resume_after_stop(&self, round: &Round) -> bool {
        let has_record = |voter: Address| {
            voter.id == self.context.raft.id
                || (round.has_answer_from(voter)
                    && round.answers[&voter.node].stop_term == self.recovery.stop_term)
        };
        self.recovery.stop_term.is_some()
            && self.context.clock.time_us >= self.context.config.timing.silent_member_timeout_us
            && self.iter_relevant_memberships(round).all(|membership| membership.has_quorum(has_record))
    }
}
