//! The messages between routers: a [`Header`], followed by a payload that routers never decode.

use bytes::Bytes;
use kuroshio_proto::codec;
use kuroshio_proto::limits::{RESERVED_FEED_PAGE_BYTES, SMALL_RESULT_BYTES};
use kuroshio_proto::{
    Forwarding, Grant, MessagePriority, NodeId, RegionId, Route, ShardId, ShardReply, ShardRequest,
};
use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;
use crate::read_planner::{PlannedReplica, ReadReport};

/// The bits of a token from this one on are the index of its router, on a node with several.
pub const TOKEN_INDEX_SHIFT: u32 = 56;
/// An upper bound on the size of every header without a list.
const HEADER_CAPACITY_BYTES: usize = 72;
/// The size above which a request that waits by design is a bulk transfer.
const BULK_REQUEST_BYTES: usize = 128 * 1024;

/// What a replica knows about its Raft group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupView {
    pub term: u64,
    pub leader: Option<NodeId>,
    pub members: Vec<NodeId>,
}

/// Asks the receiver to find the leader on the sender's behalf.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Relay {
    /// The number of routers that the request has passed.
    pub hop_count: u8,
    /// Whether the sender has chosen the receiver in place of a leader that it cannot reach.
    pub replaces_leader: bool,
}

/// Measures the round trip between two routers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// The sender's monotonic time.
    pub sent_us: u64,
    /// Asks for the receiver's [`OnwardPath`] to this region.
    pub destination: Option<RegionId>,
}

/// A router's direct path to a region.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OnwardPath {
    pub latency_us: u32,
    /// The time since the latest answer on this path.
    pub answer_age_us: Option<u64>,
}

/// What a relay adds to a result.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RelayReport {
    /// The leader that produced the result.
    pub leader: Option<NodeId>,
    /// The time for which the relay held the request. The rest of the latency is that of the path to the relay.
    pub hold_us: u64,
    /// Whether this is a read of a database that has read servers.
    pub has_read_servers: bool,
    /// Whether the relay's node is a read replica among them.
    pub is_read_replica: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Header {
    /// The payload is the operation, which `request` lacks. Without `relay`, it is for the receiver's own replica.
    Request {
        token: u64,
        relay: Option<Relay>,
        request: ShardRequest,
    },
    /// The payload is the result.
    Done {
        token: u64,
        report: Option<RelayReport>,
    },
    NotLeader {
        token: u64,
        leader: Option<NodeId>,
    },
    Moved {
        token: u64,
        forwarding: Forwarding,
    },
    /// A large result is in transit. It is repeated until that ends.
    ResultFollows {
        token: u64,
    },
    /// Asks for a `Group`, which the receiver sends if it has a replica of the shard.
    QueryGroup(ShardId),
    Group(ShardId, GroupView),
    /// Asks for a `Pong`.
    Ping(Probe),
    /// Has no path if the probe names no destination, or if all relays of that region have failed.
    Pong(Probe, Option<OnwardPath>),
    /// Answers `ResultFollows` for a request that is not pending.
    CancelResult {
        token: u64,
    },
    /// For the router of the leader's node.
    ReadReport(Route, ReadReport),
    /// States that the database is busy with reads.
    ReadServers(Route, Vec<PlannedReplica>),
    /// The relay has received this request, and holds it or an earlier one.
    Acknowledgment {
        token: u64,
    },
    /// The sender's process ends soon. Until then it relays requests.
    Stopping,
    /// `Done` with the leader's grant. From cluster version 9.
    DoneWithGrant {
        token: u64,
        report: Option<RelayReport>,
        grant: Grant,
    },
    /// Names overdue requests. The receiver answers each one that it does not hold with a `NotLeader` that names itself, and the
    /// sender then repeats it. From cluster version 9.
    QueryRequests(ShardId, Vec<u64>),
}

impl Header {
    pub fn from_result(token: u64, report: Option<RelayReport>, grant: Option<Grant>) -> Self {
        match grant {
            Some(grant) => Self::DoneWithGrant { token, report, grant },
            None => Self::Done { token, report },
        }
    }

    pub fn encode_message(&self, payload: &[u8]) -> Bytes {
        let mut message = Vec::with_capacity(HEADER_CAPACITY_BYTES + payload.len());
        let is_traced = matches!(self, Self::Request { request, .. } if request.is_traced);
        codec::encode_into(
            &if is_traced { Envelope::TracedRequest(self) } else { Envelope::Router(self) },
            &mut message,
        );
        message.extend_from_slice(payload);
        message.into()
    }

    /// Like [`Self::encode_message`], and reuses the buffer of a `payload` above a page that has no other owner.
    pub fn prepend_to(&self, payload: Bytes) -> Bytes {
        if payload.len() <= RESERVED_FEED_PAGE_BYTES || !payload.is_unique() {
            return self.encode_message(&payload);
        }
        let (header, mut message) = (codec::encode(&Envelope::Router(self)), Vec::from(payload));
        message.reserve_exact(header.len());
        message.splice(..0, header);
        message.into()
    }
}

