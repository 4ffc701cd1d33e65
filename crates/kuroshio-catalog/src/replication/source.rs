//! Reads pages of records and of events, in the same form from the catalog and from a peer's copy.

use std::time::Duration;

use kuroshio_proto::limits::MAX_READ_ENTRY_COUNT;
use kuroshio_proto::{
    Change, ChangesRequest, FeedEvent, Key, KeyRange, NodeId, Operation, RequestError, Response, ShardId,
    Unknown, codec,
};

use super::event_log::EncodedEvent;
use super::message::{PeerReply, PeerRequest, SnapshotPage};
use crate::Catalog;
use crate::bootstrap::is_completion_marker;
use crate::catalog_client::{CATALOG_ROUTE, LOOKUP_TIMEOUT, build_catalog_error, build_response_type_error};
use crate::record::{Record, RecordChange};

/// The interval between empty pages, which are the heartbeats of the tree.
const FEED_WAIT_MS: u32 = 2_000;
/// The time without a page after which a node looks for another source. It keeps a revocation well within 10 s.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(FEED_WAIT_MS as u64 + 1_500);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Catalog,
    Peer(NodeId),
}

fn encode_event(event: FeedEvent) -> Result<EncodedEvent, Unknown> {
    let decode_change = |change: Change| match change.value {
        Some(value) => Ok(Record::decode_entry(&change.key, &value)?.map(RecordChange::Put)),
        None => Ok(Some(RecordChange::Remove(change.key))),
    };
    let changes = event.changes.into_iter().map(decode_change).filter_map(Result::transpose);
    Ok(codec::encode(&changes.collect::<Result<Vec<_>, Unknown>>()?))
}

impl Source {
    /// Returns the events that follow `after`. `limit` applies to the catalog; a peer limits a page by its size.
    pub(super) async fn fetch_events(
        self,
        catalog: &Catalog,
        after: u64,
        limit: u32,
    ) -> Result<Vec<EncodedEvent>, RequestError> {
        if let Self::Peer(peer) = self {
            return match catalog.peers.call_peer(peer, PeerRequest::Events { after }, SILENCE_TIMEOUT).await?
            {
                PeerReply::Events(events) => Ok(events),
                _ => Err(build_response_type_error().into()),
            };
        }
        // The polls of all regions expire together, so that one read barrier of the catalog confirms them.
        let rtt_ms =
            catalog.get_topology().get_rtt_ms(catalog.node.get_region(), ShardId::CATALOG.get_region());
        let wait_ms = catalog.client.compute_aligned_delay_ms(FEED_WAIT_MS, (rtt_ms / 2.0) as u64);
        let request =
            ChangesRequest { after: Some(after), limit, wait_ms, prefix: None, ..ChangesRequest::default() };
        let operation = Operation::Changes(request);
        match catalog.client.cluster.call_operation(CATALOG_ROUTE, &operation, LOOKUP_TIMEOUT).await {
            Ok(Response::Changes(page)) => {
                Ok(page.events.into_iter().map(encode_event).collect::<Result<_, _>>()?)
            }
            // `after` is beyond the catalog's latest event, so a snapshot would move the copy back.
            Err(RequestError::Unknown(Unknown { oldest_sequence: Some(oldest), .. })) if oldest <= after => {
                Err(catalog.abandon_history(after).await.into())
            }
            Err(error) => Err(error),
            Ok(_) => Err(build_response_type_error().into()),
        }
    }

    /// Returns the records from the key `start` on, at `min_sequence` or later.
    pub(super) async fn fetch_page(
        self,
        catalog: &Catalog,
        start: Key,
        min_sequence: u64,
    ) -> Result<SnapshotPage, RequestError> {
        if let Self::Peer(peer) = self {
            let request = PeerRequest::Page { start, min_sequence };
            return match catalog.peers.call_peer(peer, request, SILENCE_TIMEOUT).await? {
                PeerReply::Page(page) => Ok(page),
                _ => Err(build_response_type_error().into()),
            };
        }
        let is_first_page = start == Key::default();
        let range = KeyRange { start, end: Key(vec![0xff].into()) };
        let page = catalog.client.read_page(range, MAX_READ_ENTRY_COUNT).await?;
        if is_first_page && !page.entries.first().is_some_and(is_completion_marker) {
            return Err(build_catalog_error("it is not seeded yet").into());
        }
        let mut changes = Vec::with_capacity(page.entries.len());
        for entry in &page.entries {
            changes.extend(Record::decode_entry(&entry.key, &entry.value)?.map(RecordChange::Put));
        }
        Ok(SnapshotPage {
            sequence: page.sequence,
            changes,
            next_start: page.remainder.map(|range| range.start),
        })
    }
}
