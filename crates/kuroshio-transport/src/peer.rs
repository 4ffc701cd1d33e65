//! The state that senders and connections share for one remote node.
//!
//! A peer has up to three channels. In a region, large and bulk messages have their own (a TCP connection each).
//! Between regions, the primary channel (a QUIC connection) carries everything. A channel may have
//! several connections, after a simultaneous open or a restart. All of them deliver messages, and only
//! the selected one, the last in the list, takes messages from the queues.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kuroshio_proto::NodeId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::queue::{MessageQueue, QueueUsage};

/// A message that has waited this long for a connection is dropped; its sender has retried by then.
const MAX_DISCONNECTED_AGE: Duration = Duration::from_secs(3);

/// The initiator closes a connection that is not kept warm after this long without a message.
pub(crate) const IDLE_CLOSE_TIMEOUT: Duration = Duration::from_secs(60);

/// The state and the counters of the link to one peer. Counters continue across reconnections.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct LinkStatus {
    /// Whether a connection is established and, between regions, the peer is acknowledging packets.
    pub is_connected: bool,
    /// Whether the link is kept connected although it is idle.
    pub is_warm: bool,
    /// The smoothed round-trip time between regions. Zero in a region and before the first connection.
    pub rtt: Duration,
    /// The recent fraction of sent packets that were lost. Zero in a region.
    pub loss_fraction: f64,
    /// Whether messages are waiting for bandwidth between regions. The caller should refuse new requests.
    pub is_congested: bool,
    /// The bytes of new requests that the send queue can take now. `None` unless the link has a bottleneck.
    pub allowance_bytes: Option<usize>,
    /// The number of copies that currently follow each message. Zero in a region.
    pub copy_count: usize,
    /// The memory of the messages in the send queues.
    pub queued_bytes: usize,
    /// The number of messages passed to a connection.
    pub sent_message_count: u64,
    /// The number of messages passed to the handler.
    pub received_message_count: u64,
    /// The number of messages dropped because a queue was full or they expired in it.
    pub dropped_message_count: u64,
    /// Between regions, the UDP payload bytes sent. In a region, the bytes of the messages sent.
    pub sent_bytes: u64,
    /// The number of UDP packets sent.
    pub sent_packet_count: u64,
    /// The number of UDP packets that the peer did not acknowledge.
    pub lost_packet_count: u64,
    /// The number of connections established.
    pub connection_count: u64,
    /// The number of those that have not closed.
    pub open_connection_count: usize,
    /// The most recent failure, until the next connection is established.
    pub last_error: Option<Arc<str>>,
}

/// An independent sequence of connections to a peer. The value is its wire form.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Channel {
    Primary = 0,
    Bulk = 1,
    Large = 2,
}

impl Channel {
    pub const ALL: [Self; 3] = [Self::Primary, Self::Bulk, Self::Large];
}

/// The class of a queued message.
#[derive(Debug, Clone, Copy)]
pub(crate) enum QueueKind {
    Control,
    Replication,
    Normal,
    /// Normal messages of several packets, which the others overtake.
    Medium,
    /// Between regions, the messages of any priority whose datagrams were lost.
    Retransmission,
    /// Between regions, the control and replication messages that are too large for datagrams.
    LargeReplication,
    /// Between regions, every other message that is too large for datagrams and not bulk.
    Large,
    Bulk,
}

impl QueueKind {
    const ALL: [Self; 8] = [
        Self::Control,
        Self::Replication,
        Self::Normal,
        Self::Medium,
        Self::Retransmission,
        Self::LargeReplication,
        Self::Large,
        Self::Bulk,
    ];
    /// The queues that share the primary TCP connection, or the datagrams between regions, in descending priority.
    pub const PRIMARY: [Self; 4] = [Self::Control, Self::Replication, Self::Normal, Self::Medium];
}

/// Tells one connection that the state of its peer has changed.
#[derive(Default)]
pub(crate) struct ConnectionSignal {
    is_raised: AtomicBool,
    /// Wakes the task that owns the connection. It may own several.
    pub waker: Arc<Notify>,
}

impl ConnectionSignal {
    pub fn new(waker: Arc<Notify>) -> Self {
        Self { is_raised: AtomicBool::new(false), waker }
    }

    pub fn raise_signal(&self) {
        self.is_raised.store(true, Ordering::SeqCst);
        self.waker.notify_one();
    }

    /// Clears the signal, and returns whether it was raised.
    pub fn take_signal(&self) -> bool {
        self.is_raised.load(Ordering::SeqCst) && self.is_raised.swap(false, Ordering::SeqCst)
    }
}

#[derive(Default)]
pub(crate) struct ChannelState {
    /// The established connections. The last one is selected.
    pub connections: Vec<Arc<ConnectionSignal>>,
    /// Whether a connector task is running.
    pub has_connector: bool,
    /// The delay before the next connection attempt.
    pub retry_delay: Duration,
}

const MAX_FORMER_PROCESS_COUNT: usize = 64;

