//! The message exchange on an established QUIC connection.
//!
//! Messages stay in the peer's queue until congestion control permits to send them, so the backlog is
//! measurable and stale messages can be dropped.
//!
//! After a simultaneous open, two connections exist. Both nodes select the one that the lower id opened
//! whenever a packet arrives on it, so both directions and the loss feedback share one connection. A
//! connection to a previous process receives no packets, so it never replaces a newer one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{Connection, Dir};

use super::congestion::DelayController;
use super::copy_limiter::CopyLimiter;
use super::failure_detector::FailureDetector;
use super::feedback::{Feedback, FeedbackStreams};
use super::large_messages::{LargeMessagePolicy, has_redundant_message};
use super::link::{LinkEnvironment, MAX_POLL_INTERVAL};
use super::loss_estimator::LossEstimator;
use super::receiver::RedundantReceiver;
use super::retransmission::{RetainedUnits, SendCounts};
use super::sender::{MIN_DATAGRAM_BYTES, RedundantSender};
use super::streams::{IncomingStreams, MessageStreams};
use crate::context::Context;
use crate::error::{ConnectionError, validate_field};
use crate::peer::{Channel, ConnectionSignal, IDLE_CLOSE_TIMEOUT, LinkStatus, Peer, PeerState, QueueKind};
use crate::queue::compute_share_bytes;
use crate::{RedundancyConfig, RedundancyMode};

/// The amount of messages passed to quinn at a time.
const BATCH_BYTES: usize = 16 << 10;
/// The datagrams of large messages that are passed to quinn at a time.
const LARGE_BATCH_DATAGRAM_COUNT: usize = 12;
/// On a congested link, an older message is dropped, because its sender has retried it.
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(1);
/// A retransmission that has waited this long is dropped, because its request has reached its deadline.
const MAX_RETRANSMISSION_AGE: Duration = Duration::from_secs(10);
/// The initiator closes an unselected connection after this long without a message. It exceeds the
/// keep-alive interval, so the peer has selected the other connection by then.
const DUPLICATE_CLOSE_TIMEOUT: Duration = Duration::from_secs(8);
const STATISTICS_INTERVAL: Duration = Duration::from_millis(200);
/// The approximate number of recent packets in `LinkStatus::loss_fraction`.
const LOSS_SAMPLE_PACKET_COUNT: f64 = 2000.0;

/// The totals of a connection at the last statistics update.
#[derive(Default)]
struct Totals {
    sent_bytes: u64,
    sent_packet_count: u64,
    lost_packet_count: u64,
}

pub(super) struct Session {
    peer: Arc<Peer>,
    signal: Arc<ConnectionSignal>,
    sender: RedundantSender,
    receiver: RedundantReceiver,
    streams: MessageStreams,
    incoming_streams: IncomingStreams,
    feedback: FeedbackStreams,
    retained_units: RetainedUnits,
    submitted_datagram_count: u64,
    /// Whether the peer counted as connected before this connection, so that no failure was reported.
    was_peer_connected: bool,
    limiter: CopyLimiter,
    /// The copy count in the peer's latest datagram.
    requested_copy_count: Option<usize>,
    /// The value of `send_buffer_space` when quinn holds no datagram.
    empty_buffer_space: usize,
    batch: Vec<Bytes>,
    /// An upper bound of the datagrams of large messages that quinn holds. They are no backlog of the other messages.
    buffered_large_bytes: usize,
    large_message_policy: LargeMessagePolicy,
    established_at: Instant,
    last_message_at: Instant,
    failure_detector: FailureDetector,
    statistics_updated_at: Instant,
    totals: Totals,
}

