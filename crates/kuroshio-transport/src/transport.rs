//! The public handle of a running transport.

use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kuroshio_proto::{LivenessProbe, NodeId, PeerLiveness, ProtocolVersion};
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::connector::{resume_channel, select_channel, select_queue};
use crate::context::Context;
use crate::liveness::LivenessThread;
use crate::peer::{Channel, QueueKind};
use crate::queue::QueueUsage;
use crate::resolver::Resolver;
use crate::tls::TlsConfigs;
use crate::{Emulation, LinkStatus, NodeCredentials, TransportConfig, TransportError, tcp, wan};

/// With port 0, the number of TCP ports tried until the same UDP port is free.
const MAX_BIND_ATTEMPT_COUNT: usize = 16;
const CONNECT_REQUEST_CAPACITY: usize = 64;

/// The scheduling class of a message. The first three share one connection and its packets, and take precedence in
/// this order. In a region, each of the others has its own connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// Small messages whose delay looks like a failure, such as heartbeats and votes.
    Control,
    /// Log entries.
    Replication,
    /// Requests and replies. Those of at most 2 KiB overtake the others.
    Normal,
    /// Large requests and replies, which smaller messages may overtake. Between regions they are `Normal`.
    Large,
    /// Background transfers, such as snapshots. Between regions they have their own stream.
    Bulk,
}

/// The receiver of a transport's events. Its methods are called from tokio tasks and must not block.
/// They may call the [`Transport`].
pub trait MessageHandler: Send + Sync {
    /// Receives one or more messages from the authenticated node `from`.
    fn handle_messages(&self, from: NodeId, messages: Vec<Bytes>);

    /// Reports, once per outage, that the connection to `peer` was reset, refused or timed out. Between
    /// regions it also reports a peer that acknowledges none of a continuous flow of messages for one
    /// round trip plus about 300 ms, and one whose new process has connected before any failure.
    fn handle_disconnect(&self, peer: NodeId);

    /// Reports that the authenticated `peer` has refused a connection because this node was removed from the cluster.
    fn handle_own_removal(&self, _peer: NodeId) {}

    /// Reports that a peer has found another process at this node's address, or that one accepts this process again.
    fn handle_own_replacement(&self, _is_replaced: bool) {}

    /// Returns the number for [`PeerLiveness::Busy`] if the event loops are late. The liveness thread calls it.
    fn read_busy_progress(&self) -> Option<u64> {
        None
    }

    /// Called before a read of a TCP socket. If this returns `true`, the acknowledgment of the input waits until the
    /// handler wakes `waker`, so that a write can carry it.
    fn defer_acknowledgment(&self, _waker: Waker) -> bool {
        false
    }

    /// Called before a task writes to its socket. If this returns `true`, the write waits until the handler wakes
    /// `waker`, and includes the messages that were queued in the meantime.
    fn defer_write(&self, _waker: &Waker) -> bool {
        false
    }
}

/// A cloneable handle, usable from any thread. Dropping the last clone shuts the transport down.
#[derive(Clone)]
pub struct Transport {
    context: Arc<Context>,
    shutdown_guard: Arc<ShutdownGuard>,
}

struct ShutdownGuard(Arc<Context>);

impl ShutdownGuard {
    fn take_tasks(&self) -> Option<JoinSet<()>> {
        self.0.tasks.lock().take()
    }
}

impl Drop for ShutdownGuard {
    fn drop(&mut self) {
        self.take_tasks();
    }
}

impl Transport {
    /// Opens the sockets and starts the tasks.
    ///
    /// # Panics
    ///
    /// Panics outside a tokio runtime.
    pub fn start(config: TransportConfig, handler: Arc<dyn MessageHandler>) -> Result<Self, TransportError> {
        config.redundancy.validate_ranges()?;
        config.emulation.as_ref().map_or(Ok(()), Emulation::validate_ranges)?;
        let tls = TlsConfigs::new(config.node, &config.credentials, config.protocol_versions.clone())?;
        let map_listen_error = |source| TransportError::Listen { address: config.listen_address, source };
        let (listener, socket) = bind_sockets(config.listen_address).map_err(map_listen_error)?;
        let (wan_connect_requests, request_receiver) = mpsc::channel(CONNECT_REQUEST_CAPACITY);
        let context = Arc::new(Context {
            node: config.node,
            local_address: listener.local_addr().map_err(map_listen_error)?,
            handler,
            tls: RwLock::new(tls),
            trust_generation: Default::default(),
            addresses: RwLock::default(),
            resolver: Resolver::default(),
            peers: RwLock::default(),
            queue_usage: QueueUsage::new(config.max_queued_bytes),
            process_id: rand::random(),
            is_replaced: RwLock::default(),
            send_faults: RwLock::default(),
            revoked_peers: RwLock::new(config.revoked_peers.clone()),
            wan_connect_requests,
            runtime: tokio::runtime::Handle::current(),
            liveness: LivenessThread::start().map_err(TransportError::LivenessThread)?,
            tasks: Mutex::new(Some(JoinSet::new())),
        });
        let driver = wan::Driver::new(context.clone(), &config, socket).map_err(map_listen_error)?;
        context.spawn_task(driver.run_event_loop(request_receiver));
        context.spawn_task(tcp::accept_connections(context.clone(), listener));
        Ok(Self { shutdown_guard: Arc::new(ShutdownGuard(context.clone())), context })
    }

