//! Calls to other nodes' copies of the catalog, and what their failures show about those nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{self, Either};
use futures::{StreamExt, stream};
use kuroshio_proto::{NodeId, RequestError, codec};
use parking_lot::Mutex;

use super::message::{PeerMessage, PeerReply, PeerRequest, PeerStatus};
use super::source::Source;
use crate::catalog_client::{CatalogClient, LOOKUP_TIMEOUT, build_catalog_error};
use crate::notifier::Notifier;

/// Covers a handshake and a round trip to a distant region.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval at which a forwarded request without a reply checks that the parent is reachable.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

type CallResult = Result<PeerReply, RequestError>;

pub(crate) struct PeerClient {
    client: CatalogClient,
    state: Mutex<CallState>,
    source_change: Notifier,
}

struct CallState {
    next_call_id: u64,
    calls: BTreeMap<(NodeId, u64), oneshot::Sender<CallResult>>,
    /// The peers that have disconnected or missed a probe, and have been silent since.
    unreachable_peers: BTreeSet<NodeId>,
    /// Where lookups go. `None` until the first selection.
    source: Option<Source>,
}

/// Removes a call that ends without its reply.
struct CallGuard<'a>(&'a PeerClient, (NodeId, u64));

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().calls.remove(&self.1);
    }
}

impl PeerClient {
    pub(crate) fn new(client: CatalogClient, source: Option<Source>) -> Self {
        // Random, so that a late reply to the previous process matches no call of this one.
        let next_call_id = client.generate_random_below(1 << 63);
        let state =
            CallState { next_call_id, calls: BTreeMap::new(), unreachable_peers: BTreeSet::new(), source };
        Self { client, state: Mutex::new(state), source_change: Notifier::default() }
    }

    pub(super) fn set_source(&self, source: Source) {
        self.state.lock().source = Some(source);
        self.source_change.notify_subscribers();
    }

    pub(super) fn send_message(&self, peer: NodeId, message: &PeerMessage) {
        self.client.cluster.send_control_message(peer, codec::encode(message));
    }

    pub(super) fn handle_reply(&self, peer: NodeId, call_id: u64, result: CallResult) {
        if let Some(sender) = self.state.lock().calls.remove(&(peer, call_id)) {
            // The caller may have been cancelled.
            let _ = sender.send(result);
        }
    }

    pub(super) fn mark_reachable(&self, peer: NodeId) {
        self.state.lock().unreachable_peers.remove(&peer);
    }

    /// Fails all calls to `peer`.
    pub(super) fn mark_unreachable(&self, peer: NodeId) {
        let mut state = self.state.lock();
        state.unreachable_peers.insert(peer);
        state.calls.retain(|&(callee, _), _| callee != peer);
    }

    fn is_unreachable(&self, peer: NodeId) -> bool {
        self.state.lock().unreachable_peers.contains(&peer)
    }

    /// Sends `request` once.
    pub(super) async fn call_peer(
        &self,
        peer: NodeId,
        request: PeerRequest,
        timeout: Duration,
    ) -> CallResult {
        let (sender, receiver) = oneshot::channel();
        let call_id = {
            let mut state = self.state.lock();
            state.next_call_id += 1;
            let call_id = state.next_call_id;
            state.calls.insert((peer, call_id), sender);
            call_id
        };
        let _guard = CallGuard(self, (peer, call_id));
        self.send_message(peer, &PeerMessage::Request(call_id, request));
        let cause = match self.client.run_with_timeout(timeout, receiver).await {
            Some(Ok(result)) => return result,
            Some(Err(_)) => format!("node {peer} is unreachable"),
            None => format!("it did not answer through node {peer} within {timeout:?}"),
        };
        Err(build_catalog_error(cause).into())
    }

    async fn probe_peer(&self, peer: NodeId) -> Option<PeerStatus> {
        if let Ok(PeerReply::Status(status)) = self.call_peer(peer, PeerRequest::Status, PROBE_TIMEOUT).await
        {
            return Some(status);
        }
        self.mark_unreachable(peer);
        None
    }

    /// Returns the statuses of those `peers` that answer. Once another has answered, it does not wait for those that
    /// were unreachable before.
    pub(crate) async fn probe_peers(&self, peers: BTreeSet<NodeId>) -> BTreeMap<NodeId, PeerStatus> {
        let mut awaited_peers = &peers - &self.state.lock().unreachable_peers;
        let mut probes: stream::FuturesUnordered<_> =
            peers.into_iter().map(|peer| async move { (peer, self.probe_peer(peer).await) }).collect();
        let mut statuses = BTreeMap::new();
        while (statuses.is_empty() || !awaited_peers.is_empty())
            && let Some((peer, status)) = probes.next().await
        {
            awaited_peers.remove(&peer);
            statuses.extend(status.map(|status| (peer, status)));
        }
        statuses
    }

    /// Gives `request` to this node's parent. Returns `None` if the caller must ask the catalog itself, because this
    /// node follows the catalog or its parent is unreachable.
    pub(crate) async fn forward_request(&self, request: PeerRequest) -> Option<CallResult> {
        let source_change = self.source_change.subscribe_once();
        if self.state.lock().source.is_none() {
            self.client.run_with_timeout(LOOKUP_TIMEOUT, source_change).await;
        }
        let source = self.state.lock().source;
        let parent = match source {
            None => return Some(Err(build_catalog_error("no peer of this node has a copy yet").into())),
            Some(Source::Peer(parent)) if !self.is_unreachable(parent) => parent,
            Some(_) => return None,
        };
        let failure = async {
            loop {
                self.client.cluster.sleep_for(PROBE_INTERVAL).await;
                if self.probe_peer(parent).await.is_none() {
                    break;
                }
            }
        };
        match future::select(pin!(self.call_peer(parent, request, LOOKUP_TIMEOUT)), pin!(failure)).await {
            Either::Left((result, _)) if result.is_ok() || !self.is_unreachable(parent) => Some(result),
            _ => None,
        }
    }
}