impl Session {
    /// Registers the connection with `peer`.
    pub fn new(
        now: Instant,
        peer: Arc<Peer>,
        signal: Arc<ConnectionSignal>,
        connection: &mut Connection,
        LinkEnvironment { context, config, .. }: &LinkEnvironment,
    ) -> Result<Self, ConnectionError> {
        let datagram_bytes = connection.datagrams().max_size().unwrap_or(0);
        validate_field(
            datagram_bytes >= MIN_DATAGRAM_BYTES,
            "max_datagram_size",
            datagram_bytes,
            "at least 1000",
        )?;
        let feedback = FeedbackStreams::new(connection)?;
        feedback.write_feedback(connection, &Feedback::ProcessId(context.process_id))?;
        peer.state.lock().status.rtt = connection.rtt();
        let was_peer_connected = peer.state.lock().status.is_connected;
        peer.add_connection(Channel::Primary, signal.clone());
        Ok(Self {
            peer,
            signal,
            sender: RedundantSender::new(config, datagram_bytes),
            receiver: RedundantReceiver::new(LossEstimator::new(now, config.copy_count)),
            streams: MessageStreams::new(),
            incoming_streams: IncomingStreams::new(Dir::Uni),
            feedback,
            retained_units: RetainedUnits::new(context.queue_usage.clone()),
            submitted_datagram_count: 0,
            was_peer_connected,
            limiter: CopyLimiter::new(),
            requested_copy_count: None,
            empty_buffer_space: connection.datagrams().send_buffer_space(),
            batch: Vec::new(),
            buffered_large_bytes: 0,
            large_message_policy: LargeMessagePolicy::new(now),
            established_at: now,
            last_message_at: now,
            failure_detector: FailureDetector::default(),
            statistics_updated_at: now,
            totals: Totals::default(),
        })
    }

    pub fn remove_connection(&self, now: Instant, context: &Arc<Context>, error: Option<&ConnectionError>) {
        context.remove_connection(
            &self.peer,
            Channel::Primary,
            &self.signal,
            now - self.established_at,
            error,
        );
    }

    /// Keep-alive packets cause the polls that check for an idle connection, so that has no deadline.
    pub fn get_deadline(&self) -> Instant {
        let deadlines =
            self.sender.get_copy_deadline().into_iter().chain(self.failure_detector.get_deadline());
        deadlines.fold(self.statistics_updated_at + MAX_POLL_INTERVAL, Instant::min)
    }

    /// Delivers the messages in the packets that have arrived since the last call.
    pub fn receive_messages(
        &mut self,
        now: Instant,
        connection: &mut Connection,
        context: &Context,
        has_stream_event: bool,
    ) -> Result<(), ConnectionError> {
        self.failure_detector.record_response();
        let mut messages = Vec::new();
        while let Some(datagram) = connection.datagrams().recv() {
            let header = self.receiver.handle_datagram(now, datagram, &mut messages)?;
            self.requested_copy_count = Some(header.requested_copy_count);
        }
        if has_stream_event {
            self.last_message_at = now;
            self.incoming_streams.read_messages(connection, &mut messages)?;
            for feedback in self.feedback.read_feedback(connection)? {
                self.handle_feedback(now, connection, context, feedback)?;
            }
        }
        let mut state = self.peer.state.lock();
        state.status.received_message_count += messages.len() as u64;
        let is_preferred = connection.side().is_client() == (context.node < self.peer.node);
        if is_preferred || !state.status.is_connected {
            state.select_connection(Channel::Primary, &self.signal);
        }
        if !state.status.is_connected {
            state.mark_connected();
        }
        drop(state);
        if !messages.is_empty() {
            self.last_message_at = now;
            context.handler.handle_messages(self.peer.node, messages);
        }
        Ok(())
    }

    fn handle_feedback(
        &mut self,
        now: Instant,
        connection: &mut Connection,
        context: &Context,
        feedback: Feedback,
    ) -> Result<(), ConnectionError> {
        match feedback {
            Feedback::ProcessId(process_id) => {
                let previous_id = self.peer.state.lock().process_id.replace(process_id);
                // The connections to the previous process fail later, and not as the last one.
                if self.was_peer_connected && previous_id.is_some_and(|id| id != process_id) {
                    tracing::info!(peer = %self.peer.node, "the peer has restarted");
                    context.handler.handle_disconnect(self.peer.node);
                }
            }
            Feedback::LossQuery(end_sequence) => {
                let report = Feedback::LossReport(self.receiver.report_losses(now, end_sequence));
                self.feedback.write_feedback(connection, &report)?;
            }
            Feedback::LossReport(ranges) => {
                self.retained_units.handle_report(&ranges, |message| {
                    self.peer.state.lock().get_queue(QueueKind::Retransmission).push_message(now, message)
                });
                if !ranges.is_empty() {
                    self.peer.state.lock().signal_connections();
                }
            }
        }
        Ok(())
    }

