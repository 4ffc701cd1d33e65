//! A request on its way to a replica, which any thread can decode before it gets there.

use std::ops::Deref;

use crate::codec::DecodeError;
use crate::{Bundle, Operation, RequestClass, ShardRequest, prefetch_memory};

/// A [`ShardRequest`], with its operation if that is already decoded.
#[derive(Debug)]
pub struct IncomingRequest {
    request: ShardRequest,
    decoded_operation: Option<Operation>,
}

impl From<ShardRequest> for IncomingRequest {
    fn from(request: ShardRequest) -> Self {
        Self { request, decoded_operation: None }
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

    /// Decodes a commit on the calling thread, so that the leader's loop need not. That loop reports any error.
    pub fn decode_ahead(&mut self) {
        if self.class == RequestClass::Commit {
            self.decoded_operation = Operation::decode_request(&self.operation).ok();
        }
    }

    /// Starts to load the operation, which another core wrote, into the CPU cache.
    pub fn prefetch_operation(&self) {
        match self.get_decoded_bundle() {
            Some(Bundle { checks, mutations }) => {
                prefetch_memory(&checks[..]);
                prefetch_memory(&mutations[..]);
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
    pub fn into_operation(self) -> Result<Operation, DecodeError> {
        self.decoded_operation.map_or_else(|| Operation::decode_request(&self.request.operation), Ok)
    }

    fn get_decoded_bundle(&self) -> Option<&Bundle> {
        if let Some(Operation::Commit { bundle, .. }) = &self.decoded_operation { Some(bundle) } else { None }
    }
}
