//! Connections within a region: multiplexed queues over TCP with mutual TLS.
//!
//! After the handshake, the initiator sends its `NodeId`, the channel and its process id, and the acceptor confirms or
//! refuses with one byte and its own process id. Both directions then carry messages. The writer coalesces everything
//! that was queued since its last write, in the handler's write phase.
//!
//! A replaced machine that returns has the certificate of its successor. So when a process id is new to it, the
//! acceptor dials the peer's address, and refuses the initiator unless the same process answers there.
//!
//! After a simultaneous open, the node with the higher id sends on the connection on which it receives. TCP
//! acknowledgments then travel with data, and the other connection closes when it is idle.
//!
//! The kernel detects a silently dead connection (keep-alive probes and `TCP_USER_TIMEOUT`), so an idle
//! connection causes no wake-ups. An orderly close sends TLS `close_notify` in both directions and
//! loses no message. Any other end of the stream is a failure.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use kuroshio_proto::NodeId;
use kuroshio_socket::AcknowledgingStream;
use rustls::AlertDescription;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{MissedTickBehavior, interval_at, sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::connector::try_addresses;
use crate::context::Context;
use crate::error::{ConnectionError, validate_field};
use crate::multiplexer::{Demultiplexer, Multiplexer};
use crate::peer::{Channel, ConnectionSignal, IDLE_CLOSE_TIMEOUT, Peer};
use crate::pending_handshakes::select_evicted_handshake;
use crate::tls::{build_server_name, verify_node};
use crate::turn_quota::TurnQuota;

/// Shorter than the kernel's first SYN retransmission, so that a healed partition is noticed sooner.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long sent data or a keep-alive probe may remain unacknowledged.
const DEAD_CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// For all idle connections of a node together. Those between the replicas of a shard carry heartbeats instead.
const MAX_KEEP_ALIVE_PROBES_PER_S: usize = 8;
/// How long an orderly close waits for the peer's `close_notify`.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_PENDING_HANDSHAKE_COUNT: usize = 256;
const LISTEN_BACKLOG: u32 = 1024;
/// The size of one read or write.
const CHUNK_BYTES: usize = 64 << 10;
/// The unsent bytes above which a socket accepts no write. A backlog then stays in the queues, where it can be overtaken.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
const CONFIRMATION_BYTE: u8 = 1;
/// Replaces the confirmation if the initiator was removed from the cluster.
const REMOVAL_BYTE: u8 = 2;
/// Replaces the confirmation if another process answers at the initiator's address.
const REPLACEMENT_BYTE: u8 = 3;
/// The channel of a connection that only asks for the process id.
const PROBE_CHANNEL_BYTE: u8 = u8::MAX;
/// The channel of a connection for liveness probes.
pub(crate) const LIVENESS_CHANNEL_BYTE: u8 = u8::MAX - 1;
/// Applies separately to the lookup and to each address.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// rustls reads 4 KiB at a time; the buffer below it reduces the number of system calls.
pub(crate) type Stream = TlsStream<BufReader<AcknowledgingStream>>;

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Returns the idle time before a keep-alive probe, for a node with a connection to each of `peer_count` nodes.
fn compute_keep_alive_time(peer_count: usize) -> Duration {
    Duration::from_secs(peer_count.div_ceil(MAX_KEEP_ALIVE_PROBES_PER_S).max(1) as u64)
}

fn configure_socket(context: &Context, socket: TcpStream) -> io::Result<BufReader<AcknowledgingStream>> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    let is_local_peer =
        |node: &&NodeId| node.get_region() == context.node.get_region() && **node != context.node;
    let idle_time = compute_keep_alive_time(context.addresses.read().keys().filter(is_local_peer).count());
    options.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(idle_time).with_interval(idle_time.min(DEAD_CONNECTION_TIMEOUT)),
    )?;
    // BBR limits a connection to 4 packets per round trip for 200 ms of every 10 s, which would stall replication.
    // An unprivileged process may always choose Reno, and a sandbox that refuses both keeps its default.
    let _ = options.set_tcp_congestion(b"cubic").or_else(|_| options.set_tcp_congestion(b"reno"));
    options.set_tcp_user_timeout(Some(DEAD_CONNECTION_TIMEOUT))?;
    // Some sandboxed kernels lack the option.
    if let Err(error) = options.set_tcp_notsent_lowat(MAX_UNSENT_BYTES) {
        tracing::debug!("cannot set TCP_NOTSENT_LOWAT to {MAX_UNSENT_BYTES}: {error}");
    }
    let handler = context.handler.clone();
    let stream = AcknowledgingStream::new(socket, move |waker| handler.defer_acknowledgment(waker));
    Ok(BufReader::with_capacity(CHUNK_BYTES, stream))
}