    /// Produces packets until the queues are empty or congestion control blocks the connection.
    pub fn send_messages(
        &mut self,
        now: Instant,
        connection: &mut Connection,
        environment: &mut LinkEnvironment,
    ) -> Result<(), ConnectionError> {
        self.select_copy_count(now, &environment.config);
        loop {
            let mut state = self.peer.state.lock();
            let is_selected = state.is_selected(Channel::Primary, &self.signal);
            state.get_queue(QueueKind::Retransmission).drop_expired(now, MAX_RETRANSMISSION_AGE);
            let large_kind = self
                .large_message_policy
                .select_large_queue(now, connection, &mut state)
                .filter(|_| is_selected);
            let leaves_message =
                |kind, state: &mut PeerState| large_kind.is_some() && has_redundant_message(kind, state);
            let has_stream_data =
                self.streams.write_messages(connection, is_selected.then_some(&mut state), leaves_message)?;
            let mut large_messages = Vec::new();
            if let Some(kind) = large_kind.filter(|_| !self.sender.has_large_datagrams()) {
                state.take_batch(kind, 1, &mut large_messages);
            }
            let mut queued_bytes = 0;
            if is_selected {
                if self.limiter.is_congested(now) {
                    QueueKind::PRIMARY
                        .into_iter()
                        .for_each(|kind| state.get_queue(kind).drop_expired(now, MAX_BACKLOG_AGE));
                }
                let has_space = self.get_buffered_bytes(connection) < BATCH_BYTES;
                for kind in QueueKind::PRIMARY {
                    if has_space {
                        let taken_bytes = self.batch.iter().map(Bytes::len).sum();
                        state.take_batch(
                            kind,
                            compute_share_bytes(BATCH_BYTES, taken_bytes),
                            &mut self.batch,
                        );
                    }
                    queued_bytes += state.get_queue(kind).get_size_bytes();
                }
            }
            let retransmission_bytes = state.get_queue(QueueKind::Retransmission).get_size_bytes();
            drop(state);

            large_messages.into_iter().for_each(|message| self.sender.queue_large_message(now, &message));
            if has_stream_data || !self.batch.is_empty() || self.sender.has_large_datagrams() {
                self.last_message_at = now;
                self.failure_detector.record_send(now, connection.rtt());
            }
            self.submit_datagrams(now, connection);
            self.query_losses(now, connection)?;
            environment.collect_packets(now, connection);
            let buffered_bytes = self.get_buffered_bytes(connection);
            if buffered_bytes > 0
                || (queued_bytes == 0 && large_kind.is_none() && !self.sender.has_large_datagrams())
            {
                self.limiter.record_backlog(
                    now,
                    queued_bytes
                        + retransmission_bytes
                        + buffered_bytes.saturating_sub(self.buffered_large_bytes),
                );
                return Ok(());
            }
        }
    }

    fn select_copy_count(&mut self, now: Instant, config: &RedundancyConfig) {
        let copy_count = match (config.mode, self.requested_copy_count) {
            (RedundancyMode::Adaptive, Some(requested_count)) => requested_count.max(config.min_copy_count),
            _ => config.copy_count,
        };
        let copy_limit = self.limiter.get_copy_limit(now);
        if copy_limit == 0 {
            self.sender.cancel_copies();
        }
        self.sender.copy_count = copy_count.min(copy_limit);
        self.sender.requested_copy_count = self.receiver.loss_estimator.get_required_copy_count();
    }

    /// Passes `self.batch`, and the copies that accompany it or are due, to quinn. Large messages follow once quinn is empty.
    fn submit_datagrams(&mut self, now: Instant, connection: &mut Connection) {
        if !self.batch.is_empty() || self.sender.get_copy_deadline().is_some_and(|deadline| now >= deadline) {
            self.sender.emit_eligible_copies(now);
            self.sender.emit_messages(now, &self.batch);
            self.batch.clear();
            self.sender.group_datagrams();
        }
        if self.get_buffered_bytes(connection) == 0 {
            self.buffered_large_bytes = self.sender.emit_large_datagrams(LARGE_BATCH_DATAGRAM_COUNT);
        }
        for datagram in self.sender.datagrams.drain(..) {
            match connection.datagrams().send(datagram, false) {
                Ok(()) => self.submitted_datagram_count += 1,
                Err(error) => tracing::debug!(peer = %self.peer.node, "dropped a datagram: {error}"),
            }
        }
    }

