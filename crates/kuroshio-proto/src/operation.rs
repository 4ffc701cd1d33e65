//! The operations that a shard serves. Every operation is idempotent, so the network may repeat it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Authentication, Bundle, BundleHash, ChangesRequest, ChangesResponse, CommitReadResult, DatabaseId,
    FenceSet, Flow, Forwarding, MoveStatus, MoveStep, NodeId, Outcome, ReadRequest, ReadResponse,
    RequestClass, RequestError, RequestId, ShardId, codec,
};

/// An operation on one database, or on the shard itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Sequences a validated bundle, or returns the recorded outcome of its request id.
    Commit {
        /// The identity of the bundle.
        request_id: RequestId,
        /// The hash that a retry must match. `None` stands for `bundle.compute_hash()`, which
        /// [`Operation::decode_request`] takes from the encoding.
        bundle_hash: Option<BundleHash>,
        /// A strong read that follows the outcome.
        read: Option<Box<ReadRequest>>,
        /// The transaction.
        bundle: Bundle,
    },
    /// Returns the recorded outcome, or sequences a cancellation.
    Cancel(RequestId),
    /// Returns the recorded outcome, or `NotSeen`.
    Lookup(RequestId),
    /// Reads keys and ranges.
    Read(ReadRequest),
    /// Reads a page of the change feed.
    Changes(ChangesRequest),
    /// Returns the [`DatabaseStatus`].
    Describe,
    /// Creates the database or replaces its settings, and returns the [`DatabaseStatus`]. It takes no
    /// sequence number, and has no effect unless `revision` exceeds the database's.
    Configure {
        /// The catalog's revision of the database record.
        revision: u64,
        /// The new settings.
        settings: DatabaseSettings,
    },
    /// Sequences the deletion of the database, and returns the [`DatabaseStatus`]. It has no effect unless
    /// `revision` exceeds the database's. A later `Configure` continues the sequence numbers.
    Delete {
        /// The catalog's revision of the database record.
        revision: u64,
    },
    /// Acts on the shard's Raft group, and returns the [`ShardStatus`]. The database id is ignored.
    Shard(ShardOperation),
    /// Performs a step of a move, and returns the [`MoveStatus`]. It is never forwarded.
    Move {
        /// The number of the move.
        generation: u64,
        /// The step.
        step: MoveStep,
    },
    /// An operation that another shard answered with [`ShardReply::Moved`]. The shard holds it until the move
    /// of `generation` has activated the database there.
    Forwarded {
        /// The `generation` of the [`Forwarding`].
        generation: u64,
        /// The encoded operation, which is not itself `Forwarded`.
        operation: Bytes,
    },
    /// Adds to the fences of the shard, and returns them after a read barrier. The database is
    /// [`DatabaseId::TOKEN_FENCES`]. After a success, no request that `fences` refuses takes effect on this shard.
    MergeFences {
        /// The added fences, which may be none.
        fences: FenceSet,
        /// See [`FenceSet::select_unknown_fences`].
        known_checksum: u64,
    },
    /// Returns the [`crate::ReadIndex`] after a read barrier. It fails if an ordinary strong read would.
    ReadIndex {
        /// See [`FenceSet::select_unknown_fences`].
        known_fence_checksum: u64,
    },
    /// Returns the [`DatabaseHead`] of each of these databases after one read barrier. The route's database is
    /// [`DatabaseId::TOKEN_FENCES`].
    ListHeads(Vec<DatabaseId>),
    /// Like `ListHeads`, and renews the leases of a followed backup on these databases.
    FollowHeads {
        /// The databases.
        databases: Vec<DatabaseId>,
        /// The listing that it belongs to.
        pass: BackupPass,
    },
    /// Precedes a deletion. If a backup has a lease on the database, that refuses new bundles for a few seconds. The route's
    /// database is [`DatabaseId::TOKEN_FENCES`].
    Close {
        /// The database.
        database: DatabaseId,
        /// Its name, which decides its partition.
        name: String,
        /// The catalog's revision of the database. The operation has no effect on a later one, or on another incarnation.
        revision: u64,
    },
    /// Performs a step of a checkpoint on the owner of a large database. From cluster version 9.
    Checkpoint(Box<crate::CheckpointStep>),
}

/// One listing of a backup that follows its databases.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPass {
    /// A random id of the process.
    pub backup_id: u64,
    /// It increases with each listing.
    pub number: u64,
    /// The latest pass whose heads the backup has stored, or 0.
    pub stored_number: u64,
    /// Set if the backup will list every new database of this partition.
    pub partition: Option<crate::transfer::Partition>,
}

