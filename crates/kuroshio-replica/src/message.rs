//! The messages between the replicas of a shard. Decoding checks every condition that does not depend on the
//! receiver's state, so that network bytes reach neither a protobuf parser nor an assertion of `raft`.

use std::ops::Range;

use bytes::Bytes;
use kuroshio_admission::DiskCredit;
use kuroshio_proto::codec::{self, DecodeError};
use kuroshio_proto::{ClockState, FenceSet, NodeId, Now, TransitGuard};
use serde::{Deserialize, Serialize};

use crate::entry_log::{Entry, EntryPosition};
use crate::membership::{Address, Membership, ReplicaId};
use crate::records::AppliedState;
use crate::snapshot::{Cursor, TransferId, are_items_valid};
use crate::{NodeSpeed, Placement};

const WIRE_VERSION: u8 = 1;

/// The limit of terms, indexes and times, far below an arithmetic overflow.
const MAX_NUMBER: u64 = 1 << 62;
/// Marks a sender in [`ClockState::Disputed`].
const DISPUTED_CLOCK_BIT: u64 = MAX_NUMBER >> 1;
/// The appends that a leader may have in flight to one follower.
pub(crate) const MAX_INFLIGHT_MESSAGE_COUNT: usize = 4096;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Header {
    pub sender: ReplicaId,
    /// Zero if the message is for whichever replica the node hosts.
    pub recipient: ReplicaId,
    pub term: u64,
    /// The fields of the sender's `Now`, from which the leader derives the quorum time.
    pub wall_ms: u64,
    /// It may include [`DISPUTED_CLOCK_BIT`].
    pending_step_ms: u64,
}

impl Header {
    pub fn new(sender: ReplicaId, recipient: ReplicaId, term: u64, now: Now) -> Self {
        let is_disputed = now.state == ClockState::Disputed;
        let pending_step_ms = now.pending_step_ms | if is_disputed { DISPUTED_CLOCK_BIT } else { 0 };
        Self { sender, recipient, term, wall_ms: now.wall_ms, pending_step_ms }
    }

    /// See [`Now::get_later_time_ms`].
    pub fn get_later_time_ms(self) -> u64 {
        self.wall_ms + (self.pending_step_ms & !DISPUTED_CLOCK_BIT)
    }

