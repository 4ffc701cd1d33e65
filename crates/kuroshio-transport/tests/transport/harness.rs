//! A transport on a loopback port whose events are recorded.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_proto::{NodeId, RegionId};
pub use kuroshio_testing::wait_until;
use kuroshio_transport::{
    ClusterAuthority, LinkStatus, MessageHandler, Priority, RedundancyConfig, Transport, TransportConfig,
};
use parking_lot::Mutex;

pub const LOCAL: NodeId = NodeId::new(RegionId(0), 1);
pub const SAME_REGION: NodeId = NodeId::new(RegionId(0), 2);
pub const OTHER_REGION: NodeId = NodeId::new(RegionId(1), 1);
/// One peer of `LOCAL` for each protocol: TCP, then QUIC.
pub const PEERS: [NodeId; 2] = [SAME_REGION, OTHER_REGION];

#[derive(Default)]
pub struct Recorder {
    pub messages: Mutex<Vec<(NodeId, Bytes)>>,
    pub disconnects: Mutex<Vec<NodeId>>,
    /// The peers that have reported the removal of this node.
    pub removal_reporters: Mutex<Vec<NodeId>>,
    pub is_replaced: Mutex<bool>,
    pub busy_progress: Mutex<Option<u64>>,
}

impl MessageHandler for Recorder {
    fn handle_messages(&self, from: NodeId, messages: Vec<Bytes>) {
        self.messages.lock().extend(messages.into_iter().map(|message| (from, message)));
    }

    fn handle_disconnect(&self, peer: NodeId) {
        self.disconnects.lock().push(peer);
    }

    fn read_busy_progress(&self) -> Option<u64> {
        *self.busy_progress.lock()
    }

    fn handle_own_replacement(&self, is_replaced: bool) {
        *self.is_replaced.lock() = is_replaced;
    }

    fn handle_own_removal(&self, peer: NodeId) {
        self.removal_reporters.lock().push(peer);
    }
}

pub struct TestNode {
    pub config: TransportConfig,
    pub transport: Transport,
    pub recorder: Arc<Recorder>,
}

pub fn build_config(authority: &ClusterAuthority, node: NodeId) -> TransportConfig {
    TransportConfig {
        node,
        listen_address: SocketAddr::from(([127, 0, 0, 1], 0)),
        credentials: authority.issue_node_credentials(node).unwrap(),
        redundancy: RedundancyConfig::default(),
        max_queued_bytes: 128 << 20,
        protocol_versions: vec![kuroshio_proto::ProtocolVersion::LATEST],
        reset_secret: rand::random(),
        revoked_peers: Default::default(),
        emulation: None,
    }
}

impl TestNode {
    pub fn start(mut config: TransportConfig) -> Self {
        let recorder = Arc::new(Recorder::default());
        let transport = Transport::start(config.clone(), recorder.clone()).unwrap();
        config.listen_address = transport.get_local_address();
        Self { config, transport, recorder }
    }

    pub fn add_peer(&self, peer: &TestNode) {
        self.transport.set_peer_address(peer.config.node, peer.config.listen_address.to_string());
    }

    pub fn send_text(&self, to: NodeId, text: &'static str) {
        self.transport.send_messages(to, Priority::Normal, vec![Bytes::from(text)]);
    }

    pub fn has_received(&self, text: &str) -> bool {
        self.recorder.messages.lock().iter().any(|(_, message)| message == text)
    }

    pub fn get_message_count(&self) -> usize {
        self.recorder.messages.lock().len()
    }

    pub fn get_status(&self, peer: NodeId) -> LinkStatus {
        self.transport.get_link_status(peer).unwrap_or_default()
    }

    /// Sends `text` repeatedly until `receiver` has it.
    pub async fn deliver_text(&self, receiver: &TestNode, text: &'static str) {
        wait_until(text, async || {
            self.send_text(receiver.config.node, text);
            receiver.has_received(text)
        })
        .await;
    }
}

/// Starts `LOCAL` and `peer`. Only `LOCAL` knows the address of the other.
pub fn start_pair(peer: NodeId, configure: impl Fn(&mut TransportConfig)) -> (TestNode, TestNode) {
    let authority = ClusterAuthority::generate().unwrap();
    let [local, remote] = [LOCAL, peer].map(|node| {
        let mut config = build_config(&authority, node);
        configure(&mut config);
        TestNode::start(config)
    });
    local.add_peer(&remote);
    (local, remote)
}