impl Operation {
    /// Builds a commit of `bundle`, which the caller has validated.
    pub fn new_commit(request_id: RequestId, bundle: Bundle) -> Self {
        Self::new_commit_with_read(request_id, bundle, None)
    }

    /// Returns the size above which the result is replaced by [`Response::ResultTooLarge`].
    pub fn get_max_result_bytes(&self) -> Option<usize> {
        match self {
            Self::Read(request) => request.max_result_bytes,
            Self::Changes(request) => request.max_result_bytes,
            _ => None,
        }
    }

    /// Decodes the operation of a [`ShardRequest`] for the leader. Its keys and values are slices of `encoding`.
    pub fn decode_request(encoding: &Bytes) -> Result<Self, codec::DecodeError> {
        let mut operation = codec::decode_shared(encoding)?;
        if let Self::Commit { request_id, bundle_hash: bundle_hash @ None, read, .. } = &mut operation {
            // The bundle follows the variant's index, the id, the tag of `None` and the read.
            *bundle_hash = Some(BundleHash::from_encoding(
                &encoding[2 + codec::measure_encoding(&(request_id, read))..],
            ));
        }
        Ok(operation)
    }
}

/// An operation that a shard leader performs on its Raft group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardOperation {
    /// Changes nothing.
    Describe,
    /// Replicates a new target membership, toward which every later leader works: it adds learners, promotes
    /// them once they have caught up, and then removes the other replicas. It has no effect unless
    /// `revision` exceeds the shard's.
    SetMembers {
        /// The controller's revision of the shard record.
        revision: u64,
        /// The nodes that should be voters.
        nodes: Vec<NodeId>,
    },
    /// Starts a transfer of the leadership to a voter.
    TransferLeadership(NodeId),
    /// The core of the leader's node answers it with the [`Response::ReadReplicas`] of the route's database. A replica treats it as `Describe`.
    ListReadReplicas,
}

/// The quotas and retentions of a database.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseSettings {
    /// The size at which bundles that grow the database are rejected.
    pub max_size_bytes: u64,
    /// The number of commits per second above which commits are refused.
    pub max_commits_per_s: Option<u32>,
    /// The time for which the record of a UUIDv7 is kept.
    pub request_retention_ms: u64,
    /// The time for which feed events are kept.
    pub feed_retention_ms: u64,
    /// The size above which the oldest feed events are trimmed early.
    pub max_feed_bytes: u64,
    /// The sequence number before the first bundle. It applies only when the database is created, except that the
    /// catalog skips to it.
    pub initial_sequence: u64,
    /// The unfinished restore or import, which alone can use the database. See [`crate::transfer`].
    pub load_id: Option<u64>,
}

impl DatabaseSettings {
    /// Returns the size of the retained records of UUIDv7s at which further bundles are refused.
    ///
    /// A small quota bounds the disk space of a tenant, so its first GiB counts 4 times. The rest counts 32 times, so
    /// that the default holds an hour of 400,000 commits per second, at over 300 bytes each.
    pub fn get_max_request_bytes(&self) -> u64 {
        let small_bytes = self.max_size_bytes.min(1 << 30);
        (self.max_size_bytes - small_bytes).saturating_mul(32).saturating_add(4 * small_bytes).max(32 << 20)
    }
}

impl Default for DatabaseSettings {
    fn default() -> Self {
        Self {
            max_size_bytes: 16 << 30,
            max_commits_per_s: None,
            request_retention_ms: 3_600_000,
            feed_retention_ms: 3_600_000,
            max_feed_bytes: 1 << 30,
            initial_sequence: 0,
            load_id: None,
        }
    }
}

/// The durable state of a database.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseStatus {
    /// The latest durable sequence number.
    pub sequence: u64,
    /// The size that counts toward `max_size_bytes`.
    pub size_bytes: u64,
    /// The size that counts toward [`DatabaseSettings::get_max_request_bytes`].
    pub request_bytes: u64,
    /// The size that counts toward `max_feed_bytes`.
    pub feed_bytes: u64,
    /// `feed_retention_ms`, or the shorter time that `max_feed_bytes` leaves.
    pub effective_feed_retention_ms: u64,
    /// The purges that have rows left to remove.
    pub purge_count: u64,
    /// The erasures that have records left to rewrite.
    pub erasure_count: u64,
    /// The revision of the latest `Configure` or `Delete`.
    pub revision: u64,
    /// The number of moves begun.
    pub move_count: u64,
    /// The time of the latest creation, lowered to any earlier commit time since. It is 0 if an earlier release created
    /// the database.
    pub creation_time_ms: u64,
    /// This leader gives no bundle after `sequence` an earlier commit time. It is 0 except in the reply to a query.
    pub min_next_time_ms: u64,
    /// The commit time of the latest trimmed event, if it is known.
    pub feed_trimmed_time_ms: Option<u64>,
    /// Whether `revision` is a deletion. `Describe` has `DatabaseNotFound` instead.
    pub is_deleted: bool,
    /// The settings of `revision`.
    pub settings: Box<DatabaseSettings>,
}

