//! One QUIC connection: its handshake and closure. `session` handles its messages.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kuroshio_proto::NodeId;
use quinn_proto::{Connection, ConnectionError as QuicError, Event, TransportErrorCode, VarInt};
use rustls::AlertDescription;
use rustls::pki_types::CertificateDer;

use super::driver::ConnectRequest;
use super::session::Session;
use super::socket::Packet;
use crate::RedundancyConfig;
use crate::context::Context;
use crate::error::{ConnectionError, validate_field};
use crate::peer::ConnectionSignal;
use crate::tls::verify_node;

/// The application error codes of a connection close.
const CLOSE_CODE_ORDERLY: VarInt = VarInt::from_u32(0);
const CLOSE_CODE_FAILURE: VarInt = VarInt::from_u32(1);
/// The receiver was removed from the cluster.
const CLOSE_CODE_REMOVAL: VarInt = VarInt::from_u32(2);
/// Without any response, a new attempt starts sooner than exponential backoff would retransmit.
const FIRST_RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// Long, because restarting a slow handshake adds work for a peer that is already overloaded.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// The longest time between two polls of a link that has no timer.
pub(super) const MAX_POLL_INTERVAL: Duration = Duration::from_secs(3600);

/// The resources of the driver that a link uses while it is polled.
pub(super) struct LinkEnvironment {
    pub context: Arc<Context>,
    pub config: RedundancyConfig,
    /// The packets that the link has produced. The driver drains it.
    pub packets: Vec<Packet>,
    pub packet_buffer: Vec<u8>,
}

impl LinkEnvironment {
    /// Collects every packet that congestion control permits.
    pub fn collect_packets(&mut self, now: Instant, connection: &mut Connection) {
        self.packet_buffer.clear();
        while let Some(transmit) = connection.poll_transmit(now, 1, &mut self.packet_buffer) {
            let payload = std::mem::replace(
                &mut self.packet_buffer,
                Vec::with_capacity(self.config.max_packet_bytes.into()),
            );
            self.packets.push(Packet { destination: transmit.destination, source_ip: None, payload });
        }
    }
}

enum Phase {
    /// An outbound handshake has the request that started it.
    Handshaking(Option<ConnectRequest>),
    Established(Box<Session>),
    Closed,
}

pub(super) struct Link {
    /// The remote node. For an inbound connection it is unverified during the handshake.
    pub node: NodeId,
    pub connection: Connection,
    pub signal: Arc<ConnectionSignal>,
    /// The link must be polled at this time, or earlier when it has input.
    pub deadline: Instant,
    /// Whether a packet has arrived since the last poll.
    pub has_input: bool,
    /// The address that the peer dialed, if the routing table would choose another. A peer ignores replies from that one.
    pub source_ip: Option<IpAddr>,
    /// The [`Context::trust_generation`] before the handshake.
    trust_generation: u64,
    phase: Phase,
    pub created_at: Instant,
    has_received_packet: bool,
}

impl Link {
    pub fn new(
        now: Instant,
        node: NodeId,
        connection: Connection,
        signal: ConnectionSignal,
        request: Option<ConnectRequest>,
        trust_generation: u64,
    ) -> Self {
        let has_received_packet = request.is_none();
        let phase = Phase::Handshaking(request);
        Self {
            node,
            connection,
            signal: Arc::new(signal),
            deadline: now,
            has_input: false,
            source_ip: None,
            trust_generation,
            phase,
            created_at: now,
            has_received_packet,
        }
    }

    pub fn is_established(&self) -> bool {
        matches!(self.phase, Phase::Established(_))
    }

    /// Returns whether the link is closed, or is an inbound handshake.
    pub fn is_evictable(&self) -> bool {
        matches!(self.phase, Phase::Handshaking(None) | Phase::Closed)
    }

    /// Delivers the received messages, and makes [`Self::poll_link`] due.
    pub fn handle_input(&mut self, now: Instant, environment: &LinkEnvironment) {
        self.has_received_packet |= self.has_input;
        match self.handle_events(now, environment) {
            Ok(true) => {}
            result => self.close_link(now, &environment.context, result.err()),
        }
        (self.has_input, self.deadline) = (false, now);
    }

    /// Runs timers, and produces the packets to send.
    pub fn poll_link(&mut self, now: Instant, environment: &mut LinkEnvironment) {
        if self.connection.poll_timeout().is_some_and(|timeout| timeout <= now) {
            self.connection.handle_timeout(now);
        }
        self.handle_input(now, environment);
        if let Phase::Established(session) = &mut self.phase {
            let result = session.send_messages(now, &mut self.connection, environment);
            if result.is_err() || !session.update_status(now, &self.connection, &environment.context) {
                self.close_link(now, &environment.context, result.err());
            }
        }
        if !self.is_established() {
            environment.collect_packets(now, &mut self.connection);
        }
        let deadline = match &self.phase {
            Phase::Handshaking(_) => self.get_handshake_deadline(),
            Phase::Established(session) => session.get_deadline(),
            Phase::Closed => now + MAX_POLL_INTERVAL,
        };
        self.deadline = self.connection.poll_timeout().map_or(deadline, |timeout| timeout.min(deadline));
    }