    pub fn is_clock_disputed(self) -> bool {
        self.pending_step_ms & DISPUTED_CLOCK_BIT != 0
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Body {
    Append(Append),
    /// The sender's log durably matches the leader's up to `index`.
    AppendAccepted {
        index: u64,
    },
    /// The sender lacks the entry at `index`. No entry of its log after `hint` matches.
    AppendRejected {
        index: u64,
        hint: EntryPosition,
    },
    Heartbeat(Heartbeat),
    HeartbeatReply(HeartbeatReply),
    /// The sender is no longer quiescent, and its election timeout is running.
    HeartbeatRequest,
    ReadIndexRequest(ReadIndexRequest),
    /// Without an `index`, the leader does not serve yet.
    ReadIndexReply {
        nonce: u64,
        index: Option<ShardReadIndex>,
    },
    /// Answers a heartbeat for a replica that is lost or cannot complete its recovery.
    ReplicaUnavailable,
    VoteRequest {
        is_pre_vote: bool,
        last: EntryPosition,
    },
    /// A grant is valid only for a candidate whose log has reached `minimum`.
    VoteReply {
        is_pre_vote: bool,
        is_granted: bool,
        minimum: EntryPosition,
    },
    /// Tells the target of a leadership transfer to campaign without a pre-vote.
    TimeoutNow,
    /// Tells a follower to be a source of the transfer to `recipient`.
    SnapshotAssignment {
        transfer: TransferId,
        recipient: Address,
    },
    Snapshot(TransferId, SnapshotMessage),
    SnapshotReply(TransferId, SnapshotReply),
    Recover(Recover),
    RecoverReply(RecoverReply),
    /// Asks for a `MembershipNotice`.
    MembershipQuery,
    /// A committed membership. An invitation comes from the leader, to a target node that has no member.
    MembershipNotice {
        membership: Membership,
        is_invitation: bool,
    },
    /// Asks the leader to add the sender as a learner in exactly the membership `first_version`.
    Join {
        first_version: u64,
        /// The last entry of the sender's log that is committed, or after an accepted loss may have been.
        committed: EntryPosition,
    },
    /// Asks the leader of `generation` whether it has committed the sender's `last` entry.
    HistoryQuery {
        generation: u64,
        last: EntryPosition,
    },
    /// Answers a `HistoryQuery` whose entry `last` is committed.
    HistoryConfirmation {
        last: EntryPosition,
    },
    /// A serialized `Recover` or `RecoverReply` on its way through a third node.
    Relay {
        origin: NodeId,
        destination: NodeId,
        message: Bytes,
    },
    /// Asks the leader of what may be another history whether it has the sender's `committed` entry.
    RetirementQuery {
        /// The sender's latest.
        membership: Membership,
        committed: EntryPosition,
    },
    /// Answers a `RetirementQuery` whose entry the leader has.
    RetirementApproval {
        /// The leader's committed one.
        membership: Membership,
        committed: EntryPosition,
    },
    /// Answers a `HistoryQuery` whose entry `last` the leader lacks or cannot verify.
    HistoryRefusal {
        last: EntryPosition,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Append {
    pub previous: EntryPosition,
    pub commit_index: u64,
    pub entries: Vec<Entry>,
    /// The size of the leader's entries that the recipient has not acknowledged.
    pub lag_bytes: u64,
    /// Whether the shard has refused growth since before these entries.
    pub is_removal: bool,
}

impl Append {
    pub fn measure_bytes(&self) -> u64 {
        self.entries.iter().map(|entry| entry.0.len() as u64).sum()
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// Increases with every broadcast of a term, so a reply proves when the follower was still in that term.
    pub round: u64,
    /// The highest committed index that the recipient has acknowledged.
    pub commit_index: u64,
    /// The leader's commit index, once it has committed an entry of its own term.
    pub leader_commit_index: Option<u64>,
    /// The index up to which no member needs the log.
    pub replicated_index: u64,
    /// The index after which the log is retained for a member that is catching up.
    pub releasable_index: u64,
    /// The same without the members that make no progress, for a replica whose node has too much log.
    pub urgent_releasable_index: u64,
    /// Whether the next heartbeat may come a quiescent interval later, if every follower agrees.
    pub is_quiescent: bool,
    /// Asks the recipient to probe its log.
    pub is_voter_stopping: bool,
    /// Whether the recipient, which is stopping, will need no answer from a dead member when it recovers.
    pub permits_stop: bool,
    /// Whether the next commit needs a follower that lacks committed entries.
    pub is_quorum_lagging: bool,
    /// The size of the shard's databases, if it is known and the recipient has an incomplete snapshot, or no disk
    /// space for its backlog.
    pub shard_bytes: Option<u64>,
    /// Whether the recipient is a learner that has caught up, and whose promotion waits for another node.
    pub is_promotion_deferred: bool,
    /// Whether an uncommitted membership removes the recipient, although its node remains a target.
    pub is_removal_pending: bool,
    /// The members that do not answer, each with the time since its last reply.
    pub silences_us: Vec<(NodeId, u64)>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct HeartbeatReply {
    pub round: u64,
    /// Whether the sender would accept the leadership, and has no stalled disk or apply.
    pub can_lead: bool,
    pub speed: NodeSpeed,
    /// The longest duration of a running or recent fsync or apply.
    pub storage_delay_us: u64,
    /// See `NodeBudget::get_log_stall_us`.
    pub log_stall_us: u64,
    /// Whether the sender's log has completed a write that began while a voter was stopping.
    pub is_probe_durable: bool,
    pub install: InstallState,
    /// What the sender's disk can take. It is `None` while its snapshot waits for space, which must not limit the shard.
    pub disk_credit: Option<DiskCredit>,
    /// The size of the databases in the sender's store, if it has measured that in response to `Heartbeat::shard_bytes`.
    pub copy_bytes: Option<u64>,
    /// Whether the sender has suspended its election timeout.
    pub is_quiescent: bool,
    /// Whether the sender's host is shutting down.
    pub is_stopping: bool,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ReadIndexRequest {
    pub nonce: u64,
    /// See `FenceSet::select_unknown_fences`.
    pub known_fence_checksum: u64,
}

/// Like `ReadIndex`, for all databases of a shard.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ShardReadIndex {
    pub committed: EntryPosition,
    pub current_time_ms: u64,
    pub fences: FenceSet,
}

/// Whether a follower's store holds an incomplete snapshot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum InstallState {
    None,
    /// The snapshot at `index` is still being sent, possibly by an earlier leader.
    Receiving {
        index: u64,
        received_bytes: u64,
    },
    /// It needs another transfer.
    Interrupted,
    /// It needs another transfer, but has no disk space for one.
    Suspended,
}

/// A message from a source of a snapshot to its recipient.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum SnapshotMessage {
    Offer(SnapshotOffer),
    Chunk(Chunk),
    /// Replaces an offer while the previous one is in transit, and overtakes that one.
    KeepAlive {
        has_chunk_in_transit: bool,
    },
}

/// States periodically that the sender has a view at the transfer's index.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SnapshotOffer {
    /// Present if the sender began the transfer.
    pub applied: Option<AppliedState>,
    /// The number up to which no request will get a further chunk.
    pub sent_number: u64,
    /// Whether the sender has no other request.
    pub is_idle: bool,
    /// The size of the sender's log after the snapshot.
    pub log_bytes: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ChunkRequest {
    /// Increases with every request to the same source.
    pub number: u64,
    pub range: Range<Cursor>,
    /// Whether the remainder of the range should be divided in two.
    pub should_split: bool,
}

/// The first items of a requested range.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub range: Range<Cursor>,
    pub items: Bytes,
    /// The starts of the consecutive ranges that hold its other items, if there are any.
    pub remainder_starts: Vec<Cursor>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum SnapshotReply {
    /// All unanswered requests to this source, so that a later message replaces a lost one.
    Requests(Vec<ChunkRequest>),
    /// The sender has installed the snapshot, or has no use for it.
    Finished,
    /// Answers a `KeepAlive`.
    KeepAlive,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Recover {
    pub nonce: u64,
    /// That of the sender's identity.
    pub first_version: u64,
    /// Asks a lost replica to draw an id that the membership with this version can add.
    pub replacement_version: Option<u64>,
    /// Whether the sender's log shows that the shard has had a leader.
    pub is_founded: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct RecoverReply {
    pub nonce: u64,
    /// That of the sender's identity.
    pub first_version: Option<u64>,
    /// The last durable position, or zero unless the sender is a voter in its own latest membership.
    pub last: EntryPosition,
    pub committed: Option<Membership>,
    pub pending: Option<Membership>,
    /// The newest position that the sender knows to be committed, whether or not it has the entry.
    pub committed_position: EntryPosition,
    pub placement: Placement,
}

/// The reason that a message is dropped.
#[derive(Debug, thiserror::Error)]
pub(crate) enum MessageError {
    #[error("wire version is {0}, expected {WIRE_VERSION}")]
    UnsupportedVersion(u8),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("a field is out of range or contradicts another, in a message with {0:?}")]
    Inconsistent(Header),
}

/// The reason that a node which does not host the shard of a message must open a replica to answer it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum OpeningCause {
    /// The shard may be new, and the node one of its founders.
    Founding,
    /// The shard has had a leader, so every founder has answered before.
    ExistingShard,
}

/// Returns `None` if a node that does not host the shard of `message` drops it.
pub fn get_opening_cause(message: &[u8]) -> Option<OpeningCause> {
    codec::decode_prefix::<(u8, Option<OpeningCause>)>(message).ok()?.0.1
}

/// A message whose serialized form is the input of `Replica::handle_message`. It shares the entries of an append, so the
/// host copies them once, behind its own header and on a thread of its choice.
#[derive(Debug, Serialize)]
pub struct OutgoingMessage {
    version: u8,
    opening_cause: Option<OpeningCause>,
    header: Header,
    body: Box<Body>,
    /// The host attaches it to the serialized form.
    #[serde(skip)]
    pub transit_guard: Option<TransitGuard>,
}

impl OutgoingMessage {
    pub(crate) fn new(header: Header, body: &Body, transit_guard: Option<TransitGuard>) -> Self {
        let opening_cause = match body {
            Body::Recover(Recover { is_founded: false, .. }) => Some(OpeningCause::Founding),
            Body::Heartbeat(_) | Body::Recover(_) | Body::MembershipNotice { is_invitation: true, .. } => {
                Some(OpeningCause::ExistingShard)
            }
            _ => None,
        };
        Self { version: WIRE_VERSION, opening_cause, header, body: Box::new(body.clone()), transit_guard }
    }
}

/// The entries of an append are slices of `input`.
pub(crate) fn decode_message(input: &Bytes) -> Result<(Header, Body), MessageError> {
    let ((version, _), remainder): ((u8, Option<OpeningCause>), _) = codec::decode_prefix(input)?;
    if version != WIRE_VERSION {
        return Err(MessageError::UnsupportedVersion(version));
    }
    let (header, body): (Header, Body) = codec::decode_shared(&input.slice_ref(remainder))?;
    let is_valid = header.sender != raft::INVALID_ID
        && header.term.max(header.wall_ms).max(header.pending_step_ms) < MAX_NUMBER
        && is_body_valid(&body, header.term);
    if is_valid { Ok((header, body)) } else { Err(MessageError::Inconsistent(header)) }
}

fn is_body_valid(body: &Body, term: u64) -> bool {
    let is_position_valid = |position: EntryPosition| {
        position.term <= term && position.index < MAX_NUMBER && (position.term == 0) == (position.index == 0)
    };
    match body {
        Body::Append(Append { previous, entries, .. }) => {
            let entry_terms = entries.iter().map(Entry::get_term);
            term > 0
                && is_position_valid(*previous)
                && entries.iter().all(Entry::is_valid)
                && [previous.term].into_iter().chain(entry_terms).chain([term]).is_sorted()
        }
        Body::ReadIndexReply { index, .. } => index.iter().all(|index| is_position_valid(index.committed)),
        Body::AppendRejected { index, hint } => hint.index <= *index,
        Body::VoteRequest { last, .. } => term > 0 && is_position_valid(*last),
        Body::VoteReply { .. } | Body::Heartbeat(_) | Body::TimeoutNow => term > 0,
        Body::SnapshotAssignment { transfer, .. } => term > 0 && transfer.term == term,
        Body::Snapshot(transfer, SnapshotMessage::Offer(SnapshotOffer { applied, sent_number, .. })) => {
            term > 0
                && *sent_number < MAX_NUMBER
                && applied.iter().all(|AppliedState { position, membership }| {
                    is_position_valid(*position) && position.index == transfer.index && membership.is_valid()
                })
        }
        Body::Snapshot(_, SnapshotMessage::Chunk(Chunk { range, items, remainder_starts })) => {
            [&range.start].into_iter().chain(remainder_starts).chain([&range.end]).is_sorted_by(|a, b| a < b)
                && are_items_valid(items, &range.start, remainder_starts.first().unwrap_or(&range.end))
        }
        Body::RecoverReply(RecoverReply { last, committed, pending, committed_position, .. }) => {
            is_position_valid(*last)
                && committed_position.term < MAX_NUMBER
                && committed.iter().chain(pending).all(Membership::is_valid)
        }
        Body::MembershipNotice { membership, .. }
        | Body::RetirementQuery { membership, .. }
        | Body::RetirementApproval { membership, .. } => membership.is_valid(),
        Body::AppendAccepted { .. }
        | Body::HeartbeatReply(_)
        | Body::HeartbeatRequest
        | Body::ReplicaUnavailable
        | Body::ReadIndexRequest(_)
        | Body::Snapshot(_, SnapshotMessage::KeepAlive { .. })
        | Body::SnapshotReply(..)
        | Body::Recover(_)
        | Body::MembershipQuery
        | Body::HistoryQuery { .. }
        | Body::HistoryConfirmation { .. }
        | Body::HistoryRefusal { .. }
        | Body::Relay { .. }
        | Body::Join { .. } => true,
    }
}