/// The end of a database's feed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseHead {
    /// See [`DatabaseStatus::revision`].
    pub revision: u64,
    /// The position of the latest durable event.
    pub position: crate::FeedPosition,
    /// See [`DatabaseStatus::creation_time_ms`].
    pub creation_time_ms: u64,
    /// See [`DatabaseStatus::min_next_time_ms`].
    pub min_next_time_ms: u64,
}

impl DatabaseHead {
    /// The `min_next_time_ms` of a deleted database, whose `position` is that of the deletion.
    pub const DELETED_TIME_MS: u64 = u64::MAX;

    /// Returns whether `revision` is a deletion.
    pub fn is_deleted(&self) -> bool {
        self.min_next_time_ms == Self::DELETED_TIME_MS
    }
}

/// The length of the interval of revisions that one database of a name owns. It is a power of ten, so that a revision
/// shows its incarnation.
pub const REVISIONS_PER_INCARNATION: u64 = 1_000_000_000;

/// The incarnations that every name skips when the catalog loses commits, which may have created and deleted it.
pub const INCARNATIONS_PER_CATALOG_LOSS: u64 = 1_000_000;

/// Returns whether `revision` is that of a creation before which the catalog knew no database of the name.
pub fn is_first_revision(revision: u64) -> bool {
    revision % (INCARNATIONS_PER_CATALOG_LOSS * REVISIONS_PER_INCARNATION) == 1
}

/// The time from the last moment at which any node reports an incarnation as current until its deletion returns. A call
/// that a client binds to an incarnation that it has seen within this time therefore began before that return.
pub const DELETION_MARGIN: std::time::Duration = std::time::Duration::from_secs(1);

/// The terms that a replica skips when it continues without committed entries at the operator's request. Elections never
/// use that many, so the quotient of a term by this number counts the accepted losses of its shard.
pub const TERMS_PER_ACCEPTED_LOSS: u64 = 1 << 32;

/// The numbers that a database skips per accepted loss: those of almost 12 hours at 100,000 commits per second.
pub const SEQUENCES_PER_ACCEPTED_LOSS: u64 = 1 << 32;

/// A shard's Raft group, as its leader sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// The leader's node.
    pub leader: NodeId,
    /// The Raft term.
    pub term: u64,
    /// The revision of the latest `SetMembers`.
    pub revision: u64,
    /// The nodes of the voters.
    pub voters: Vec<NodeId>,
    /// The nodes of the learners.
    pub learners: Vec<NodeId>,
    /// The voters and learners that answer the leader and have caught up.
    pub healthy_nodes: Vec<NodeId>,
    /// The other members that are or recently were slow, or whose disks have no space for entries.
    pub slow_nodes: Vec<NodeId>,
}

/// The increment of a shard's revision that seals it, or ends its seal. Other changes of the members add 1.
pub const SEAL_REVISION_STEP: u64 = 1 << 32;

/// Returns whether a shard with this revision of [`ShardOperation::SetMembers`] is *sealed*. Its leader then refuses all but
/// shard operations, so that it can be removed. It requires cluster version 9.
pub const fn is_revision_sealed(revision: u64) -> bool {
    revision / SEAL_REVISION_STEP % 2 == 1
}

impl ShardStatus {
    /// Returns whether `node` is healthy and fast enough for a transfer of the leadership.
    pub fn can_lead(&self, node: NodeId) -> bool {
        self.healthy_nodes.contains(&node) && !self.slow_nodes.contains(&node)
    }
}

