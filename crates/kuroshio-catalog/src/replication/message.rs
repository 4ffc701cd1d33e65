//! The messages with which nodes serve the catalog to each other.

use std::collections::BTreeSet;
use std::sync::Arc;

use kuroshio_proto::{Key, NodeId, RequestError};
use serde::{Deserialize, Serialize};

use super::Contacts;
use super::event_log::EncodedEvent;
use crate::DatabaseRecord;
use crate::catalog_client::Stored;
use crate::record::{Record, RecordChange};

/// A request and a reply hold the id of their call.
#[derive(Serialize, Deserialize)]
pub(super) enum PeerMessage {
    Request(u64, PeerRequest),
    Reply(u64, Result<PeerReply, RequestError>),
    Contacts(Contacts),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// Answered at once.
    Status,
    /// Answered once the copy has reached `min_sequence`, with the records from the key `start` on.
    Page { start: Key, min_sequence: u64 },
    /// Answered once there is an event after `after`, or the catalog has reported that there is none.
    Events { after: u64 },
    /// A strong read of keys of one table.
    Lookup(Vec<Key>),
    /// Finishes the pending change of the database `name` that has `revision`.
    FinishChange { name: String, revision: u64 },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerReply {
    Status(PeerStatus),
    Page(SnapshotPage),
    Events(Vec<EncodedEvent>),
    Lookup(Vec<Option<Stored<Record>>>),
    FinishChange(Stored<Arc<DatabaseRecord>>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct PeerStatus {
    /// The sequence number of the peer's copy, or `None` if it has no copy that includes the requester.
    pub(super) sequence: Option<u64>,
    pub(super) removed_nodes: BTreeSet<NodeId>,
}

/// The records of a range of keys at `sequence`.
#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotPage {
    pub(super) sequence: u64,
    pub(super) changes: Vec<RecordChange>,
    /// The start of the next page, if there is one.
    pub(super) next_start: Option<Key>,
}