    /// Stops all tasks and closes the sockets. Queued messages are dropped, and peers observe a failure.
    pub async fn shut_down(&self) {
        if let Some(mut tasks) = self.shutdown_guard.take_tasks() {
            tasks.shutdown().await;
        }
    }

    /// Returns the bound address of the TCP listener and the UDP socket.
    pub fn get_local_address(&self) -> SocketAddr {
        self.context.local_address
    }

    /// Sets the `host:port` for future connections to `node`. A peer without an address is reachable
    /// only through a connection that it opened, which in a region then carries all priorities.
    pub fn set_peer_address(&self, node: NodeId, address: String) {
        if self.context.addresses.write().insert(node, address.clone()).as_ref() != Some(&address) {
            let (context, address) = (self.context.clone(), address.clone());
            self.context.spawn_task(async move { context.resolver.prefetch_host(&address).await });
        }
        let Some(peer) = self.context.peers.read().get(&node).cloned() else { return };
        let mut state = peer.state.lock();
        if state.address.replace(address.clone()).is_none()
            && let Some(process_id) = state.process_id
        {
            self.context.spawn_task(tcp::verify_accepted_process(
                self.context.clone(),
                peer.clone(),
                address,
                process_id,
            ));
        }
        resume_channel(&self.context, &peer, &mut state, Channel::Primary);
        if peer.is_same_region {
            resume_channel(&self.context, &peer, &mut state, Channel::Bulk);
        }
    }

    /// Closes the connections to `node`, and removes its address and queues. It may connect again.
    pub fn remove_peer(&self, node: NodeId) {
        self.context.addresses.write().remove(&node);
        let peer = self.context.peers.write().remove(&node);
        if let Some(peer) = peer {
            peer.state.lock().mark_removed();
        }
    }

    /// Removes `nodes`, and refuses their certificates from now on.
    pub fn set_revoked_peers(&self, nodes: BTreeSet<NodeId>) {
        self.context.revoked_peers.write().clone_from(&nodes);
        nodes.into_iter().for_each(|node| self.remove_peer(node));
    }

    /// Keeps `nodes` warm, and lets the connections to all other peers close when they are idle.
    pub fn set_warm_peers(&self, nodes: &BTreeSet<NodeId>) {
        for peer in self.context.peers.read().values().filter(|peer| !nodes.contains(&peer.node)) {
            peer.state.lock().is_warm = false;
        }
        nodes.iter().for_each(|&node| self.keep_link_warm(node));
    }

    /// Keeps a connection to `node` open until [`Self::remove_peer`]. Other peers are connected on first
    /// use, and disconnected after 60 s without a message.
    pub fn keep_link_warm(&self, node: NodeId) {
        let peer = self.context.get_or_create_peer(node);
        let mut state = peer.state.lock();
        state.is_warm = true;
        resume_channel(&self.context, &peer, &mut state, Channel::Primary);
    }

    /// Queues `messages` without blocking. A message is dropped if it exceeds
    /// [`crate::MAX_MESSAGE_BYTES`], if its queue already holds 32 MiB, or after 3 s without a connection.
    pub fn send_messages(&self, to: NodeId, priority: Priority, messages: Vec<Bytes>) {
        let messages = self.context.send_faults.read().filter_messages(to, priority, messages);
        if let Some(messages) = messages {
            self.context.queue_messages(to, priority, messages);
        }
    }

    /// Opens the connection for [`Self::probe_liveness`] to `node`, which must be in this region.
    pub fn prepare_probes(&self, node: NodeId) {
        self.context.prepare_probes(node);
    }