/// The successful result of an [`Operation`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// Answers `Commit`, `Cancel` and `Lookup`.
    Outcome(Outcome),
    /// Answers a `Commit` that has a read.
    OutcomeWithRead(Outcome, Box<CommitReadResult>),
    /// Answers `Read`.
    Read(ReadResponse),
    /// Answers `Changes`.
    Changes(ChangesResponse),
    /// Answers `Describe`, `Configure` and `Delete`.
    Database(DatabaseStatus),
    /// Answers `Shard`.
    Shard(ShardStatus),
    /// Answers `Move`.
    Move(Box<MoveStatus>),
    /// Replaces a result above the `max_result_bytes` of a `Read` or `Changes`.
    ResultTooLarge {
        /// The mean size of its first elements, from which the sender estimates the whole.
        element_bytes: usize,
    },
    /// Answers a request whose [`ShardRequest::max_revision`] is below `revision`. It had no effect on the successor.
    Superseded {
        /// The id that all databases of the name have.
        database: DatabaseId,
        /// A committed revision of a later database.
        revision: u64,
    },
    /// A gateway's own answer to a client's request for the current incarnation.
    Incarnation(u64),
    /// Answers `MergeFences`.
    Fences(FenceSet),
    /// Answers `ReadIndex`.
    ReadIndex(crate::ReadIndex),
    /// The nodes whose read replicas have caught up.
    ReadReplicas(Vec<NodeId>),
    /// Answers `ListHeads`, with `None` for a database that the shard does not serve. A deleted
    /// database [has a head](DatabaseHead::is_deleted).
    Heads(Vec<Option<DatabaseHead>>),
    /// Answers [`MoveStep::Inspect`].
    Copy(Box<crate::CopyStatus>),
    /// Answers `FollowHeads`.
    FollowedHeads {
        /// As in `Heads`.
        heads: Vec<Option<DatabaseHead>>,
        /// The databases whose deletion waits for this backup.
        closed_databases: Vec<DatabaseId>,
    },
    /// Answers `Close`.
    Closure {
        /// Whether every backup with a lease has stored the database's last commit.
        is_stored: bool,
    },
    /// Answers `Close` while the closed database waits for a backup.
    PendingClosure {
        /// The leader's monotonic time at which the closure began. It changes whenever the database may have taken a commit.
        start_us: u64,
    },
    /// Answers `Checkpoint`.
    Checkpoint(Box<crate::CheckpointStatus>),
    /// Answers [`crate::CheckpointStep::ReadBuffer`].
    Buffer(crate::BufferPage),
}

/// The result of an [`Operation`].
pub type OperationResult = Result<Response, RequestError>;

/// The location of a database. A stale `shard` is valid: that shard answers [`ShardReply::Moved`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Route {
    /// The shard that holds or held the database.
    pub shard: ShardId,
    /// The database.
    pub database: DatabaseId,
}

/// A route that stops being valid at a revision of the database, or at the fence of a token.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FencedRoute {
    /// The location.
    pub route: Route,
    /// See [`ShardRequest::max_revision`].
    pub max_revision: Option<u64>,
    /// See [`ShardRequest::authentication`].
    pub authentication: Option<Authentication>,
}

impl From<Route> for FencedRoute {
    fn from(route: Route) -> Self {
        Self { route, max_revision: None, authentication: None }
    }
}

/// An encoded operation with what routers need, so that they forward it without decoding it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRequest {
    /// The destination.
    pub route: Route,
    /// The highest revision of the database to which the request is addressed. A higher one belongs to a later
    /// database of the same name, which answers [`Response::Superseded`].
    pub max_revision: Option<u64>,
    /// The client for which the request acts. The leader compares it with the shard's [`crate::FenceSet`].
    pub authentication: Option<Authentication>,
    /// The class of the operation, which forwarding does not change.
    pub class: RequestClass,
    /// The time for which the sender still waits. A router sets it for each transmission.
    pub timeout_ms: u32,
    /// Whether a follower may answer.
    pub allows_follower: bool,
    /// Whether this is a read of a tenant's rows. While the database is busy, a router sends it to a follower or a read replica,
    /// with `allows_follower`.
    pub allows_read_server: bool,
    /// See [`ChangesRequest::prefers_follower`].
    pub prefers_follower: bool,
    /// The time for which the shard may hold the request by design, which delays retransmission.
    pub wait_ms: u32,
    /// Whether the result gets a [`crate::Trace`]. The envelope of a message carries it.
    #[serde(skip)]
    pub is_traced: bool,
    /// The encoded [`Operation`].
    pub operation: Bytes,
}

impl ShardRequest {
    /// Encodes `operation` for the database at `route`.
    pub fn new(route: impl Into<FencedRoute>, operation: &Operation) -> Self {
        let FencedRoute { route, max_revision, authentication } = route.into();
        let (allows_follower, wait_ms) = match operation {
            Operation::Read(read) => (!read.get_freshness().requires_read_index(), 0),
            Operation::Changes(changes) => (false, changes.wait_ms),
            _ => (false, 0),
        };
        let allows_read_server = matches!(operation, Operation::Read(_)) && !route.database.is_system();
        let prefers_follower = matches!(operation, Operation::Changes(changes) if changes.prefers_follower);
        let (class, operation) =
            (RequestClass::from_operation(route.database, operation), codec::encode(operation));
        Self {
            route,
            max_revision,
            authentication,
            class,
            timeout_ms: u32::MAX,
            is_traced: false,
            allows_follower,
            allows_read_server,
            prefers_follower,
            wait_ms,
            operation,
        }
    }