fn convert_handshake_error(error: io::Error) -> ConnectionError {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(
            rustls::Error::NoApplicationProtocol
            | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol),
        ) => ConnectionError::UnsupportedVersion,
        _ => error.into(),
    }
}

/// Makes one connection attempt. On success, the connection is registered and has its own task.
pub(crate) async fn connect_to_peer(
    context: &Arc<Context>,
    peer: &Arc<Peer>,
    channel: Channel,
    address: SocketAddr,
) -> Result<(), ConnectionError> {
    let trust_generation = context.get_trust_generation();
    let (stream, process_id) = open_stream(context, peer.node, channel as u8, address).await?;
    context.check_revocation(peer.node)?;
    Connection::start_task(context, peer.clone(), process_id, channel, stream, true, trust_generation);
    Ok(())
}

/// Performs the initiator's handshake, and returns the stream with the acceptor's process id.
async fn open_stream(
    context: &Context,
    node: NodeId,
    channel_byte: u8,
    address: SocketAddr,
) -> Result<(Stream, u64), ConnectionError> {
    let socket = configure_socket(context, timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??)?;
    let connector = TlsConnector::from(context.tls.read().client.clone());
    let handshake = async {
        let mut stream =
            connector.connect(build_server_name(node), socket).await.map_err(convert_handshake_error)?;
        stream.get_ref().1.alpn_protocol().ok_or(ConnectionError::UnsupportedVersion)?;
        let header =
            [&context.node.0.to_be_bytes()[..], &[channel_byte], &context.process_id.to_be_bytes()].concat();
        stream.write_all(&header).await?;
        stream.flush().await?;
        match stream.read_u8().await? {
            REMOVAL_BYTE => return Err(context.report_own_removal(node)),
            REPLACEMENT_BYTE => {
                context.check_revocation(node)?;
                context.set_replaced(true);
                return Err(ConnectionError::ReplacedProcess(context.node));
            }
            byte => validate_field(byte == CONFIRMATION_BYTE, "confirmation", byte.into(), "1..=3")?,
        }
        let process_id = stream.read_u64().await?;
        Ok((stream.into(), process_id))
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// Returns the id of the process of `node` that answers at `address`.
async fn probe_process_id(context: &Context, node: NodeId, address: &str) -> Option<u64> {
    Some(dial_node(context, node, PROBE_CHANNEL_BYTE, address).await?.1)
}

/// Like [`open_stream`], for a connection that no connector maintains.
pub(crate) async fn dial_node(
    context: &Context,
    node: NodeId,
    channel_byte: u8,
    address: &str,
) -> Option<(Stream, u64)> {
    let addresses = timeout(PROBE_TIMEOUT, context.resolver.resolve_host(address)).await.ok()?.ok()?;
    let probe_address = |address| async move {
        timeout(PROBE_TIMEOUT, open_stream(context, node, channel_byte, address)).await?
    };
    try_addresses(context, addresses, probe_address).await.ok()
}

/// Closes the connections to `process_id`, which was accepted before `address` was known, unless it answers there.
pub(crate) async fn verify_accepted_process(
    context: Arc<Context>,
    peer: Arc<Peer>,
    address: String,
    process_id: u64,
) {
    if probe_process_id(&context, peer.node, &address).await != Some(process_id) {
        peer.state.lock().forget_process_id(process_id);
    }
}

/// Returns whether `process_id` is not the latest known one of `peer`, and another process answers at its address. If
/// none answers, a process that has had a successor counts as replaced. For any other it fails, because a successor may
/// run at an address that is silent, filtered or unresolved. The initiator then tries again.
async fn is_process_replaced(
    context: &Context,
    peer: &Peer,
    process_id: u64,
) -> Result<bool, ConnectionError> {
    let address = {
        let state = peer.state.lock();
        state.address.clone().filter(|_| state.process_id != Some(process_id))
    };
    let Some(address) = address else { return Ok(false) };
    if let Some(answering_id) = probe_process_id(context, peer.node, &address).await {
        return Ok(answering_id != process_id);
    }
    let state = peer.state.lock();
    if state.process_id == Some(process_id) {
        // This node's own connection has reached it meanwhile.
        Ok(false)
    } else if state.former_process_ids.contains(&process_id) {
        Ok(true)
    } else {
        Err(ConnectionError::UnverifiedProcess(peer.node))
    }
}

/// An accepted connection that has not authenticated yet.
struct PendingHandshake {
    source_ip: IpAddr,
    started_at: Instant,
    has_input: Arc<AtomicBool>,
    /// Its task holds the receiver, and closes the connection when this is dropped.
    abort_sender: oneshot::Sender<()>,
}

pub(crate) async fn accept_connections(context: Arc<Context>, listener: TcpListener) {
    let mut handshakes = Vec::<PendingHandshake>::new();
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!("accepting a peer connection failed: {error}");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        handshakes.retain(|handshake| !handshake.abort_sender.is_closed());
        if handshakes.len() >= MAX_PENDING_HANDSHAKE_COUNT {
            let candidates = handshakes.iter().enumerate().map(|(index, handshake)| {
                let group = (handshake.source_ip, handshake.has_input.load(Ordering::Relaxed));
                (index, group, handshake.started_at)
            });
            handshakes.swap_remove(select_evicted_handshake(candidates).expect("handshakes is not empty"));
        }
        let (has_input, (abort_sender, abort_receiver)) = (Arc::<AtomicBool>::default(), oneshot::channel());
        handshakes.push(PendingHandshake {
            source_ip: address.ip(),
            started_at: Instant::now(),
            has_input: has_input.clone(),
            abort_sender,
        });
        let task_context = context.clone();
        let handshake = timeout(HANDSHAKE_TIMEOUT, async move {
            socket.peek(&mut [0]).await?;
            has_input.store(true, Ordering::Relaxed);
            accept_peer(&task_context, socket).await
        });
        context.spawn_task(async move {
            tokio::select! {
                result = handshake => if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                    tracing::warn!(%address, "refused a TCP connection: {error}");
                },
                _ = abort_receiver => tracing::debug!(%address, "evicted a pending TCP handshake"),
            }
        });
        // The tasks must see their input, and close evicted sockets, before a burst of connections replaces them all.
        tokio::task::yield_now().await;
    }
}