    /// Retains the new units, and asks the peer for a report if one is due.
    fn query_losses(&mut self, now: Instant, connection: &mut Connection) -> Result<(), ConnectionError> {
        self.retained_units.add_units(now, self.sender.new_units.drain(..));
        let statistics = connection.stats();
        let counts = SendCounts {
            submitted_datagram_count: self.submitted_datagram_count,
            transmitted_datagram_count: statistics.frame_tx.datagram,
            lost_packet_count: statistics.path.lost_packets,
        };
        let query = self.retained_units.poll_query(counts).map(Feedback::LossQuery);
        query.map_or(Ok(()), |query| self.feedback.write_feedback(connection, &query))
    }

    fn get_buffered_bytes(&self, connection: &mut Connection) -> usize {
        self.empty_buffer_space - connection.datagrams().send_buffer_space()
    }

    /// Publishes the link status, and returns whether the connection stays open.
    pub fn update_status(&mut self, now: Instant, connection: &Connection, context: &Context) -> bool {
        let (peer, is_replaced) = (self.peer.clone(), *context.is_replaced.read());
        let mut state = peer.state.lock();
        let is_selected = state.is_selected(Channel::Primary, &self.signal);
        let is_unresponsive = self.failure_detector.poll_failure(now) && is_selected;
        if now >= self.statistics_updated_at + STATISTICS_INTERVAL {
            self.update_statistics(now, connection, &mut state.status);
        }
        if is_selected {
            state.status.is_connected &= !is_unresponsive;
            state.status.is_congested = self.limiter.is_congested(now);
            state.status.allowance_bytes = self.limiter.get_allowance_bytes();
            state.status.copy_count = self.sender.copy_count;
        }
        let is_idle_for = |timeout| connection.side().is_client() && now >= self.last_message_at + timeout;
        let must_close = state.is_removed
            || is_replaced
            || (!is_selected && is_idle_for(DUPLICATE_CLOSE_TIMEOUT))
            || (!state.is_warm && is_idle_for(IDLE_CLOSE_TIMEOUT));
        drop(state);
        if is_unresponsive {
            context.report_failure(&peer, Channel::Primary, &ConnectionError::Unresponsive);
        }
        !must_close
    }

    fn update_statistics(&mut self, now: Instant, connection: &Connection, status: &mut LinkStatus) {
        let interval = now - std::mem::replace(&mut self.statistics_updated_at, now);
        let message_bytes_per_s =
            std::mem::take(&mut self.sender.message_bytes) as f64 / interval.as_secs_f64();
        let bottleneck = DelayController::get_bottleneck(connection.congestion_state());
        let window_bytes_per_s =
            connection.congestion_state().window() as f64 / connection.rtt().as_secs_f64().max(0.001);
        self.limiter.record_rates(now, message_bytes_per_s, window_bytes_per_s, bottleneck);

        let statistics = connection.stats();
        let totals = Totals {
            sent_bytes: statistics.udp_tx.bytes,
            sent_packet_count: statistics.udp_tx.datagrams,
            lost_packet_count: statistics.path.lost_packets,
        };
        let sent_count = totals.sent_packet_count - self.totals.sent_packet_count;
        let lost_count = totals.lost_packet_count - self.totals.lost_packet_count;
        let history_count = (status.sent_packet_count as f64).min(LOSS_SAMPLE_PACKET_COUNT);
        let weighted_lost_count = status.loss_fraction * history_count + lost_count as f64;
        status.loss_fraction = (weighted_lost_count / (history_count + sent_count as f64).max(1.0)).min(1.0);
        status.rtt = statistics.path.rtt;
        status.sent_bytes += totals.sent_bytes - self.totals.sent_bytes;
        status.sent_packet_count += sent_count;
        status.lost_packet_count += lost_count;
        self.totals = totals;
    }
}