    /// Returns the route from which the request was built.
    pub fn get_fenced_route(&self) -> FencedRoute {
        FencedRoute {
            route: self.route,
            max_revision: self.max_revision,
            authentication: self.authentication,
        }
    }

    /// Returns the number that identifies the client's token in shares of a queue.
    pub fn get_holder(&self) -> Option<u64> {
        self.authentication.map(|authentication| authentication.secret.0)
    }

    /// Returns the memory that the request occupies in a router or a queue.
    pub fn get_memory_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 256;
        OVERHEAD_BYTES + self.operation.len()
    }

    /// Returns the time that an event loop needs to accept the request. The work on stored rows is measured separately.
    pub fn estimate_cost_us(&self) -> u32 {
        const BYTES_PER_US: usize = 128;
        (self.get_memory_bytes() / BYTES_PER_US) as u32
    }

    /// Returns whether the operation is an [`Operation::Move`]. It decodes the operation of a control request.
    pub fn is_move_step(&self) -> bool {
        self.class == RequestClass::Control
            && matches!(codec::decode(&self.operation), Ok(Operation::Move { .. }))
    }

    /// Returns the flow in which the request waits.
    pub fn get_flow(&self) -> Flow {
        Flow { database: self.route.database, class: self.class }
    }

    /// Addresses the request to the shard that a [`ShardReply::Moved`] named.
    pub fn follow_forwarding(&mut self, Forwarding { shard, generation }: Forwarding) {
        let operation = match codec::decode(&self.operation) {
            Ok(Operation::Forwarded { operation, .. }) => operation,
            _ => self.operation.clone(),
        };
        self.route.shard = shard;
        // A follower cannot hold the request until the activation.
        (self.allows_follower, self.allows_read_server, self.prefers_follower) = (false, false, false);
        self.operation = codec::encode(&Operation::Forwarded { generation, operation });
    }

    /// Shortens the wait of a feed poll to `remaining_ms`, or to 1 ms.
    pub fn limit_wait(&mut self, remaining_ms: u32) {
        if remaining_ms.max(1) < self.wait_ms {
            self.wait_ms = remaining_ms.max(1);
            self.operation = replace_wait(&self.operation, self.wait_ms);
        }
    }
}

fn replace_wait(encoded_operation: &Bytes, wait_ms: u32) -> Bytes {
    let Ok(mut operation) = codec::decode(encoded_operation) else { return encoded_operation.clone() };
    match &mut operation {
        Operation::Changes(changes) => changes.wait_ms = wait_ms,
        Operation::Forwarded { operation, .. } => *operation = replace_wait(operation, wait_ms),
        _ => {}
    }
    codec::encode(&operation)
}

/// A replica's answer to a [`ShardRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardReply {
    /// The encoded [`OperationResult`].
    Done(Bytes),
    /// The replica does not lead the shard, or its epoch ended while it held the request. The router sends
    /// the request again, to the named leader if there is one.
    NotLeader(Option<NodeId>),
    /// The database is not served here. The router sends the request to the named shard.
    Moved(Forwarding),
    /// Like `Done`, for a result that is too large to be copied.
    DoneInPlace {
        /// The encoded [`OperationResult`], in a buffer that the recipient can take over.
        result: Bytes,
        /// Has no content, and keeps the memory of `result` reserved at the replica until it is dropped.
        reservation: Bytes,
    },
}

impl ShardReply {
    /// Returns `DoneInPlace` if the encoded `result` has a separate `reservation`, and otherwise `Done`.
    pub fn from_encoding(result: Bytes, reservation: Option<Bytes>) -> Self {
        match reservation {
            Some(reservation) => Self::DoneInPlace { result, reservation },
            None => Self::Done(result),
        }
    }

    /// Encodes `result` as a final answer.
    pub fn from_result(result: &OperationResult) -> Self {
        Self::Done(codec::encode(result))
    }
}

/// Identifies, to a replica's host, the party that waits for a [`ShardReply`]. Replicas only echo it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReplyAddress {
    /// The node whose router sent the request.
    pub node: NodeId,
    /// That router's number for the request.
    pub token: u64,
}
