//! The operations that move a database from one shard (the source) to another (the target).
//!
//! The catalog numbers the moves of a database, and a move's number is its *generation*. Every operation names
//! its generation and has an effect in one [`Residence`] of that generation only, so a delayed or repeated copy
//! changes nothing.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{FeedPosition, FenceSet, Route, ShardId};

/// A shard's relation to a database.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Residence {
    /// The shard serves the database.
    #[default]
    Resident,
    /// The shard serves the database, and records each batch in the move log.
    Exporting {
        /// The shard that receives the copy.
        target: ShardId,
    },
    /// The shard has sequenced its last batch and forwards every request. It keeps the move log.
    Sealed {
        /// The only shard that may continue the database.
        target: ShardId,
    },
    /// The shard holds a partial copy, which it never serves.
    Importing {
        /// The shard that serves the database meanwhile.
        source: ShardId,
        /// The end of the part that the shard holds.
        cursor: Box<MoveCursor>,
    },
    /// The shard holds no data and forwards every request.
    Departed {
        /// A shard that held the database later.
        successor: ShardId,
    },
}

/// A position in the transfer of a database. Later positions compare greater.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MoveCursor {
    /// Before the stored record with this key, which is relative to the database.
    Snapshot(Bytes),
    /// Before the batch with this number in the move log.
    Log(u64),
    /// After the seal.
    End,
}

/// The store writes between two positions of a transfer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveChunk {
    /// The position before the writes.
    pub start: MoveCursor,
    /// The position after the writes.
    pub end: MoveCursor,
    /// Whether the chunk ends with the source's latest committed batch.
    pub is_current: bool,
    /// Whether the source has committed its seal.
    pub is_sealed: bool,
    /// Whether the deletion of the database precedes the writes.
    pub is_deletion: bool,
    /// The writes, in the pipeline's encoding.
    pub writes: Bytes,
    /// The source's descriptor at `end` if the chunk `is_current`. Otherwise a descriptor with only the
    /// [`ExportHistory`](crate::ExportHistory) of the writes. If they have none, it is empty before [`MoveCursor::End`].
    pub descriptor: Bytes,
    /// The source's token fences if `is_sealed`, and otherwise empty.
    pub fences: FenceSet,
}

/// One step of a move. The shard answers with a [`MoveStatus`] once the step is durable or no longer possible.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveStep {
    /// Changes nothing.
    Describe,
    /// Starts the move log on the source.
    BeginExport {
        /// The shard that receives the copy.
        target: ShardId,
    },
    /// Returns the source's chunk that begins at `start`.
    ReadChunk {
        /// The position of the first write.
        start: MoveCursor,
        /// The size after which the chunk takes no further record or batch.
        max_bytes: u32,
    },
    /// Ends the export, unless the source is sealed. The source keeps the database.
    Abort,
    /// Sequences the source's last batch. The target must hold the whole snapshot.
    Seal,
    /// Frees the data of a sealed source. The target must be active.
    Release,
    /// Prepares the target.
    BeginImport {
        /// The shard that serves the database.
        source: ShardId,
        /// The `generation` of the source's status.
        source_generation: u64,
    },
    /// Writes a chunk on the target, after the chunks that precede it. The last chunk activates the target.
    WriteChunk(Box<MoveChunk>),
    /// Frees the target's partial copy. The source must have aborted.
    Discard,
    /// Seals a source that has lost this move, unless it has had an event after `last_event`.
    Yield {
        /// The shard that the move has activated.
        target: ShardId,
        /// A position that the target's history includes.
        last_event: FeedPosition,
    },
    /// Sets [`MoveStatus::conflicting_shard`] of a database or tombstone, unless a later move has brought it here.
    SetConflict(Option<ShardId>),
    /// Changes nothing, and is answered with a [`CopyStatus`](crate::CopyStatus) after a read barrier.
    Inspect,
    /// Makes the shard resident as if this move had activated it. A sealed source serves again, after skipping the sequence
    /// numbers that its target may have issued. A departed shard lacks the database.
    Reclaim {
        /// The expected [`MoveStatus::move_generation`].
        previous_generation: u64,
        /// The expected residence: `Resident`, `Sealed` or `Departed`.
        previous_residence: Residence,
        /// The revision to which that of a resident copy is raised.
        min_revision: u64,
    },
    /// Activates the target of a lost source, if its last chunk had the descriptor of an active database. It skips the sequence
    /// numbers that the source may have issued. Any other copy is discarded.
    ForceActivation {
        /// The first revision of the database that has the name.
        min_revision: u64,
    },
}

/// The committed state of a database's moves on one shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveStatus {
    /// The Raft term of the answering leader.
    pub term: u64,
    /// The latest move that the shard knows to have activated its target, or 0.
    pub generation: u64,
    /// The latest move in which the shard has begun to take part, or 0.
    pub move_generation: u64,
    /// The shard's relation to the database.
    pub residence: Residence,
    /// The position of the latest event, without the numbers that were skipped after it.
    pub last_event: FeedPosition,
    /// Whether the database has had an event since a move brought it here.
    pub has_own_events: bool,
    /// The shard of a copy that may have other commits. While it is set, this copy refuses requests.
    pub conflicting_shard: Option<ShardId>,
    /// The size of the move log.
    pub log_bytes: u64,
    /// Whether a replica of the shard is near its disk reserve, so that a large move must not take the remaining space.
    pub is_disk_full: bool,
    /// The answer to `ReadChunk`, unless the export has ended.
    pub chunk: Option<MoveChunk>,
}

impl MoveStatus {
    /// Returns whether the source with this status has either aborted or released the move of `generation`.
    pub fn has_export_ended(&self, generation: u64) -> bool {
        let is_exporting = matches!(self.residence, Residence::Exporting { .. } | Residence::Sealed { .. });
        self.move_generation > generation || (self.move_generation == generation && !is_exporting)
    }
}

/// An unfinished move on a shard, which the node of the shard's leader must drive.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MoveAssignment {
    /// The database, on its source or its target.
    pub route: Route,
    /// The number of the move.
    pub generation: u64,
    /// The leader's term. The leader of a later term gets its own assignment.
    pub term: u64,
}

/// The shard to which a request is forwarded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forwarding {
    /// The next shard to ask.
    pub shard: ShardId,
    /// The move that brought or is about to bring the database there.
    pub generation: u64,
}
