//! The state that all tasks of one transport share, and the reporting of connection failures.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use foldhash::HashMap;
use kuroshio_proto::NodeId;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::MessageHandler;
use crate::connector::resume_channel;
use crate::error::ConnectionError;
use crate::liveness::LivenessThread;
use crate::peer::{Channel, ConnectionSignal, Peer, PeerState};
use crate::queue::QueueUsage;
use crate::resolver::Resolver;
use crate::send_faults::SendFaults;
use crate::tls::TlsConfigs;
use crate::wan::ConnectRequest;

/// A connection that lasted this long resets the reconnection backoff.
const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(1);

pub(crate) struct Context {
    pub node: NodeId,
    /// A random number that distinguishes two processes of one node.
    pub process_id: u64,
    /// Whether the latest TCP handshake was refused because another process answers at this node's address.
    pub is_replaced: RwLock<bool>,
    pub local_address: SocketAddr,
    pub handler: Arc<dyn MessageHandler>,
    pub tls: RwLock<TlsConfigs>,
    /// The number of reloads that have removed an authority. A connection reads it before `tls`, and ends when it changes.
    pub trust_generation: watch::Sender<u64>,
    pub addresses: RwLock<HashMap<NodeId, String>>,
    pub resolver: Resolver,
    /// The nodes that this one has had a reason to contact, or that have contacted it.
    pub peers: RwLock<HashMap<NodeId, Arc<Peer>>>,
    /// The memory of the send queues of all peers.
    pub queue_usage: Arc<QueueUsage>,
    pub send_faults: RwLock<SendFaults>,
    pub revoked_peers: RwLock<BTreeSet<NodeId>>,
    pub wan_connect_requests: mpsc::Sender<ConnectRequest>,
    pub runtime: Handle,
    pub liveness: LivenessThread,
    /// `None` after shutdown. Dropping the set aborts its tasks.
    pub tasks: Mutex<Option<JoinSet<()>>>,
}

impl Context {
    /// See [`MessageHandler::defer_write`].
    pub async fn wait_for_write_phase(&self) {
        let mut is_deferred = false;
        poll_fn(|context| {
            is_deferred = !is_deferred && self.handler.defer_write(context.waker());
            if is_deferred { Poll::Pending } else { Poll::Ready(()) }
        })
        .await
    }

    /// Runs `task` until it completes or the transport shuts down.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_task_on(&self.runtime, task);
    }

    pub fn spawn_task_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(tasks) = self.tasks.lock().as_mut() {
            while tasks.try_join_next().is_some() {}
            tasks.spawn_on(task, runtime);
        }
    }

    pub fn get_trust_generation(&self) -> u64 {
        *self.trust_generation.borrow()
    }

    /// Runs `connection` until it ends, or the [`Self::trust_generation`] differs from `generation`, which is `Ok`.
    pub async fn run_while_trusted(
        &self,
        generation: u64,
        connection: impl Future<Output = Result<(), ConnectionError>>,
    ) -> Result<(), ConnectionError> {
        let mut generations = self.trust_generation.subscribe();
        tokio::select! {
            result = connection => result,
            _ = generations.wait_for(|&current| current != generation) => Ok(()),
        }
    }

    /// Refuses a node whose certificate is valid but revoked.
    pub fn check_revocation(&self, node: NodeId) -> Result<(), ConnectionError> {
        if self.revoked_peers.read().contains(&node) {
            Err(ConnectionError::RemovedPeer(node))
        } else {
            Ok(())
        }
    }

    /// Handles the refusal of this node's certificate by the authenticated `peer`. A revoked peer is not trusted.
    pub fn report_own_removal(&self, peer: NodeId) -> ConnectionError {
        self.check_revocation(peer).err().unwrap_or_else(|| {
            self.handler.handle_own_removal(peer);
            ConnectionError::RemovedLocalNode
        })
    }

    pub fn set_replaced(&self, is_replaced: bool) {
        // The lock keeps concurrent handshakes from reporting to the handler in another order.
        let mut current = self.is_replaced.write();
        if std::mem::replace(&mut *current, is_replaced) != is_replaced {
            self.handler.handle_own_replacement(is_replaced);
        }
    }

    pub fn get_or_create_peer(&self, node: NodeId) -> Arc<Peer> {
        if let Some(peer) = self.peers.read().get(&node) {
            return peer.clone();
        }
        let is_same_region = node.get_region() == self.node.get_region();
        let create_peer = || {
            let state = PeerState::new(self.addresses.read().get(&node).cloned(), &self.queue_usage);
            Arc::new(Peer { node, is_same_region, state: Mutex::new(state) })
        };
        self.peers.write().entry(node).or_insert_with(create_peer).clone()
    }

    /// Removes a connection that was established for `age`. Its queues pass to another connection or to
    /// a connector. `error` is `None` after an orderly close, which is not reported to the handler.
    pub fn remove_connection(
        self: &Arc<Self>,
        peer: &Arc<Peer>,
        channel: Channel,
        signal: &Arc<ConnectionSignal>,
        age: Duration,
        error: Option<&ConnectionError>,
    ) {
        let mut state = peer.state.lock();
        let channel_state = state.get_channel(channel);
        channel_state.connections.retain(|connection| !Arc::ptr_eq(connection, signal));
        if age >= STABLE_CONNECTION_AGE {
            channel_state.retry_delay = Duration::ZERO;
        }
        let was_last = channel_state.connections.is_empty();
        if was_last && channel == Channel::Primary {
            state.status.is_connected = false;
            state.status.is_congested = false;
            state.status.allowance_bytes = None;
        }
        resume_channel(self, peer, &mut state, channel);
        drop(state);
        if let Some(error) = error.filter(|_| was_last) {
            self.report_failure(peer, channel, error);
        }
    }

    /// Records `error`, and calls `handle_disconnect` once per outage of the primary channel.
    pub fn report_failure(&self, peer: &Peer, channel: Channel, error: &ConnectionError) {
        let mut state = peer.state.lock();
        if state.is_removed {
            return;
        }
        let description = error.to_string();
        if state.status.last_error.as_deref() != Some(&description) {
            tracing::info!(peer = %peer.node, ?channel, "connection failed: {description}");
            state.status.last_error = Some(description.into());
        }
        if channel == Channel::Primary && !state.status.is_connected && !state.is_disconnect_reported {
            state.is_disconnect_reported = true;
            drop(state);
            self.handler.handle_disconnect(peer.node);
        }
    }
}
