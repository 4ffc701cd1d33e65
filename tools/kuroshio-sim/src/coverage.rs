//! Counts how often a run injected each fault and reached each rare path.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use kuroshio_feed::FeedMetrics;
use kuroshio_partitions::FetchMetrics;
use kuroshio_pipeline::PipelineMetrics;
use kuroshio_proto::{OperationResult, Outcome, RejectionReason, RequestError, Response, UnknownReason};
use kuroshio_read_replica::ReadReplicaMetrics;
use kuroshio_replica::ReplicaMetrics;
use kuroshio_routing::RouterMetrics;
use strum::{EnumIter, IntoEnumIterator};

use crate::FaultKind;

/// A path of the production code that a run may miss.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
#[expect(missing_docs, reason = "each name states its event")]
pub enum RarePath {
    ElectionWon,
    StalledLeaderSteppedDown,
    SlowLeaderTransferred,
    LivenessProbed,
    MemoryClaimQueued,
    SpeculatedBundleDiscarded,
    UncommittedEntryReplaced,
    RecoveryCompleted,
    RecoveryRepeated,
    ReplicaAdmitted,
    ReplicaRemoved,
    MembershipProposed,
    JointMembership,
    MembershipImposed,
    SoleVoterForced,
    SurvivorConfirmed,
    MachineImageRefused,
    DowngradedDuringFinalization,
    DowngradeRefused,
    JoinedDuringFinalization,
    ProposalOutsideFaultModel,
    LogCompacted,
    LogReadForFollower,
    LogPinned,
    /// The live entries of a log segment were copied to the end of the log.
    LogRelocated,
    /// The live records of a history segment were copied to a new one.
    SegmentRewritten,
    AppendReordered,
    SnapshotSent,
    SnapshotInstalled,
    SnapshotInstallInterrupted,
    SnapshotServedByFollower,
    SnapshotSourceReplaced,
    BacklogOvertaken,
    StoppedOnIoError,
    StartFailedOnIoError,
    CorruptionDetected,
    StateCompared,
    DuplicateRequest,
    RequestIdLookedUp,
    RequestRefused,
    KeyFetched,
    KeyExpired,
    ParallelBatch,
    FollowerRead,
    FollowerReadAfterReadIndex,
    ReadOffloaded,
    ReadReturnedToLeader,
    ReadReplicaLoaded,
    ReadReplicaDiscarded,
    ReadReplicaRead,
    RequestRelayed,
    RequestDetoured,
    RequestRetransmitted,
    RequestHedged,
    RouterRefusedRequest,
    WindowFull,
    OverloadRefused,
    RetryStorm,
    LinkCongested,
    BundleCommitted,
    CommitWithRead,
    CheckFailed,
    BundleCancelled,
    MutationRejected,
    KeyExists,
    PatchFailed,
    ExpressionFailed,
    QuotaExceeded,
    RequestIdConflict,
    RequestIdExpired,
    FeedTrimmed,
    FeedEventRelayed,
    FeedRelayReplaced,
    DiskFullRefusal,
    ExportBegun,
    ImportBegun,
    MoveChunkWritten,
    SourceSealed,
    TargetActivated,
    SourceReleased,
    MoveAborted,
    ImportDiscarded,
    BufferFrozen,
    BufferDropped,
    PartitionSplit,
    PartitionRemoved,
    PartitionedDatabaseMoved,
    PartitionedDatabaseDeleted,
    BaseFetched,
    BaseFetchHedged,
    BaseFetchUnavailable,
    BaseFetchMismatched,
    HotLeaderRecorded,
    MovedToDedicatedShard,
    MovedFromDedicatedShard,
    MovedBetweenSharedShards,
    RegionRetired,
    ShardRemoved,
}

/// Something that the simulator counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counter {
    /// An injected fault.
    Fault(FaultKind),
    /// A path that was reached.
    Path(RarePath),
}

impl Counter {
    /// Iterates over all counters.
    pub fn iter_paths() -> impl Iterator<Item = Self> {
        FaultKind::iter().map(Self::Fault).chain(RarePath::iter().map(Self::Path))
    }
}

/// The counts of one run.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<Counter, u64>);

impl Coverage {
    /// Returns the value of `counter`.
    pub fn get_count(&self, counter: Counter) -> u64 {
        self.0.get(&counter).copied().unwrap_or(0)
    }

    pub(crate) fn record_fault(&mut self, kind: FaultKind) {
        *self.0.entry(Counter::Fault(kind)).or_default() += 1;
    }

    pub(crate) fn record_path(&mut self, path: RarePath) {
        self.add_counts([(path, 1)]);
    }