/// An encoded message for the router of another node.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OutgoingMessage {
    /// Keeps large requests and results from delaying small ones, and those of tenants from delaying the catalog's.
    pub priority: MessagePriority,
    /// Whether it carries the result of a request, for which the host must still reserve memory.
    pub is_result: bool,
    /// The envelope and the payload.
    pub content: Bytes,
}

impl OutgoingMessage {
    pub(crate) fn from_header(header: &Header) -> Self {
        let priority = match header {
            Header::Ping(_) | Header::Pong(..) | Header::Acknowledgment { .. } => MessagePriority::Control,
            _ => MessagePriority::Normal,
        };
        Self { priority, is_result: false, content: header.encode_message(&[]) }
    }

    pub(crate) fn from_result(shard: ShardId, content: Bytes) -> Self {
        Self { priority: choose_priority(shard, content.len()), is_result: true, content }
    }
}

fn choose_priority(shard: ShardId, message_bytes: usize) -> MessagePriority {
    match message_bytes > SMALL_RESULT_BYTES {
        true => MessagePriority::Large,
        false if shard == ShardId::CATALOG => MessagePriority::Replication,
        false => MessagePriority::Normal,
    }
}

/// A message between two routers.
#[derive(Clone)]
pub struct RouterMessage(pub(crate) Header, pub(crate) Bytes);

/// What a [`RouterMessage`] concerns, which selects its recipient on a node with several routers.
pub enum Subject {
    /// A new request, or a query, for the shard.
    Shard(ShardId),
    /// The pending request with the token.
    Token(u64),
    /// Something that every router should know.
    Cluster,
    /// A question that any router can answer.
    Node,
}

impl RouterMessage {
    /// Returns what the message concerns.
    pub fn get_subject(&self) -> Subject {
        match self.0 {
            Header::Request { request: ShardRequest { route, .. }, .. }
            | Header::ReadReport(route, _)
            | Header::ReadServers(route, _) => Subject::Shard(route.shard),
            Header::QueryGroup(shard) | Header::QueryRequests(shard, _) => Subject::Shard(shard),
            Header::Done { token, .. }
            | Header::DoneWithGrant { token, .. }
            | Header::NotLeader { token, .. }
            | Header::Moved { token, .. }
            | Header::Acknowledgment { token }
            | Header::ResultFollows { token } => Subject::Token(token),
            Header::Group(..) | Header::Pong(..) | Header::Stopping => Subject::Cluster,
            // All shards of another region share a router.
            Header::Ping(Probe { destination: Some(region), .. }) => Subject::Shard(ShardId::new(region, 0)),
            Header::Ping(_) | Header::CancelResult { .. } => Subject::Node,
        }
    }
}

pub(crate) fn encode_request(token: u64, relay: Option<Relay>, request: &ShardRequest) -> OutgoingMessage {
    let header =
        Header::Request { token, relay, request: ShardRequest { operation: Bytes::new(), ..*request } };
    let content = header.encode_message(&request.operation);
    // A large request that waits by design, such as a chunk of a move, tolerates delay.
    let priority = match request.wait_ms > 0 && content.len() > BULK_REQUEST_BYTES {
        true => MessagePriority::Bulk,
        false => choose_priority(request.route.shard, content.len()),
    };
    OutgoingMessage { priority, is_result: false, content }
}

/// Identifies the messages of one request in the send queue to a peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MessageId {
    /// This node's request with the token.
    Request(u64),
    /// The result of the peer's request with the token.
    Result(u64),
}

impl MessageId {
    /// Returns whether the encoded `message` has this id.
    pub fn matches_message(self, message: &[u8]) -> bool {
        match codec::decode_prefix(message) {
            Ok((
                Envelope::Router(Header::Request { token, .. })
                | Envelope::TracedRequest(Header::Request { token, .. }),
                _,
            )) => self == Self::Request(token),
            Ok((Envelope::Router(Header::Done { token, .. } | Header::DoneWithGrant { token, .. }), _)) => {
                self == Self::Result(token)
            }
            _ => false,
        }
    }
}

/// Returns the message that carries a replica's `reply` to the router of another node.
pub fn encode_reply(token: u64, reply: &ShardReply, grant: Option<Grant>) -> Bytes {
    let (header, payload) = match *reply {
        ShardReply::Done(ref result) | ShardReply::DoneInPlace { ref result, .. } => {
            (Header::from_result(token, None, grant), &result[..])
        }
        ShardReply::NotLeader(leader) => (Header::NotLeader { token, leader }, &[][..]),
        ShardReply::Moved(forwarding) => (Header::Moved { token, forwarding }, &[][..]),
    };
    header.encode_message(payload)
}

/// Like [`encode_reply`], and takes the result of a `DoneInPlace`. Its reservation stays in `reply`.
pub fn take_reply_message(
    shard: ShardId,
    token: u64,
    reply: &mut ShardReply,
    grant: Option<Grant>,
) -> OutgoingMessage {
    let content = match reply {
        ShardReply::DoneInPlace { result, .. } => {
            Header::from_result(token, None, grant).prepend_to(std::mem::take(result))
        }
        _ => encode_reply(token, reply, grant),
    };
    OutgoingMessage::from_result(shard, content)
}