    /// Asks the liveness thread of another node. Without a connection, it opens one for later probes.
    pub async fn probe_liveness(&self, probe: LivenessProbe) -> PeerLiveness {
        self.context.probe_liveness(probe).await
    }

    /// Removes the large and bulk messages to `to` that satisfy `predicate`, unless their transfer has begun.
    pub fn withdraw_messages(&self, to: NodeId, predicate: impl Fn(&[u8]) -> bool) {
        let Some(peer) = self.context.peers.read().get(&to).cloned() else { return };
        let mut state = peer.state.lock();
        for kind in [QueueKind::Large, QueueKind::Bulk] {
            state.get_queue(kind).remove_messages(&predicate);
        }
    }

    /// Returns the state of the link to `node`, or `None` if it was never used.
    pub fn get_link_status(&self, node: NodeId) -> Option<LinkStatus> {
        self.context.peers.read().get(&node).map(|peer| peer.get_status())
    }

    /// Returns the state of every link that has been used, in the order of their ids.
    pub fn list_links(&self) -> Vec<(NodeId, LinkStatus)> {
        let mut links: Vec<_> =
            self.context.peers.read().values().map(|peer| (peer.node, peer.get_status())).collect();
        links.sort_unstable_by_key(|(node, _)| *node);
        links
    }

    /// Fault injection: silently drops every later message to `nodes`. Connections stay open.
    pub fn set_blocked_peers(&self, nodes: BTreeSet<NodeId>) {
        self.context.send_faults.write().blocked_peers = nodes;
    }

    /// Fault injection: holds every later message for `delay`.
    pub fn set_send_delay(&self, delay: Duration) {
        self.context.send_faults.write().set_delay(&self.context, delay);
    }

    /// Uses `credentials` for future handshakes. If they lack a previous authority, all connections close in an orderly way.
    pub fn set_credentials(&self, credentials: NodeCredentials) -> Result<(), TransportError> {
        let mut tls = self.context.tls.write();
        let next = TlsConfigs::new(self.context.node, &credentials, tls.protocol_versions.clone())?;
        let is_trust_kept = next.contains_authorities(&tls);
        *tls = next;
        drop(tls);
        if !is_trust_kept {
            self.context.trust_generation.send_modify(|generation| *generation += 1);
            self.context.peers.read().values().for_each(|peer| peer.state.lock().signal_connections());
        }
        Ok(())
    }

    /// Replaces [`TransportConfig::protocol_versions`] for future handshakes. Established connections continue.
    pub fn set_protocol_versions(&self, versions: Vec<ProtocolVersion>) {
        self.context.tls.write().set_protocol_versions(versions);
    }
}

impl Context {
    pub(crate) fn queue_messages(self: &Arc<Self>, to: NodeId, priority: Priority, messages: Vec<Bytes>) {
        let peer = self.get_or_create_peer(to);
        let now = Instant::now();
        let mut state = peer.state.lock();
        let channel = select_channel(&peer, &mut state, priority);
        for message in messages {
            let kind = select_queue(&peer, channel, priority, message.len());
            state.get_queue(kind).push_message(now, message);
        }
        resume_channel(self, &peer, &mut state, channel);
    }
}

/// Binds a TCP listener and a UDP socket to the same port.
fn bind_sockets(address: SocketAddr) -> io::Result<(TcpListener, UdpSocket)> {
    let mut remaining_attempt_count = if address.port() == 0 { MAX_BIND_ATTEMPT_COUNT } else { 1 };
    loop {
        let listener = tcp::bind_listener(address)?;
        remaining_attempt_count -= 1;
        match UdpSocket::bind(listener.local_addr()?) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && remaining_attempt_count > 0 => {}
            result => return Ok((listener, result?)),
        }
    }
}

#[cfg(test)]
mod tests {

    use std::time::Duration;

    use kuroshio_proto::RegionId;

    use super::*;
    use crate::{ClusterAuthority, RedundancyConfig};

    const INITIATOR: NodeId = NodeId::new(RegionId(0), 1);
    const ACCEPTORS: [NodeId; 2] = [NodeId::new(RegionId(0), 2), NodeId::new(RegionId(1), 1)];

    struct DiscardingHandler;

    impl MessageHandler for DiscardingHandler {
        fn handle_messages(&self, _from: NodeId, _messages: Vec<Bytes>) {}

        fn handle_disconnect(&self, _peer: NodeId) {}
    }

