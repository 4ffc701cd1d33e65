//! The request ids of one database that are between admission and apply.
//!
//! An id stays here until its record is visible in store snapshots, and every further copy joins it. So an id
//! that is not here either has no record or has one in every later snapshot, and it is never sequenced twice.

use std::collections::hash_map::Entry;
use std::ops::{Index, IndexMut};

use bytes::Bytes;
use foldhash::HashMap;
use kuroshio_proto::{BundleHash, RequestId, UnknownReason};
use slab::Slab;
use smallvec::SmallVec;

use crate::evaluator::Work;
use crate::format::request_record::RequestRecord;
use crate::gate::{Gate, Waiter, encode_unknown};

/// The copies of one request that wait at the same time.
const MAX_WAITER_COUNT: usize = 64;
/// The capacity above which an empty table frees its memory.
const MAX_IDLE_CAPACITY: usize = 16;

/// A request's handle in its [`RequestTable`].
#[derive(Debug, Clone, Copy)]
pub(crate) struct RequestIndex(usize);

/// The first copy of a request id, with the waiters of all copies.
pub(crate) struct Request {
    pub id: RequestId,
    /// `None` for a cancellation.
    pub bundle_hash: Option<BundleHash>,
    /// `None` once the request is sequenced.
    pub work: Option<Work>,
    pub cost_bytes: usize,
    /// Each with the hash of its bundle, or `None` for a cancellation or lookup.
    pub waiters: SmallVec<[(Waiter, Option<BundleHash>); 1]>,
    /// Set only when the record is durable.
    pub record: Option<RequestRecord>,
}

impl Request {
    /// Adds another copy, whose hash is `None` if it matches any bundle.
    pub fn join_waiter(&mut self, waiter: Waiter, bundle_hash: Option<BundleHash>, gate: &mut Gate) {
        if let Some(record) = &self.record {
            gate.send_reply(waiter, select_reply(&self.id, record, bundle_hash));
        } else if self.waiters.len() < MAX_WAITER_COUNT {
            self.waiters.push((waiter, bundle_hash));
        } else {
            let message =
                format!("request_id {} has {MAX_WAITER_COUNT} waiting copies, the maximum", self.id);
            gate.send_reply(waiter, encode_unknown(UnknownReason::Overloaded, message));
        }
    }

    /// Answers the present and future waiters from the durable `record`.
    pub fn publish_record(&mut self, record: RequestRecord, gate: &mut Gate) {
        for (waiter, bundle_hash) in self.waiters.drain(..) {
            gate.send_reply(waiter, select_reply(&self.id, &record, bundle_hash));
        }
        self.record = Some(record);
    }
}

fn select_reply(request_id: &RequestId, record: &RequestRecord, bundle_hash: Option<BundleHash>) -> Bytes {
    match (record.bundle_hash, bundle_hash) {
        (Some(recorded), Some(received)) if recorded != received => encode_unknown(
            UnknownReason::RequestIdConflict,
            format!("request_id {request_id} is recorded with a different bundle"),
        ),
        _ => record.reply.clone(),
    }
}

#[derive(Default)]
pub(crate) struct RequestTable {
    indexes: HashMap<RequestId, RequestIndex>,
    requests: Slab<Request>,
}

impl RequestTable {
    pub fn find_request(&mut self, request_id: &RequestId) -> Option<&mut Request> {
        Some(&mut self.requests[self.indexes.get(request_id)?.0])
    }

    /// Adds a request whose id is not in the table.
    pub fn insert_request(&mut self, request: Request) -> RequestIndex {
        match self.indexes.entry(request.id.clone()) {
            Entry::Vacant(entry) => *entry.insert(RequestIndex(self.requests.insert(request))),
            Entry::Occupied(_) => panic!("request_id {} is already in flight", request.id),
        }
    }

    pub fn remove_request(&mut self, index: RequestIndex) -> Request {
        let request = self.requests.remove(index.0);
        self.indexes.remove(&request.id);
        if self.requests.is_empty() && self.requests.capacity() > MAX_IDLE_CAPACITY {
            *self = Self::default();
        }
        request
    }

    pub fn get_request_count(&self) -> usize {
        self.requests.len()
    }
}

impl Index<RequestIndex> for RequestTable {
    type Output = Request;

    fn index(&self, index: RequestIndex) -> &Request {
        &self.requests[index.0]
    }
}

impl IndexMut<RequestIndex> for RequestTable {
    fn index_mut(&mut self, index: RequestIndex) -> &mut Request {
        &mut self.requests[index.0]
    }
}