pub(crate) struct PeerState {
    pub address: Option<String>,
    /// The process of the latest connection.
    pub process_id: Option<u64>,
    /// The latest processes before that one, newest first.
    pub former_process_ids: Vec<u64>,
    pub is_warm: bool,
    pub is_removed: bool,
    /// Whether the handler has been told of the current outage.
    pub is_disconnect_reported: bool,
    pub status: LinkStatus,
    queues: [MessageQueue; QueueKind::ALL.len()],
    channels: [ChannelState; Channel::ALL.len()],
}

pub(crate) struct Peer {
    pub node: NodeId,
    pub is_same_region: bool,
    pub state: Mutex<PeerState>,
}

impl Peer {
    /// Returns the queues that `channel` drains.
    pub fn get_queue_kinds(&self, channel: Channel) -> &'static [QueueKind] {
        match (self.is_same_region, channel) {
            (true, Channel::Primary) => &QueueKind::PRIMARY,
            (true, Channel::Bulk) => &[QueueKind::Bulk],
            (true, Channel::Large) => &[QueueKind::Large],
            (false, _) => &QueueKind::ALL,
        }
    }

    /// Drops the messages of `channel` that have waited too long for a connection.
    pub fn drop_expired(&self, state: &mut PeerState, channel: Channel) {
        if state.get_channel(channel).connections.is_empty() {
            for &kind in self.get_queue_kinds(channel) {
                state.get_queue(kind).drop_expired(Instant::now(), MAX_DISCONNECTED_AGE);
            }
        }
    }

    /// Adds an established connection to `channel`, and selects it.
    pub fn add_connection(&self, channel: Channel, signal: Arc<ConnectionSignal>) {
        let mut state = self.state.lock();
        self.drop_expired(&mut state, channel);
        state.get_channel(channel).connections.push(signal);
        state.status.connection_count += 1;
        if channel == Channel::Primary {
            state.mark_connected();
        }
    }

    pub fn get_status(&self) -> LinkStatus {
        let state = self.state.lock();
        LinkStatus {
            is_warm: state.is_warm,
            queued_bytes: state.queues.iter().map(MessageQueue::get_size_bytes).sum(),
            dropped_message_count: state.queues.iter().map(MessageQueue::get_dropped_count).sum(),
            open_connection_count: state.channels.iter().map(|channel| channel.connections.len()).sum(),
            ..state.status.clone()
        }
    }
}

impl PeerState {
    /// Creates the state of an unconnected peer, whose queues count toward `queue_usage`.
    pub fn new(address: Option<String>, queue_usage: &Arc<QueueUsage>) -> Self {
        Self {
            address,
            process_id: None,
            former_process_ids: Vec::new(),
            is_warm: false,
            is_removed: false,
            is_disconnect_reported: false,
            status: LinkStatus::default(),
            queues: QueueKind::ALL.map(|kind| MessageQueue::new(kind, queue_usage.clone())),
            channels: Default::default(),
        }
    }

    pub fn get_queue(&mut self, kind: QueueKind) -> &mut MessageQueue {
        &mut self.queues[kind as usize]
    }

    pub fn get_channel(&mut self, channel: Channel) -> &mut ChannelState {
        &mut self.channels[channel as usize]
    }

    pub fn is_selected(&self, channel: Channel, signal: &Arc<ConnectionSignal>) -> bool {
        self.channels[channel as usize].connections.last().is_some_and(|last| Arc::ptr_eq(last, signal))
    }

    /// Selects the connection with `signal`, and wakes it for the queued messages unless it was selected before.
    pub fn select_connection(&mut self, channel: Channel, signal: &Arc<ConnectionSignal>) {
        if !self.is_selected(channel, signal) {
            self.get_channel(channel).connections.sort_by_key(|other| Arc::ptr_eq(other, signal));
            signal.raise_signal();
        }
    }

    /// Moves about `target_bytes` of messages from the queue `kind` to `batch`.
    pub fn take_batch(&mut self, kind: QueueKind, target_bytes: usize, batch: &mut impl Extend<Bytes>) {
        let queue = &mut self.queues[kind as usize];
        let message_count = queue.get_message_count();
        queue.pop_batch(target_bytes, batch);
        self.status.sent_message_count += (message_count - queue.get_message_count()) as u64;
    }

    pub fn mark_connected(&mut self) {
        self.status.is_connected = true;
        self.status.last_error = None;
        self.is_disconnect_reported = false;
    }

    /// Makes every connection close itself.
    pub fn mark_removed(&mut self) {
        self.is_removed = true;
        self.signal_connections();
    }

    /// Makes the connections to every other process close themselves.
    pub fn set_process_id(&mut self, process_id: u64) {
        if self.process_id != Some(process_id) {
            self.former_process_ids.splice(..0, self.process_id.replace(process_id));
            self.former_process_ids.truncate(MAX_FORMER_PROCESS_COUNT);
            self.signal_connections();
        }
    }

    /// Makes the connections to `process_id` close themselves. Its next one counts as that of a new process.
    pub fn forget_process_id(&mut self, process_id: u64) {
        if self.process_id.take_if(|known_id| *known_id == process_id).is_some() {
            self.signal_connections();
        }
    }

    pub fn signal_connections(&self) {
        self.channels
            .iter()
            .flat_map(|channel| &channel.connections)
            .for_each(|signal| signal.raise_signal());
    }
}