    fn start_transport(authority: &ClusterAuthority, node: NodeId) -> Transport {
        let config = TransportConfig {
            node,
            listen_address: ([127, 0, 0, 1], 0).into(),
            credentials: authority.issue_node_credentials(node).unwrap(),
            redundancy: RedundancyConfig::default(),
            emulation: None,
            max_queued_bytes: 128 << 20,
            protocol_versions: vec![ProtocolVersion::LATEST],
            reset_secret: rand::random(),
            revoked_peers: Default::default(),
        };
        Transport::start(config, Arc::new(DiscardingHandler)).unwrap()
    }

    /// Connects with TLS configurations that the public API would refuse, and returns the initiator's error.
    async fn wait_for_refusal(
        acceptor_node: NodeId,
        modify: impl Fn(&ClusterAuthority, &mut TlsConfigs),
    ) -> Arc<str> {
        let authority = ClusterAuthority::generate().unwrap();
        let [initiator, acceptor] = [INITIATOR, acceptor_node].map(|node| start_transport(&authority, node));
        modify(&authority, &mut initiator.context.tls.write());
        initiator.set_peer_address(acceptor_node, acceptor.get_local_address().to_string());
        initiator.keep_link_warm(acceptor_node);
        loop {
            tokio::time::sleep(Duration::from_millis(5)).await;
            assert_eq!(acceptor.list_links(), [], "the acceptor admitted the initiator");
            if let Some(error) = initiator.get_link_status(acceptor_node).unwrap().last_error {
                return error;
            }
        }
    }

    #[tokio::test]
    async fn both_directions_share_one_of_two_tcp_connections() {
        let authority = ClusterAuthority::generate().unwrap();
        let [lower, higher] = [INITIATOR, ACCEPTORS[0]].map(|node| start_transport(&authority, node));
        let higher_peer = lower.context.get_or_create_peer(ACCEPTORS[0]);
        for _ in 0..2 {
            let address = higher.get_local_address();
            tcp::connect_to_peer(&lower.context, &higher_peer, Channel::Primary, address).await.unwrap();
        }
        let lower_peer = higher.context.get_or_create_peer(INITIATOR);
        let [first_at_lower, first_at_higher] = [&higher_peer, &lower_peer]
            .map(|peer| peer.state.lock().get_channel(Channel::Primary).connections[0].clone());
        assert!(!lower_peer.state.lock().is_selected(Channel::Primary, &first_at_higher));

        higher_peer.state.lock().select_connection(Channel::Primary, &first_at_lower);
        lower.send_messages(ACCEPTORS[0], Priority::Normal, vec!["message".into()]);
        while lower_peer.get_status().received_message_count == 0 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        assert!(lower_peer.state.lock().is_selected(Channel::Primary, &first_at_higher));
    }

    #[tokio::test]
    async fn new_process_is_accepted_if_it_answers_at_a_later_address_of_its_name() {
        const HOST: &str = "node.test:1";
        let authority = ClusterAuthority::generate().unwrap();
        let [initiator, acceptor] = [INITIATOR, ACCEPTORS[0]].map(|node| start_transport(&authority, node));
        let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let addresses = vec![silent_listener.local_addr().unwrap(), initiator.get_local_address()];
        acceptor.context.resolver.pin_addresses(HOST, addresses);
        acceptor.set_peer_address(INITIATOR, HOST.to_string());
        initiator.set_peer_address(ACCEPTORS[0], acceptor.get_local_address().to_string());
        initiator.keep_link_warm(ACCEPTORS[0]);
        kuroshio_testing::wait_until("the process is accepted", async || {
            initiator.get_link_status(ACCEPTORS[0]).is_some_and(|status| status.is_connected)
        })
        .await;
    }

    #[tokio::test]
    async fn refuses_an_unknown_protocol_version() {
        for node in ACCEPTORS {
            let error = wait_for_refusal(node, |_, tls| {
                tls.set_protocol_versions(vec![ProtocolVersion::LATEST.get_next()]);
            });
            assert_eq!(&*error.await, "the peer has no protocol version in common with this node");
        }
    }

    #[tokio::test]
    async fn refuses_an_initiator_with_the_certificate_of_another_node() {
        let other_node = NodeId::new(RegionId(0), 7);
        for node in ACCEPTORS {
            let error = wait_for_refusal(node, |authority, tls| {
                let credentials = authority.issue_node_credentials(other_node).unwrap();
                *tls = TlsConfigs::new(other_node, &credentials, tls.protocol_versions.clone()).unwrap();
            })
            .await;
            assert!(
                node.get_region() == INITIATOR.get_region() || error.contains("not valid for node 0.1"),
                "{error}"
            );
        }
    }
}