async fn accept_peer(context: &Arc<Context>, socket: TcpStream) -> Result<(), ConnectionError> {
    let trust_generation = context.get_trust_generation();
    let acceptor = TlsAcceptor::from(context.tls.read().server.clone());
    let mut stream =
        acceptor.accept(configure_socket(context, socket)?).await.map_err(convert_handshake_error)?;
    stream.get_ref().1.alpn_protocol().ok_or(ConnectionError::UnsupportedVersion)?;
    let node = NodeId(stream.read_u32().await?);
    let (channel_byte, process_id) = (stream.read_u8().await?, stream.read_u64().await?);
    let channel = Channel::ALL.get(usize::from(channel_byte)).copied();
    let is_probe = matches!(channel_byte, LIVENESS_CHANNEL_BYTE | PROBE_CHANNEL_BYTE);
    validate_field(channel.is_some() || is_probe, "channel", channel_byte.into(), "0..=2 or 254..=255")?;
    verify_node(stream.get_ref().1.peer_certificates(), node)?;
    let mut stream = Stream::from(stream);
    if let Err(error) = context.check_revocation(node) {
        answer_handshake(context, &mut stream, REMOVAL_BYTE).await?;
        return Err(error);
    }
    let region = node.get_region();
    validate_field(region == context.node.get_region(), "region", region.0.into(), "the local region")?;
    let peer = context.get_or_create_peer(node);
    if !is_probe && is_process_replaced(context, &peer, process_id).await? {
        answer_handshake(context, &mut stream, REPLACEMENT_BYTE).await?;
        return Err(ConnectionError::ReplacedProcess(node));
    }
    answer_handshake(context, &mut stream, CONFIRMATION_BYTE).await?;
    if let Some(channel) = channel {
        Connection::start_task(context, peer, process_id, channel, stream, false, trust_generation);
    } else if channel_byte == LIVENESS_CHANNEL_BYTE {
        context.accept_probes(node, stream, trust_generation);
    }
    Ok(())
}

async fn answer_handshake(context: &Context, stream: &mut Stream, verdict_byte: u8) -> io::Result<()> {
    stream.write_all(&[&[verdict_byte][..], &context.process_id.to_be_bytes()].concat()).await?;
    stream.flush().await
}

struct Connection {
    context: Arc<Context>,
    peer: Arc<Peer>,
    process_id: u64,
    channel: Channel,
    signal: Arc<ConnectionSignal>,
    is_initiator: bool,
    /// The [`Context::trust_generation`] before the handshake.
    trust_generation: u64,
    /// Whether bytes were sent or received since the last idle check.
    has_traffic: AtomicBool,
    /// Whether the peer has closed its direction in an orderly way.
    is_peer_closed: AtomicBool,
}

impl Connection {
    fn start_task(
        context: &Arc<Context>,
        peer: Arc<Peer>,
        process_id: u64,
        channel: Channel,
        stream: Stream,
        is_initiator: bool,
        trust_generation: u64,
    ) {
        let signal = Arc::<ConnectionSignal>::default();
        context.set_replaced(false);
        peer.state.lock().set_process_id(process_id);
        peer.add_connection(channel, signal.clone());
        let connection = Self {
            context: context.clone(),
            peer,
            process_id,
            channel,
            signal,
            is_initiator,
            trust_generation,
            has_traffic: AtomicBool::new(false),
            is_peer_closed: AtomicBool::new(false),
        };
        context.spawn_task(async move { connection.exchange_messages(stream).await });
    }

