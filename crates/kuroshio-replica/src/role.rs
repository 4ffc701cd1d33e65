//! The roles of a replica. Each owns the state that exists only in it, so a transition drops that state.
//!
//! | From | To | Cause |
//! |---|---|---|
//! | `Follower` | `Recovering` | A member is opened |
//! | `Recovering` | `Follower` | The first recovery round completes, or the replica id is retired |
//! | `Follower` | `Follower` | The replica id is replaced |
//! | `Follower` | `Candidate` | A pre-vote succeeds, or the leader transfers its role |
//! | `Follower` | `Leader` | A sole voter campaigns |
//! | `Candidate` | `Leader` | A quorum grants its votes |
//! | `Candidate` | `Follower` | The election is lost or times out |
//! | `Leader` | `Follower` | A higher term, a lost quorum or a stall |
//! | `Follower` | `Removing` | A committed membership excludes the node |

use crate::follower::Follower;
use crate::leader::Leader;

pub(crate) enum RoleState {
    /// Steps no Raft message, because it may have lost acknowledged state.
    Recovering(Recovering),
    /// A voter, a learner or a replica that waits to be added. A pre-vote changes no term, and so keeps this role.
    Follower(Follower),
    /// Requests votes in a term of its own. `raft` counts them.
    Candidate,
    /// Never carried into another term.
    Leader(Box<Leader>),
    /// Deletes its data, and ignores all messages.
    Removing(Removal),
}

#[derive(Default)]
pub(crate) struct Recovering {
    first_heartbeat_us: Option<u64>,
}

impl Recovering {
    /// Records a heartbeat, and returns the time for which a leader has worked without this replica.
    pub fn record_heartbeat(&mut self, time_us: u64) -> u64 {
        time_us - *self.first_heartbeat_us.get_or_insert(time_us)
    }
}

/// The steps of a removal. The store's tombstone is durable before the log removes the shard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Removal {
    AwaitingStore,
    DeletingData,
    DeletingLog,
    Reported,
}

impl RoleState {
    pub fn new_follower() -> Self {
        Self::Follower(Follower::default())
    }

    /// Performs a transition of the table above, and returns the role that it ends.
    pub fn enter_role(&mut self, next: Self) -> Self {
        let is_permitted = matches!(
            (&*self, &next),
            (Self::Follower(_), _)
                | (Self::Recovering(_) | Self::Candidate | Self::Leader(_), Self::Follower(_))
                | (Self::Candidate, Self::Leader(_))
        );
        assert!(is_permitted, "no transition leads from {} to {}", self.get_name(), next.get_name());
        std::mem::replace(self, next)
    }

    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Recovering(_) => "Recovering",
            Self::Follower(_) => "Follower",
            Self::Candidate => "Candidate",
            Self::Leader(_) => "Leader",
            Self::Removing(_) => "Removing",
        }
    }

    pub fn is_recovering(&self) -> bool {
        matches!(self, Self::Recovering(_))
    }

    pub fn is_candidate(&self) -> bool {
        matches!(self, Self::Candidate)
    }

    pub fn is_leader(&self) -> bool {
        matches!(self, Self::Leader(_))
    }

    pub fn is_removing(&self) -> bool {
        matches!(self, Self::Removing(_))
    }

    pub fn as_follower_mut(&mut self) -> Option<&mut Follower> {
        if let Self::Follower(follower) = self { Some(follower) } else { None }
    }

    pub fn as_leader(&self) -> Option<&Leader> {
        if let Self::Leader(leader) = self { Some(leader) } else { None }
    }

    pub fn as_leader_mut(&mut self) -> Option<&mut Leader> {
        if let Self::Leader(leader) = self { Some(leader) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "no transition leads from Recovering to Candidate")]
    fn a_recovering_replica_cannot_campaign() {
        RoleState::Recovering(Recovering::default()).enter_role(RoleState::Candidate);
    }

    #[test]
    #[should_panic(expected = "no transition leads from Removing to Follower")]
    fn a_removal_is_final() {
        RoleState::Removing(Removal::DeletingData).enter_role(RoleState::new_follower());
    }
}
