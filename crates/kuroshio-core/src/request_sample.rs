//! What a gateway measures about each commit and read of a tenant.

use bytes::Bytes;
use kuroshio_proto::{
    DatabaseId, Now, RegionId, RequestClass, RequestError, ShardRequest, UnknownReason, codec,
};
use kuroshio_routing::decode_result;

/// How a request ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SampleStatus {
    /// A commit took effect.
    Committed,
    /// The outcome of a commit is `not_committed`.
    Rejected,
    /// A commit was refused, or timed out.
    RefusedCommit,
    /// A read or a lookup was answered.
    Read,
    /// It was refused, or timed out.
    RefusedRead,
}

/// One finished request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RequestSample {
    /// Its database.
    pub database: DatabaseId,
    /// The region of the database's shard.
    pub home_region: RegionId,
    /// Its result.
    pub status: SampleStatus,
    /// The time from its submission to its result.
    pub latency_us: u64,
    /// The encoded size of its operation and its result.
    pub size_bytes: u32,
}

/// The part of a [`RequestSample`] that is known at the submission.
#[derive(Clone, Copy)]
pub(crate) struct SampleStart {
    database: DatabaseId,
    home_region: RegionId,
    is_commit: bool,
    start_us: u64,
    operation_bytes: u32,
}

impl SampleStart {
    /// Returns `None` unless `request` is a commit, a read or a lookup of a tenant.
    pub fn from_request(now: Now, request: &ShardRequest) -> Option<Self> {
        matches!(request.class, RequestClass::Commit | RequestClass::Read | RequestClass::EventualRead).then(
            || Self {
                database: request.route.database,
                home_region: request.route.shard.get_region(),
                is_commit: request.class == RequestClass::Commit,
                start_us: now.monotonic_us,
                operation_bytes: request.operation.len() as u32,
            },
        )
    }

    pub fn finish_sample(self, now: Now, result: &Bytes) -> RequestSample {
        // These are the variant indexes of `Response` and `Outcome`.
        let status = match (self.is_commit, codec::decode_prefix::<Result<(u8, u8), ()>>(result)) {
            (true, Ok((Ok((0 | 1, 0)), _))) => SampleStatus::Committed,
            (true, Ok((Ok((0 | 1, _)), _))) => SampleStatus::Rejected,
            (true, _) => SampleStatus::RefusedCommit,
            (false, Ok((Ok(_), _))) => SampleStatus::Read,
            (false, _) => match decode_result(result) {
                Err(RequestError::Unknown(error)) if error.reason == UnknownReason::NotSeen => {
                    SampleStatus::Read
                }
                _ => SampleStatus::RefusedRead,
            },
        };
        RequestSample {
            database: self.database,
            home_region: self.home_region,
            status,
            latency_us: now.monotonic_us.saturating_sub(self.start_us),
            size_bytes: self.operation_bytes + result.len() as u32,
        }
    }
}