    /// Returns whether the connection stays open.
    fn handle_events(
        &mut self,
        now: Instant,
        environment: &LinkEnvironment,
    ) -> Result<bool, ConnectionError> {
        if self.trust_generation != environment.context.get_trust_generation()
            && !matches!(self.phase, Phase::Closed)
        {
            return Ok(false);
        }
        let mut has_stream_event = false;
        while let Some(event) = self.connection.poll() {
            match event {
                Event::Stream(_) => has_stream_event = true,
                Event::ConnectionLost { reason: QuicError::ApplicationClosed(close) }
                    if close.error_code == CLOSE_CODE_ORDERLY =>
                {
                    return Ok(false);
                }
                Event::ConnectionLost { reason: QuicError::ApplicationClosed(close) }
                    if close.error_code == CLOSE_CODE_REMOVAL =>
                {
                    self.verify_peer()?;
                    return Err(environment.context.report_own_removal(self.node));
                }
                Event::ConnectionLost { reason } => return Err(convert_quic_error(reason)),
                Event::HandshakeDataReady
                | Event::Connected
                | Event::DatagramReceived
                | Event::DatagramsUnblocked => {}
            }
        }
        if matches!(self.phase, Phase::Handshaking(_)) && self.is_handshake_confirmed() {
            self.establish_session(now, environment)?;
            // Stream data may have arrived before the confirmation.
            has_stream_event = true;
        }
        let handshake_deadline = self.get_handshake_deadline();
        let session = match &mut self.phase {
            Phase::Established(session) => session,
            Phase::Handshaking(_) if now >= handshake_deadline => return Err(QuicError::TimedOut.into()),
            Phase::Handshaking(_) | Phase::Closed => return Ok(true),
        };
        if self.has_input {
            session.receive_messages(now, &mut self.connection, &environment.context, has_stream_event)?;
        }
        Ok(true)
    }

    fn get_handshake_deadline(&self) -> Instant {
        self.created_at + if self.has_received_packet { HANDSHAKE_TIMEOUT } else { FIRST_RESPONSE_TIMEOUT }
    }

    /// Returns whether both sides have finished the handshake. The initiator finishes first, and the
    /// datagrams that it sent before the acceptor has finished would be discarded.
    fn is_handshake_confirmed(&self) -> bool {
        let frames = self.connection.stats().frame_rx;
        let is_acceptor_ready =
            self.connection.side().is_server() || frames.handshake_done > 0 || frames.datagram > 0;
        is_acceptor_ready && !self.connection.is_handshaking() && !self.connection.is_closed()
    }

    fn verify_peer(&self) -> Result<(), ConnectionError> {
        let identity = self.connection.crypto_session().peer_identity();
        let chain = identity.as_ref().and_then(|identity| identity.downcast_ref::<Vec<CertificateDer>>());
        verify_node(chain.map(Vec::as_slice), self.node)
    }

    fn establish_session(
        &mut self,
        now: Instant,
        environment: &LinkEnvironment,
    ) -> Result<(), ConnectionError> {
        self.verify_peer()?;
        let Phase::Handshaking(request) = &mut self.phase else { return Ok(()) };
        let context = &environment.context;
        context.check_revocation(self.node)?;
        let region = self.node.get_region();
        validate_field(region != context.node.get_region(), "region", region.0.into(), "a remote region")?;

        let peer = request
            .as_ref()
            .map_or_else(|| context.get_or_create_peer(self.node), |request| request.peer.clone());
        let session = Session::new(now, peer, self.signal.clone(), &mut self.connection, environment)?;
        if let Some(request) = request.take() {
            request.complete_request(Ok(()));
        }
        self.phase = Phase::Established(Box::new(session));
        Ok(())
    }

    /// `error` is `None` for an orderly close.
    fn close_link(&mut self, now: Instant, context: &Arc<Context>, error: Option<ConnectionError>) {
        match &error {
            None => self.connection.close(now, CLOSE_CODE_ORDERLY, Default::default()),
            Some(ConnectionError::RemovedPeer(_)) => {
                self.connection.close(now, CLOSE_CODE_REMOVAL, Default::default())
            }
            Some(error) => self.connection.close(now, CLOSE_CODE_FAILURE, error.to_string().into()),
        }
        match (std::mem::replace(&mut self.phase, Phase::Closed), error) {
            (Phase::Handshaking(Some(request)), error) => {
                request.complete_request(Err(error.unwrap_or(ConnectionError::Closed)));
            }
            (Phase::Handshaking(None), Some(error)) => {
                tracing::warn!(address = %self.connection.remote_address(), "refused a QUIC connection: {error}");
            }
            (Phase::Established(session), error) => session.remove_connection(now, context, error.as_ref()),
            (Phase::Handshaking(None), None) | (Phase::Closed, _) => {}
        }
    }
}

pub(super) fn convert_quic_error(error: QuicError) -> ConnectionError {
    let version_mismatch = TransportErrorCode::crypto(AlertDescription::NoApplicationProtocol.into());
    match &error {
        QuicError::ConnectionClosed(close) if close.error_code == version_mismatch => {
            ConnectionError::UnsupportedVersion
        }
        QuicError::TransportError(cause) if cause.code == version_mismatch => {
            ConnectionError::UnsupportedVersion
        }
        _ => error.into(),
    }
}