    pub(crate) fn record_result(&mut self, result: &OperationResult) {
        if matches!(result, Ok(Response::OutcomeWithRead(_, read)) if read.is_ok()) {
            self.record_path(RarePath::CommitWithRead);
        }
        self.record_path(match result.as_ref().map(Response::get_outcome) {
            Ok(Some(Outcome::Committed(_))) => RarePath::BundleCommitted,
            Ok(Some(Outcome::NotCommitted(rejection))) => match rejection.reason {
                RejectionReason::CheckFailed => RarePath::CheckFailed,
                RejectionReason::Cancelled => RarePath::BundleCancelled,
                RejectionReason::QuotaExceeded => RarePath::QuotaExceeded,
                RejectionReason::KeyExists => RarePath::KeyExists,
                RejectionReason::PatchFailed => RarePath::PatchFailed,
                RejectionReason::ExpressionFailed(_) => RarePath::ExpressionFailed,
                _ => RarePath::MutationRejected,
            },
            Err(RequestError::Unknown(unknown)) => match unknown.reason {
                UnknownReason::RequestIdConflict => RarePath::RequestIdConflict,
                UnknownReason::RequestIdExpired => RarePath::RequestIdExpired,
                UnknownReason::FeedTrimmed => RarePath::FeedTrimmed,
                UnknownReason::DiskFull => RarePath::DiskFullRefusal,
                _ => return,
            },
            _ => return,
        });
    }

    /// Adds the final counters of a replica.
    pub(crate) fn record_feeds(&mut self, metrics: &FeedMetrics) {
        self.add_counts([
            (RarePath::FeedEventRelayed, metrics.received_event_count.load(Relaxed)),
            (RarePath::FeedRelayReplaced, metrics.failed_relay_count.load(Relaxed)),
        ]);
    }

    pub(crate) fn record_replica(&mut self, metrics: &ReplicaMetrics) {
        self.add_counts([
            (RarePath::ElectionWon, metrics.leadership_count),
            (RarePath::StalledLeaderSteppedDown, metrics.stall_count),
            (RarePath::SlowLeaderTransferred, metrics.slow_transfer_count),
            (RarePath::LivenessProbed, metrics.liveness_probe_count),
            (RarePath::RecoveryCompleted, metrics.recovery_count),
            (RarePath::RecoveryRepeated, metrics.recovery_count.saturating_sub(1)),
            (RarePath::ReplicaAdmitted, metrics.admission_count),
            (RarePath::MembershipProposed, metrics.membership_change_count),
            (RarePath::MembershipImposed, metrics.imposed_membership_count),
            (RarePath::LogCompacted, metrics.compaction_count),
            (RarePath::LogReadForFollower, metrics.log_read_count),
            (RarePath::FollowerReadAfterReadIndex, metrics.confirmed_follower_read_count),
            (RarePath::AppendReordered, metrics.reordered_append_count),
            (RarePath::SnapshotSent, metrics.sent_snapshot_count),
            (RarePath::SnapshotSourceReplaced, metrics.replaced_source_count),
            (RarePath::SnapshotInstalled, metrics.installed_snapshot_count),
        ]);
    }

    /// Adds the final counters of an epoch.
    pub(crate) fn record_epoch(&mut self, metrics: &PipelineMetrics) {
        self.add_counts([
            (RarePath::SpeculatedBundleDiscarded, metrics.speculated_bundle_count),
            (RarePath::DuplicateRequest, metrics.duplicate_count),
            (RarePath::RequestIdLookedUp, metrics.id_lookup_count),
            (RarePath::RequestRefused, metrics.refused_count),
            (RarePath::KeyFetched, metrics.fetched_key_count),
            (RarePath::KeyExpired, metrics.expired_key_count),
            (RarePath::ParallelBatch, metrics.parallel_batch_count),
        ]);
    }

    /// Adds the final counters of a node's read replicas.
    pub(crate) fn record_read_replicas(&mut self, metrics: &ReadReplicaMetrics) {
        self.add_counts([
            (RarePath::ReadReplicaLoaded, metrics.loaded_copy_count),
            (RarePath::ReadReplicaDiscarded, metrics.discarded_copy_count),
            (RarePath::ReadReplicaRead, metrics.read_count),
        ]);
    }

    /// Adds the final counters of a node's fetcher.
    pub(crate) fn record_fetcher(&mut self, metrics: &FetchMetrics) {
        self.add_counts([
            (RarePath::BaseFetched, metrics.fetch_count),
            (RarePath::BaseFetchHedged, metrics.hedge_count),
            (RarePath::BaseFetchUnavailable, metrics.unavailable_count),
            (RarePath::BaseFetchMismatched, metrics.mismatch_count),
        ]);
    }

    /// Adds the final counters of a router.
    pub(crate) fn record_router(&mut self, metrics: &RouterMetrics) {
        self.add_counts([
            (RarePath::ReadOffloaded, metrics.offloaded_read_count),
            (RarePath::ReadReturnedToLeader, metrics.returned_read_count),
            (RarePath::RequestRelayed, metrics.relayed_count),
            (RarePath::RequestDetoured, metrics.detoured_count),
            (RarePath::RequestRetransmitted, metrics.retransmitted_count),
            (RarePath::RequestHedged, metrics.hedged_count),
            (RarePath::RouterRefusedRequest, metrics.refused_count),
            (RarePath::WindowFull, metrics.queued_count),
        ]);
    }

    pub(crate) fn add_counts(&mut self, counts: impl IntoIterator<Item = (RarePath, u64)>) {
        for (path, count) in counts.into_iter().filter(|&(_, count)| count > 0) {
            *self.0.entry(Counter::Path(path)).or_default() += count;
        }
    }
}
