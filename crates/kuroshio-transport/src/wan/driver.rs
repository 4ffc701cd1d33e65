//! The task that drives all QUIC connections of a node.
//!
//! One iteration delivers the messages of the waiting packets, and waits for the handler's write phase. It then polls
//! the links that had input, new messages or an expired deadline, and sends their packets in one batch. So
//! acknowledgments and due copies share packets with the messages of that tick (`journal/decisions/tick.md`).

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use foldhash::HashMap;
use futures::FutureExt;
use kuroshio_proto::NodeId;
use quinn_proto::{Connection, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Incoming, Transmit};
use tokio::sync::{Notify, mpsc, oneshot};

use super::emulation::Emulator;
use super::endpoint::{
    build_client_config, build_server_config, build_transport_config, create_endpoint, parse_claimed_node,
};
use super::link::{Link, LinkEnvironment, MAX_POLL_INTERVAL, convert_quic_error};
use super::parity::initialize_parity_tables;
use super::socket::{BatchSocket, Packet, ReceivedPacket};
use super::timer::PreciseTimer;
use crate::TransportConfig;
use crate::context::Context;
use crate::credentials::format_certificate_name;
use crate::error::ConnectionError;
use crate::peer::{ConnectionSignal, Peer};
use crate::pending_handshakes::select_evicted_handshake;

/// After this number of receive calls, the task sends and lets other tasks run.
const MAX_RECEIVE_BATCH_COUNT: usize = 8;
/// With this number of connections that are not established, new inbound ones are ignored.
const MAX_PENDING_HANDSHAKE_COUNT: usize = 1024;
const IO_RETRY_DELAY: Duration = Duration::from_millis(1);

/// A request to the driver for one connection attempt.
pub(crate) struct ConnectRequest {
    pub(super) peer: Arc<Peer>,
    address: SocketAddr,
    result: oneshot::Sender<Result<(), ConnectionError>>,
}

impl ConnectRequest {
    pub(super) fn complete_request(self, result: Result<(), ConnectionError>) {
        // The receiver is dropped only at shutdown.
        self.result.send(result).ok();
    }
}

/// Makes one connection attempt. On success, the connection is registered with `peer`.
pub(crate) async fn connect_to_peer(
    context: &Context,
    peer: &Arc<Peer>,
    address: SocketAddr,
) -> Result<(), ConnectionError> {
    // A link would take the messages for the process that has replaced this one.
    if *context.is_replaced.read() {
        return Err(ConnectionError::ReplacedProcess(context.node));
    }
    let (result, receiver) = oneshot::channel();
    let request = ConnectRequest { peer: peer.clone(), address, result };
    context.wan_connect_requests.send(request).await.map_err(|_| ConnectionError::Closed)?;
    receiver.await.unwrap_or(Err(ConnectionError::Closed))
}

pub(crate) struct Driver {
    environment: LinkEnvironment,
    endpoint: Endpoint,
    transport_config: Arc<quinn_proto::TransportConfig>,
    links: HashMap<ConnectionHandle, Link>,
    socket: BatchSocket,
    timer: PreciseTimer,
    waker: Arc<Notify>,
    emulator: Emulator,
    received_packets: Vec<ReceivedPacket>,
    outgoing_packets: Vec<Packet>,
}

impl Driver {
    pub fn new(context: Arc<Context>, config: &TransportConfig, socket: UdpSocket) -> io::Result<Self> {
        let now = Instant::now();
        let transport_config = build_transport_config(config.redundancy.max_packet_bytes);
        context.runtime.spawn_blocking(initialize_parity_tables);
        Ok(Self {
            endpoint: create_endpoint(&context, &config.reset_secret, &transport_config),
            environment: LinkEnvironment {
                context,
                config: config.redundancy.clone(),
                packets: Vec::new(),
                packet_buffer: Vec::new(),
            },
            transport_config,
            links: HashMap::default(),
            socket: BatchSocket::new(socket)?,
            timer: PreciseTimer::new()?,
            waker: Arc::default(),
            emulator: Emulator::new(now, &config.emulation.clone().unwrap_or_default(), rand::random()),
            received_packets: Vec::new(),
            outgoing_packets: Vec::new(),
        })
    }

    pub async fn run_event_loop(mut self, mut connect_requests: mpsc::Receiver<ConnectRequest>) {
        loop {
            let has_more_packets = self.receive_packets();
            self.deliver_messages();
            self.environment.context.wait_for_write_phase().await;
            // This poll covers every signal so far.
            self.waker.notified().now_or_never();
            let deadline = self.poll_links();
            self.send_packets();
            if has_more_packets {
                tokio::task::yield_now().await;
                continue;
            }
            let deadline =
                self.emulator.get_next_deadline().map_or(deadline, |release_at| release_at.min(deadline));
            let result = tokio::select! {
                biased;
                Some(request) = connect_requests.recv() => {
                    self.open_connection(request);
                    Ok(())
                }
                result = self.socket.wait_until_readable() => result,
                () = self.waker.notified() => Ok(()),
                result = self.timer.sleep_until(deadline) => result,
            };
            if let Err(error) = result {
                tracing::error!("waiting for the UDP socket or its timer failed: {error}");
                tokio::time::sleep(IO_RETRY_DELAY).await;
            }
        }
    }

