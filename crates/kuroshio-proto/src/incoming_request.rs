//! A request on its way to a replica, which any thread can decode before it gets there.

use std::ops::Deref;

use bytes::Bytes;

use crate::codec::DecodeError;
use crate::{
    Bundle, BundleHash, Operation, ReadRequest, RequestClass, RequestId, ShardRequest,
    prefetch_later_element, prefetch_memory,
};

/// The commits that share a buffer, and the size of each. They bound the memory that one of them retains.
const GROUP_REQUEST_COUNT: usize = 8;
const MAX_GROUPED_OPERATION_BYTES: usize = 512;
/// The start of an encoded commit, which holds its id and its first keys. The leader's loop reads few values.
const PREFETCHED_KEY_BYTES: usize = 96;

/// A [`ShardRequest`], with its operation if that is already decoded.
#[derive(Debug)]
pub struct IncomingRequest {
    request: ShardRequest,
    /// An `Operation` is much larger, and the leader's loop moves a request several times.
    decoded_commit: Option<(RequestId, BundleHash, Option<Box<ReadRequest>>, Bundle)>,
}

impl From<ShardRequest> for IncomingRequest {
    fn from(request: ShardRequest) -> Self {
        Self { request, decoded_commit: None }
    }
}

impl Deref for IncomingRequest {
    type Target = ShardRequest;

    fn deref(&self) -> &ShardRequest {
        &self.request
    }
}

impl IncomingRequest {
    /// The number of requests by which a loop should call [`Self::prefetch_operation`] ahead of their use.
    pub const PREFETCH_DISTANCE: usize = 4;

    /// Sets the time that remains until the deadline, after a wait.
    pub fn set_timeout_ms(&mut self, timeout_ms: u32) {
        self.request.timeout_ms = timeout_ms;
    }

    /// Decodes the commits among `requests` on the calling thread, so that the leader's loop need not. That loop reports any
    /// error.
    ///
    /// Consecutive small commits of one database are first copied into one buffer. The loop then reads their keys
    /// sequentially, and has one reference count to load for all of them.
    pub fn decode_commits<T>(requests: &mut [(T, Self)]) {
        let is_small_commit = |request: &Self| {
            request.class == RequestClass::Commit && request.operation.len() <= MAX_GROUPED_OPERATION_BYTES
        };
        let runs = requests.chunk_by_mut(|(_, first), (_, second)| {
            first.route == second.route && is_small_commit(first) && is_small_commit(second)
        });
        for group in runs.flat_map(|run| run.chunks_mut(GROUP_REQUEST_COUNT)).filter(|group| group.len() > 1)
        {
            let mut buffer =
                Vec::with_capacity(group.iter().map(|(_, request)| request.operation.len()).sum());
            group.iter().for_each(|(_, request)| buffer.extend_from_slice(&request.operation));
            let mut buffer = Bytes::from(buffer);
            for (_, Self { request, .. }) in group {
                request.operation = buffer.split_to(request.operation.len());
            }
        }
        for (_, request) in requests.iter_mut().filter(|(_, request)| request.class == RequestClass::Commit) {
            if let Ok(Operation::Commit { request_id, bundle_hash: Some(bundle_hash), read, bundle }) =
                Operation::decode_request(&request.operation)
            {
                request.decoded_commit = Some((request_id, bundle_hash, read, bundle));
            }
        }
    }

    /// Starts to load the request, which another core wrote, into the CPU cache.
    pub fn prefetch_operation(&self) {
        prefetch_later_element(self);
        match self.get_decoded_bundle() {
            Some(Bundle { checks, mutations }) => {
                prefetch_memory(&checks[..]);
                prefetch_memory(&mutations[..]);
                prefetch_memory(&self.operation[..self.operation.len().min(PREFETCHED_KEY_BYTES)]);
            }
            None => prefetch_memory(&self.operation[..]),
        }
    }

    /// Returns the memory that decoding has added.
    pub fn measure_decoded_bytes(&self) -> usize {
        self.get_decoded_bundle()
            .map_or(0, |bundle| size_of_val(&bundle.checks[..]) + size_of_val(&bundle.mutations[..]))
    }

    /// Returns the operation, which it decodes if necessary.
    #[inline]
    pub fn into_operation(self) -> Result<Operation, DecodeError> {
        match self.decoded_commit {
            Some((request_id, hash, read, bundle)) => {
                Ok(Operation::Commit { request_id, bundle_hash: Some(hash), read, bundle })
            }
            None => Operation::decode_request(&self.request.operation),
        }
    }

    fn get_decoded_bundle(&self) -> Option<&Bundle> {
        self.decoded_commit.as_ref().map(|(.., bundle)| bundle)
    }
}