    async fn exchange_messages(&self, stream: Stream) {
        let established_at = Instant::now();
        let (reader, mut writer) = tokio::io::split(stream);
        let mut reading = pin!(self.read_messages(reader));
        let result = {
            let mut writing = pin!(self.write_messages(&mut writer));
            tokio::select! {
                biased;
                result = &mut writing => result,
                result = &mut reading => match result {
                    Ok(()) => writing.await,
                    Err(error) => Err(error),
                },
            }
        };
        let age = established_at.elapsed();
        self.context.remove_connection(&self.peer, self.channel, &self.signal, age, result.as_ref().err());
        if result.is_ok() {
            let closing = async {
                writer.shutdown().await?;
                if self.is_peer_closed.load(Ordering::Relaxed) { Ok(()) } else { reading.await }
            };
            if let Ok(Err(error)) = timeout(CLOSE_TIMEOUT, closing).await {
                tracing::debug!(peer = %self.peer.node, "closing a TCP connection failed: {error}");
            }
        }
    }

    /// Returns `Ok` after the peer's `close_notify`.
    async fn read_messages(&self, mut reader: ReadHalf<Stream>) -> Result<(), ConnectionError> {
        let mut decoder = Demultiplexer::new(self.peer.get_queue_kinds(self.channel).len());
        let mut buffer = Vec::with_capacity(CHUNK_BYTES);
        let mut quota = TurnQuota::default();
        while reader.read_buf(&mut buffer).await? > 0 {
            self.has_traffic.store(true, Ordering::Relaxed);
            let mut messages = Vec::new();
            decoder.decode_chunk(&buffer, &mut messages)?;
            if !messages.is_empty() {
                self.deliver_messages(messages);
            }
            if self.is_preemptible() {
                quota.consume_bytes(buffer.len()).await;
            }
            buffer.clear();
        }
        self.is_peer_closed.store(true, Ordering::Relaxed);
        self.signal.raise_signal();
        Ok(())
    }

    fn deliver_messages(&self, messages: Vec<Bytes>) {
        let mut state = self.peer.state.lock();
        state.status.received_message_count += messages.len() as u64;
        if self.context.node > self.peer.node {
            state.select_connection(self.channel, &self.signal);
        }
        drop(state);
        self.context.handler.handle_messages(self.peer.node, messages);
    }

    /// Returns `Ok`, between two messages, when the connection is to be closed in an orderly way.
    async fn write_messages(&self, writer: &mut WriteHalf<Stream>) -> Result<(), ConnectionError> {
        let mut idle_check = interval_at((Instant::now() + IDLE_CLOSE_TIMEOUT).into(), IDLE_CLOSE_TIMEOUT);
        idle_check.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let kinds = self.peer.get_queue_kinds(self.channel);
        let (mut multiplexer, mut buffer) = (Multiplexer::new(kinds.len()), Vec::new());
        let mut quota = TurnQuota::default();
        loop {
            // This iteration covers every signal so far.
            self.signal.waker.notified().now_or_never();
            {
                let mut state = self.peer.state.lock();
                if state.process_id != Some(self.process_id) {
                    return Err(ConnectionError::ReplacedProcess(self.peer.node));
                }
                let is_closing = state.is_removed
                    || self.trust_generation != self.context.get_trust_generation()
                    || self.is_peer_closed.load(Ordering::Relaxed);
                if is_closing && multiplexer.is_empty() {
                    return Ok(());
                }
                if !is_closing && state.is_selected(self.channel, &self.signal) {
                    multiplexer.take_messages(|index, batch| {
                        state.take_batch(kinds[index], CHUNK_BYTES, batch);
                        state.status.sent_bytes +=
                            batch.iter().map(|message| message.len() as u64).sum::<u64>();
                    });
                }
            }
            if multiplexer.is_empty() {
                tokio::select! {
                    biased;
                    () = self.signal.waker.notified() => self.context.wait_for_write_phase().await,
                    _ = idle_check.tick() => if self.is_idle_close_due() {
                        return Ok(());
                    },
                }
                continue;
            }
            self.has_traffic.store(true, Ordering::Relaxed);
            multiplexer.fill_buffer(CHUNK_BYTES, &mut buffer);
            writer.write_all(&buffer).await?;
            writer.flush().await?;
            if self.is_preemptible() {
                quota.consume_bytes(buffer.len()).await;
            }
        }
    }

    fn is_preemptible(&self) -> bool {
        matches!(self.channel, Channel::Bulk | Channel::Large)
    }

    fn is_idle_close_due(&self) -> bool {
        let is_warm = self.channel == Channel::Primary && self.peer.state.lock().is_warm;
        !self.has_traffic.swap(false, Ordering::Relaxed) && self.is_initiator && !is_warm
    }
}
