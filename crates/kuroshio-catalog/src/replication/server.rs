//! Serves a node's copy of the catalog, and its lookups, to its peers.

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{FutureExt, StreamExt, future};
use kuroshio_proto::{Key, NodeId, RequestError, codec};
use parking_lot::Mutex;

use super::event_log::collect_page;
use super::message::{PeerMessage, PeerReply, PeerRequest, PeerStatus, SnapshotPage};
use super::source::SILENCE_TIMEOUT;
use crate::Catalog;
use crate::catalog_client::LOOKUP_TIMEOUT;
use crate::coalesced_reader::Requester;
use crate::record::{CatalogUpdate, RecordChange, Table};

/// A page takes about 1 ms to decode.
const PAGE_BYTES: usize = 96 << 10;
/// The requests in progress, and as many that wait. Further ones are dropped, and time out.
const MAX_REQUEST_COUNT: usize = 8_192;

type QueuedRequest = (NodeId, u64, PeerRequest);

pub(crate) struct PeerServer {
    sender: Mutex<mpsc::Sender<QueuedRequest>>,
    receiver: futures::lock::Mutex<mpsc::Receiver<QueuedRequest>>,
    /// The export from which pages are served, and whether one was since the last check.
    snapshot: Mutex<Option<(CatalogUpdate, bool)>>,
}

impl PeerServer {
    pub(crate) fn new() -> Self {
        let (sender, receiver) = mpsc::channel(MAX_REQUEST_COUNT);
        Self { sender: sender.into(), receiver: receiver.into(), snapshot: Mutex::default() }
    }
}

impl Catalog {
    /// Handles a message that the catalog of `sender` passed to `ClusterClient::send_control_message`.
    pub fn handle_control_message(&self, sender: NodeId, message: Bytes) {
        self.peers.mark_reachable(sender);
        match codec::decode(&message) {
            Ok(PeerMessage::Reply(call_id, result)) => self.peers.handle_reply(sender, call_id, result),
            Ok(PeerMessage::Contacts(contacts)) => self.record_contacts(contacts),
            // Not queued, so that a backlog does not make this node look unreachable.
            Ok(PeerMessage::Request(call_id, PeerRequest::Status)) => {
                self.peers.send_message(sender, &PeerMessage::Reply(call_id, Ok(self.build_status(sender))));
            }
            Ok(PeerMessage::Request(call_id, request)) => {
                if self.server.sender.lock().try_send((sender, call_id, request)).is_err() {
                    tracing::debug!(%sender, "dropping a catalog request, because the queue is full");
                }
            }
            Err(error) => tracing::warn!(%sender, %error, "dropping a malformed catalog message"),
        }
    }

    /// Handles the loss of the connection to `peer`, and with it the loss of the calls to it.
    pub fn handle_peer_disconnected(&self, peer: NodeId) {
        self.peers.mark_unreachable(peer);
    }

    pub(super) async fn serve_peers(&self) {
        let mut receiver = self.server.receiver.lock().await;
        let serve_request = |(sender, call_id, request)| async move {
            // After the timeout the sender no longer waits.
            let reply = self.client.run_with_timeout(LOOKUP_TIMEOUT, self.answer_request(sender, request));
            if let Some(result) = reply.await {
                self.peers.send_message(sender, &PeerMessage::Reply(call_id, result));
            }
        };
        // Boxed, because the compiler cannot otherwise prove that this future is `Send`.
        let requests = receiver.by_ref().for_each_concurrent(MAX_REQUEST_COUNT, serve_request).boxed();
        future::join(requests, self.release_unused_snapshots()).await;
    }

    async fn release_unused_snapshots(&self) {
        loop {
            self.client.cluster.sleep_for(SILENCE_TIMEOUT).await;
            self.server.snapshot.lock().take_if(|(_, is_used)| !std::mem::take(is_used));
        }
    }

    async fn answer_request(&self, sender: NodeId, request: PeerRequest) -> Result<PeerReply, RequestError> {
        match request {
            PeerRequest::Status => Ok(self.build_status(sender)),
            PeerRequest::Page { start, min_sequence } => loop {
                let progress = self.event_log.progress.subscribe_once();
                if self.get_replicated_sequence() >= Some(min_sequence) {
                    break Ok(PeerReply::Page(self.read_snapshot_page(&start, min_sequence)));
                }
                progress.await;
            },
            PeerRequest::Events { after } => {
                let progress = self.event_log.progress.subscribe_once();
                if self.event_log.read_events(after, 1)?.is_empty() {
                    progress.await;
                }
                Ok(PeerReply::Events(self.event_log.read_events(after, PAGE_BYTES)?))
            }
            PeerRequest::Lookup(keys) => {
                let is_token = keys.first().is_some_and(|key| Table::Token.get_range().contains_key(key));
                let reader = if is_token { &self.token_reader } else { &self.database_reader };
                Ok(PeerReply::Lookup(reader.read_records(Requester::Peer(sender), keys).await?))
            }
            PeerRequest::FinishChange { name, revision } => {
                Ok(PeerReply::FinishChange(self.finish_change(name, revision).await?))
            }
        }
    }

    fn build_status(&self, requester: NodeId) -> PeerReply {
        // Read first, so that the copy at `sequence` includes this topology.
        let topology = self.get_topology();
        // A confirmation omits the nodes that join after it, so they must not start with an earlier copy.
        let sequence = self.get_replicated_sequence().filter(|_| topology.nodes.contains_key(&requester));
        PeerReply::Status(PeerStatus { sequence, removed_nodes: topology.removed_nodes.clone() })
    }

    fn read_snapshot_page(&self, start: &Key, min_sequence: u64) -> SnapshotPage {
        let mut cached = self.server.snapshot.lock();
        let snapshot = match cached.take() {
            Some((snapshot, _)) if snapshot.sequence >= min_sequence => snapshot,
            _ => self.cache.export_snapshot().expect("the copy has reached min_sequence"),
        };
        let start_index = snapshot.changes.partition_point(|change| change.build_key() < *start);
        let changes =
            collect_page(snapshot.changes[start_index..].iter(), PAGE_BYTES, codec::measure_encoding);
        let next_start = snapshot.changes.get(start_index + changes.len()).map(RecordChange::build_key);
        let page = SnapshotPage { sequence: snapshot.sequence, changes, next_start };
        *cached = Some((snapshot, true));
        page
    }
}
