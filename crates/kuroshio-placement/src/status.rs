//! What a controller tells the operator: the copies that are under way, and the changes that cannot proceed.

use kuroshio_proto::{NodeId, ShardId};

/// The state of a region's placement after a round.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PlacementStatus {
    /// The replicas that are being copied, or wait for their turn.
    pub transfers: Vec<TransferProgress>,
    /// The changes that have been unable to proceed for several intervals.
    pub obstacles: Vec<Obstacle>,
}

/// The purpose of a change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Task {
    /// The replacement of a failed or missing replica.
    Repair,
    /// The replacement of a replica on a draining node.
    Drain,
    /// The move of a database to another shard.
    Move,
    /// The move of a replica to a node with more space, less load or a better failure domain.
    Balance,
}

impl Task {
    /// All tasks.
    pub const ALL: [Self; 4] = [Self::Repair, Self::Drain, Self::Move, Self::Balance];

    /// Returns the name that messages and metrics use.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Repair => "repair",
            Self::Drain => "drain",
            Self::Move => "move",
            Self::Balance => "balance",
        }
    }
}

/// The copy of one replica.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TransferProgress {
    /// Its purpose.
    pub task: Task,
    /// The shard.
    pub shard: ShardId,
    /// The node that gets the replica, or `None` while the copy waits for others.
    pub receiver: Option<NodeId>,
    /// The uncompressed size that has arrived.
    pub copied_bytes: u64,
    /// The uncompressed size of the shard's rows and feeds.
    pub total_bytes: u64,
    /// The time until the end at the mean rate so far, once there is one.
    pub remaining_s: Option<u64>,
}

/// What an [`Obstacle`] concerns.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// A replica of the shard, or its databases.
    Shard(ShardId),
    /// The replicas of the node.
    Node(NodeId),
}

/// A change that cannot proceed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Obstacle {
    /// Its purpose.
    pub task: Task,
    /// What it concerns.
    pub subject: Subject,
    /// The cause, as a clause.
    pub reason: String,
    /// The disk space that would at least be needed in addition, or 0 if the cause is another.
    pub missing_bytes: u64,
}
