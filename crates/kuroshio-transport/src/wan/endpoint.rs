//! The configuration of the QUIC endpoint and its connections.
//!
//! The initiator states its `NodeId` in the first four bytes of the initial destination connection id.
//! The acceptor verifies it against the client certificate before it delivers any message.

use std::sync::Arc;
use std::time::Duration;

use kuroshio_proto::NodeId;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectionId, Endpoint, EndpointConfig, RandomConnectionIdGenerator,
    ServerConfig, TransportConfig, VarInt,
};
use ring::hmac;

use super::congestion::DelayControllerFactory;
use super::streams::{STREAM_COUNT, STREAM_WINDOW_BYTES};
use crate::context::Context;

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(3);
/// A connection ends after this long without a packet from the peer.
const SILENCE_TIMEOUT_MS: u32 = 8000;
/// Acknowledgments do not affect message latency, so they are infrequent.
pub(super) const MAX_ACK_DELAY: Duration = Duration::from_millis(50);
const PACKETS_PER_ACK: u32 = 32;
const INITIAL_RTT: Duration = Duration::from_millis(100);
const DATAGRAM_SEND_BUFFER_BYTES: usize = 1 << 20;
const DATAGRAM_RECEIVE_BUFFER_BYTES: usize = 8 << 20;

/// Creates the endpoint. With `reset_secret`, it can terminate the connections of the previous process with its first reply.
pub(super) fn create_endpoint(
    context: &Context,
    reset_secret: &[u8],
    transport: &Arc<TransportConfig>,
) -> Endpoint {
    let mut config = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, reset_secret)));
    // The default generator does not recognize, and so never resets, the ids of a previous process.
    config.cid_generator(|| Box::<RandomConnectionIdGenerator>::default());
    config.min_reset_interval(Duration::from_millis(1));
    Endpoint::new(Arc::new(config), Some(build_server_config(context, transport)), false, None)
}

pub(super) fn build_transport_config(max_packet_bytes: u16) -> Arc<TransportConfig> {
    let mut acknowledgments = AckFrequencyConfig::default();
    acknowledgments
        .ack_eliciting_threshold(PACKETS_PER_ACK.into())
        .max_ack_delay(Some(MAX_ACK_DELAY))
        .reordering_threshold(VarInt::from_u32(0));
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(DelayControllerFactory))
        .ack_frequency_config(Some(acknowledgments))
        .initial_rtt(INITIAL_RTT)
        .initial_mtu(max_packet_bytes)
        .min_mtu(max_packet_bytes)
        .mtu_discovery_config(None)
        .keep_alive_interval(Some(KEEP_ALIVE_INTERVAL))
        .max_idle_timeout(Some(VarInt::from_u32(SILENCE_TIMEOUT_MS).into()))
        .max_concurrent_bidi_streams(VarInt::from_u32(1))
        .max_concurrent_uni_streams(STREAM_COUNT.into())
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .datagram_send_buffer_size(DATAGRAM_SEND_BUFFER_BYTES)
        .datagram_receive_buffer_size(Some(DATAGRAM_RECEIVE_BUFFER_BYTES));
    Arc::new(config)
}

pub(super) fn build_server_config(context: &Context, transport: &Arc<TransportConfig>) -> Arc<ServerConfig> {
    let crypto = QuicServerConfig::try_from(context.tls.read().server.clone())
        .expect("the provider has TLS13_AES_128_GCM_SHA256");
    let mut config = ServerConfig::with_crypto(Arc::new(crypto));
    config.transport_config(transport.clone());
    Arc::new(config)
}

pub(super) fn build_client_config(context: &Context, transport: &Arc<TransportConfig>) -> ClientConfig {
    let crypto = QuicClientConfig::try_from(context.tls.read().client.clone())
        .expect("the provider has TLS13_AES_128_GCM_SHA256");
    let node_bytes = context.node.0.to_be_bytes();
    let mut config = ClientConfig::new(Arc::new(crypto));
    config.transport_config(transport.clone()).initial_dst_cid_provider(Arc::new(move || {
        ConnectionId::new(&[&node_bytes[..], &rand::random::<[u8; 16]>()].concat())
    }));
    config
}

/// Returns the unverified `NodeId` that an initiator stated in `initial_connection_id`.
pub(super) fn parse_claimed_node(initial_connection_id: &[u8]) -> Option<NodeId> {
    initial_connection_id.first_chunk().map(|bytes| NodeId(u32::from_be_bytes(*bytes)))
}

/// Returns the unverified `NodeId` in `packet`, if it has the long header of an initiator's first packets (RFC 8999).
pub(super) fn parse_initiator(packet: &[u8]) -> Option<NodeId> {
    let [0x80..=0xff, _, _, _, _, 20, connection_id @ ..] = packet else { return None };
    parse_claimed_node(connection_id)
}