    /// Returns whether more packets may be waiting.
    fn receive_packets(&mut self) -> bool {
        let mut packets = std::mem::take(&mut self.received_packets);
        let has_more_packets =
            (0..MAX_RECEIVE_BATCH_COUNT).all(|_| self.socket.receive_packets(&mut packets));
        let (wall_time, now) = (SystemTime::now(), Instant::now());
        self.emulator.delay_received_packets(now, wall_time, &mut packets);
        for ReceivedPacket { source, destination_ip, payload, .. } in packets.drain(..) {
            let buffer = &mut self.environment.packet_buffer;
            buffer.clear();
            match self.endpoint.handle(now, source, destination_ip, None, payload, buffer) {
                Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                    if let Some(link) = self.links.get_mut(&handle) {
                        link.connection.handle_event(event);
                        link.has_input = true;
                    }
                }
                Some(DatagramEvent::NewConnection(incoming)) => self.accept_connection(now, incoming),
                Some(DatagramEvent::Response(transmit)) => self.queue_response(&transmit),
                None => {}
            }
        }
        self.received_packets = packets;
        has_more_packets
    }

    /// Queues a refusal or stateless reset. It is not emulated, because its region is unknown.
    fn queue_response(&mut self, transmit: &Transmit) {
        let payload = self.environment.packet_buffer[..transmit.size].to_vec();
        self.outgoing_packets.push(Packet {
            destination: transmit.destination,
            source_ip: transmit.src_ip,
            payload,
        });
    }

    fn accept_connection(&mut self, now: Instant, incoming: Incoming) {
        let Some(node) = parse_claimed_node(incoming.orig_dst_cid()) else {
            return self.endpoint.ignore(incoming);
        };
        let candidates = self.links.iter().filter(|(_, link)| link.is_evictable());
        let candidates = candidates
            .map(|(handle, link)| (*handle, link.connection.remote_address().ip(), link.created_at));
        if candidates.clone().count() >= MAX_PENDING_HANDSHAKE_COUNT
            && let Some(handle) = select_evicted_handshake(candidates)
        {
            self.links.remove(&handle);
            self.endpoint.handle_event(handle, EndpointEvent::drained());
        }
        let address = incoming.remote_address();
        let default_source_ip = self.socket.find_default_source_ip(address).ok();
        let source_ip = incoming.local_ip().filter(|&dialed_ip| Some(dialed_ip) != default_source_ip);
        let trust_generation = self.environment.context.get_trust_generation();
        let config = build_server_config(&self.environment.context, &self.transport_config);
        match self.endpoint.accept(incoming, now, &mut self.environment.packet_buffer, Some(config)) {
            Ok((handle, connection)) => {
                self.insert_link(handle, node, connection, None, trust_generation).source_ip = source_ip
            }
            Err(error) => {
                tracing::warn!(%address, "refused a QUIC connection: {}", convert_quic_error(error.cause));
                if let Some(transmit) = error.response {
                    self.queue_response(&transmit);
                }
            }
        }
    }

    fn open_connection(&mut self, request: ConnectRequest) {
        let node = request.peer.node;
        let trust_generation = self.environment.context.get_trust_generation();
        let config = build_client_config(&self.environment.context, &self.transport_config);
        match self.endpoint.connect(Instant::now(), config, request.address, &format_certificate_name(node)) {
            Ok((handle, connection)) => {
                _ = self.insert_link(handle, node, connection, Some(request), trust_generation)
            }
            Err(error) => request.complete_request(Err(error.into())),
        }
    }

    fn insert_link(
        &mut self,
        handle: ConnectionHandle,
        node: NodeId,
        connection: Connection,
        request: Option<ConnectRequest>,
        trust_generation: u64,
    ) -> &mut Link {
        self.emulator.record_peer(connection.remote_address(), node.get_region());
        let signal = ConnectionSignal::new(self.waker.clone());
        let link = Link::new(Instant::now(), node, connection, signal, request, trust_generation);
        self.links.entry(handle).insert_entry(link).into_mut()
    }

    fn deliver_messages(&mut self) {
        let now = Instant::now();
        for link in self.links.values_mut().filter(|link| link.has_input) {
            link.handle_input(now, &self.environment);
        }
    }

    /// Polls the links that have work, removes the drained ones, and returns the earliest deadline.
    fn poll_links(&mut self) -> Instant {
        let now = Instant::now();
        let mut deadline = now + MAX_POLL_INTERVAL;
        self.links.retain(|&handle, link| {
            if link.signal.take_signal() || link.deadline <= now {
                link.poll_link(now, &mut self.environment);
                for packet in self.environment.packets.drain(..) {
                    self.outgoing_packets.extend(self.emulator.submit_packet(
                        now,
                        link.node.get_region(),
                        Packet { source_ip: link.source_ip, ..packet },
                    ));
                }
                while let Some(event) = link.connection.poll_endpoint_events() {
                    if event.is_drained() {
                        self.endpoint.handle_event(handle, event);
                        return false;
                    }
                    if let Some(event) = self.endpoint.handle_event(handle, event) {
                        link.connection.handle_event(event);
                        link.deadline = now;
                    }
                }
            }
            deadline = deadline.min(link.deadline);
            true
        });
        deadline
    }

    fn send_packets(&mut self) {
        self.emulator.release_packets(Instant::now(), &mut self.outgoing_packets);
        if !self.outgoing_packets.is_empty() {
            self.socket.send_packets(&mut self.outgoing_packets);
            self.outgoing_packets.clear();
        }
    }
}
