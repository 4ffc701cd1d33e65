//! The state machine of a client's unfinished calls. It performs no I/O and takes the time as a parameter.
//!
//! A call keeps one tag and one encoded request for all its attempts, so a reply to any attempt, through any
//! gateway, completes it. It is sent again:
//! - at once, if its gateway disconnects or falls silent;
//! - after `attempt_timeout`, or after a backoff that follows a retryable refusal, if the retry budget permits;
//! - after a refusal that names credits, when the [`Throttle`] of its database releases it.
//!
//! A copy of a bulk call would share the link with the transfer that delays it. Its attempt timeout therefore restarts
//! while its stream is busy with transfers, unless another gateway has a [`CopyAllowance`]. No gateway has two unanswered
//! attempts of it.
//!
//! Every call ends by its deadline. Timers are entries in per-millisecond buckets, and are never removed: an
//! entry counts only if its call still exists and still names that bucket.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use indexmap::IndexMap;
use kuroshio_grpc::RequestBatch;
use kuroshio_grpc::v1::{ReplyBatch, StreamReply, stream_reply};
use kuroshio_proto::{RequestClass, RequestError, Unknown, UnknownReason};
use tokio::sync::{Notify, oneshot};

use crate::ClientConfig;
use crate::affinity::Affinity;
use crate::copy_allowance::CopyAllowance;
use crate::feed_affinity::{FeedAffinity, PollGuard};
use crate::ranking::Ranking;
use crate::retry::{RetryBudget, UNSETTLED_ATTEMPT_CAUSE, draw_backoff};
use crate::throttle::{Throttle, ThrottleKey};

/// A batch holds one request of any size, or several within this size.
const MAX_BATCH_BYTES: usize = 256 * 1024;
const MAX_BATCH_REQUEST_COUNT: usize = 1024;
/// New calls go to one gateway until its queue is sent or has this length, which keeps batches large.
const ROTATION_QUEUE_LENGTH: usize = 256;
/// The interval of the test for silent gateways, and the shortest backoff.
const MAX_TIMER_DELAY_MS: u64 = 10;
/// The throttles that one run of the timers visits, so that its cost does not grow with the number of databases.
const MAX_RESUMED_THROTTLE_COUNT: usize = 256;
/// A large message arrives in full TCP segments, which have at least this payload. A shorter read is the end of a message,
/// the response to a probe, or control frames, which an HTTP/2 proxy also sends while the stream's node is paused.
const MIN_SEGMENT_BYTES: usize = 496;
/// A stream is busy if transfers take more than one part in this many of the attempt timeout.
const BUSY_LINK_DIVISOR: u64 = 4;

/// The time from which `total_timeout` counts.
#[derive(Clone, Copy, Default)]
pub(crate) enum Deadline {
    #[default]
    FromNow,
    /// The time in milliseconds at which the application's call began with another request.
    FromStart(u64),
    Never,
}

/// The properties of a call that determine its timers.
#[derive(Clone, Copy, Default)]
pub(crate) struct CallOptions {
    /// The time for which the gateway may hold the request by design.
    pub(crate) wait_ms: u32,
    /// Whether the request is large, or its reply can be.
    pub(crate) is_bulk: bool,
    pub(crate) deadline: Deadline,
}

/// Receives the reply that completes a call, or the reason that there is none.
pub(crate) type CallSender = oneshot::Sender<Result<StreamReply, Unknown>>;

/// The counters of a client's data operations.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ClientMetrics {
    /// The calls that were started.
    pub call_count: u64,
    /// The requests that were sent, retries included.
    pub attempt_count: u64,
    /// The retryable refusals that were received for unfinished calls.
    pub refusal_count: u64,
    /// The times that a call left a disconnected or silent gateway.
    pub failover_count: u64,
    /// The gateways that are connected now.
    pub connected_gateway_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CallState {
    /// No gateway is connected.
    Unassigned,
    /// The tag is in the queue of this gateway.
    Queued(usize),
    /// The latest attempt went to this gateway.
    Sent(usize),
    /// This gateway refused the latest attempt.
    Refused(usize),
    /// The tag is in the throttle of its database. Without a credit, the next attempt prefers this gateway.
    Throttled(usize),
}

struct Call {
    throttle_key: ThrottleKey,
    request: Bytes,
    sender: CallSender,
    state: CallState,
    /// The client's attempt timeout plus the time for which the request asks to be held.
    attempt_timeout_ms: u64,
    start_ms: u64,
    deadline_ms: u64,
    /// The bucket of the call's one valid timer. It is at most `deadline_ms`.
    timer_ms: u64,
    attempt_count: u32,
    /// The attempts whose refusal excludes an effect.
    ineffective_attempt_count: u32,
    backoff_count: u32,
    /// Whether an attempt took a token of the retry budget.
    has_taken_token: bool,
    last_refusal: Option<Box<Unknown>>,
    bulk_state: Option<Box<BulkState>>,
    _poll_guard: Option<PollGuard>,
}

#[derive(Default)]
struct BulkState {
    /// The gateways that owe a reply to an attempt, with the time at which it was sent.
    open_attempts: Vec<(usize, u64)>,
    /// The part of [`Gateway::transfer_ms`] that precedes the latest attempt, or its latest timer.
    counted_transfer_ms: u64,
    /// The same for [`Gateway::total_input_bytes`].
    counted_input_bytes: u64,
    attempt_start_ms: u64,
}

impl Call {
    fn has_open_bulk_attempt(&self, index: usize) -> bool {
        self.bulk_state
            .as_ref()
            .is_some_and(|bulk| bulk.open_attempts.iter().any(|&(open_index, _)| open_index == index))
    }

    fn close_attempt(&mut self, index: usize) {
        if let Some(bulk) = &mut self.bulk_state {
            bulk.open_attempts.retain(|&(open_index, _)| open_index != index);
        }
    }

    /// Ends the call with `cause`, which excludes an effect only if the refusals of all attempts did.
    fn send_failure(self, mut cause: Unknown) {
        if self.throttle_key.class.can_have_effect() && self.ineffective_attempt_count < self.attempt_count {
            cause = cause.mark_possible_effect(UNSETTLED_ATTEMPT_CAUSE);
        }
        let _ = self.sender.send(Err(cause));
    }
}

#[derive(Default)]
struct Gateway {
    /// Identifies the current stream, so that the request stream of an earlier one ends.
    stream_number: u64,
    is_connected: bool,
    /// Whether it exceeded `silence_limit_ms`. The next batch from it clears this.
    is_silent: bool,
    /// Whether its latest readiness check failed.
    is_suspected: bool,
    /// Whether its latest batch came from a node that is not ready.
    is_unready: bool,
    /// The reason that the latest stream ended or did not open.
    last_failure: Option<Unknown>,
    /// May hold tags of calls that ended or moved, which are skipped.
    queue: VecDeque<u64>,
    queue_waker: Option<Waker>,
    unanswered_count: usize,
    /// The input since the latest complete batch.
    input_bytes: usize,
    total_input_bytes: u64,
    copy_allowance: CopyAllowance,
    /// The total time for which a message of either direction had arrived only in part.
    transfer_ms: u64,
    /// The later of the latest part of a batch from the gateway and the time at which `unanswered_count` left zero.
    silence_start_ms: u64,
    /// Like `silence_start_ms`, but only complete batches count.
    batch_wait_start_ms: u64,
    /// Whether a unary call has ended since the latest input, which was then probably its reply and no part of a batch.
    is_input_unary: bool,
    silence_limit_ms: u64,
}

impl Gateway {
    fn is_responsive(&self) -> bool {
        self.is_connected && !self.is_silent
    }

    /// Returns whether it owes replies, and has sent nothing for `silence_limit_ms` since `start_ms`.
    fn is_overdue(&self, now_ms: u64, start_ms: u64) -> bool {
        self.unanswered_count > 0 && now_ms >= start_ms + self.silence_limit_ms
    }

    fn wake_sender(&mut self) {
        if let Some(waker) = self.queue_waker.take() {
            waker.wake();
        }
    }
}

pub(crate) struct Dispatcher {
    config: ClientConfig,
    calls: HashMap<u64, Call>,
    gateways: Vec<Gateway>,
    /// For each gateway, notified when its connection needs a readiness check.
    check_signals: Vec<Arc<Notify>>,
    affinity: Affinity,
    feed_affinity: FeedAffinity,
    pub(crate) ranking: Ranking,
    comparison_sender: UnboundedSender<[usize; 2]>,
    /// The first choice for the next new call that has no preferred gateway.
    next_gateway: usize,
    timers: BTreeMap<u64, Vec<u64>>,
    retry_budget: RetryBudget,
    throttles: IndexMap<ThrottleKey, Throttle, foldhash::fast::RandomState>,
    metrics: ClientMetrics,
}

/// Converts to milliseconds, capped so that no sum of a few times overflows.
pub(crate) fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().min(1 << 40) as u64
}

impl Dispatcher {
    /// `config.gateway_urls` must not be empty.
    pub(crate) fn new(config: ClientConfig) -> Self {
        Self {
            calls: HashMap::default(),
            gateways: config.gateway_urls.iter().map(|_| Gateway::default()).collect(),
            check_signals: config.gateway_urls.iter().map(|_| Arc::default()).collect(),
            affinity: Affinity::new(config.gateway_urls.len()),
            feed_affinity: FeedAffinity::new(config.gateway_urls.len()),
            ranking: Ranking::new(config.gateway_urls.len()),
            comparison_sender: unbounded().0,
            next_gateway: rand::random_range(0..config.gateway_urls.len()),
            timers: BTreeMap::new(),
            retry_budget: RetryBudget::new(config.min_retries_per_s),
            throttles: IndexMap::default(),
            metrics: ClientMetrics::default(),
            config,
        }
    }

    /// Returns the pairs of gateways that the ranking asks to be compared.
    pub(crate) fn subscribe_comparisons(&mut self) -> UnboundedReceiver<[usize; 2]> {
        let receiver;
        (self.comparison_sender, receiver) = unbounded();
        receiver
    }

    pub(crate) fn get_metrics(&self) -> ClientMetrics {
        let connected_gateway_count = self.gateways.iter().filter(|gateway| gateway.is_connected).count();
        ClientMetrics { connected_gateway_count, ..self.metrics }
    }

    /// Returns the failure of each gateway, if none is connected and each has failed.
    pub(crate) fn get_total_failure(&self) -> Option<Vec<Unknown>> {
        self.gateways.iter().map(|gateway| gateway.last_failure.clone()).collect()
    }

    fn rotate_indexes(&self, first_index: usize) -> impl Iterator<Item = usize> {
        (first_index..first_index + self.gateways.len()).map(|index| index % self.gateways.len())
    }

    /// Returns the first responsive gateway from `first_index` on that satisfies `predicate`.
    pub(crate) fn find_responsive_gateway(
        &self,
        first_index: usize,
        predicate: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        self.rotate_indexes(first_index)
            .find(|&index| self.gateways[index].is_responsive() && predicate(index))
    }

    /// Like [`Self::find_responsive_gateway`], but skips the gateways whose latest readiness check failed.
    pub(crate) fn find_ready_gateway(
        &self,
        first_index: usize,
        predicate: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        self.find_responsive_gateway(first_index, |index| {
            !self.gateways[index].is_suspected && predicate(index)
        })
    }

    /// Returns the first responsive gateway from `first_index` on, or else the first connected one.
    pub(crate) fn choose_gateway(&self, first_index: usize) -> Option<usize> {
        self.find_responsive_gateway(first_index, |_| true)
            .or_else(|| self.rotate_indexes(first_index).find(|&index| self.gateways[index].is_connected))
    }

    pub(crate) fn is_silent(&self, index: usize) -> bool {
        self.gateways[index].is_silent
    }

    pub(crate) fn get_check_signal(&self, index: usize) -> &Arc<Notify> {
        &self.check_signals[index]
    }

    pub(crate) fn request_check(&self, index: usize) {
        self.check_signals[index].notify_one();
    }

    /// Requests a readiness check of gateway `index` if `failure` can result from a fault of that node.
    pub(crate) fn request_check_after(&self, index: usize, failure: &Unknown) {
        if matches!(failure.reason, UnknownReason::Unavailable | UnknownReason::Timeout) {
            self.request_check(index);
        }
    }

    pub(crate) fn record_check(&mut self, index: usize, has_failed: bool) {
        self.gateways[index].is_suspected = has_failed;
    }

    /// Returns whether the stream of gateway `index` ends at a node that is not ready, or has been overdue for as long as a
    /// new one may take to open.
    pub(crate) fn is_stream_unhealthy(&self, now_ms: u64, index: usize) -> bool {
        let gateway = &self.gateways[index];
        let start_ms =
            if gateway.is_input_unary { gateway.batch_wait_start_ms } else { gateway.silence_start_ms };
        gateway.is_unready
            || gateway.is_overdue(now_ms, start_ms + convert_to_ms(self.config.connect_timeout))
    }

    /// Starts the call with `tag`. Returns whether the client was idle, in which case no call of `handle_timers` is
    /// scheduled.
    pub(crate) fn start_call(
        &mut self,
        now_ms: u64,
        tag: u64,
        throttle_key: ThrottleKey,
        request: Bytes,
        CallOptions { wait_ms, is_bulk, deadline }: CallOptions,
        sender: CallSender,
    ) -> Result<bool, Unknown> {
        let max_count = self.config.max_pending_call_count;
        if self.calls.len() >= max_count {
            let message = format!("the client has reached its max_pending_call_count of {max_count}");
            return Err(Unknown::new(UnknownReason::Overloaded, message));
        }
        let was_idle = self.timers.is_empty();
        let (feed_index, poll_guard) = (throttle_key.class == RequestClass::Feed)
            .then(|| self.feed_affinity.start_poll(now_ms, &throttle_key.database))
            .unzip();
        let deadline_ms = match deadline {
            Deadline::FromNow => now_ms + convert_to_ms(self.config.total_timeout),
            Deadline::FromStart(start_ms) => now_ms.max(start_ms + convert_to_ms(self.config.total_timeout)),
            Deadline::Never => now_ms + convert_to_ms(Duration::MAX),
        };
        let call = Call {
            throttle_key,
            request,
            sender,
            state: CallState::Unassigned,
            attempt_timeout_ms: convert_to_ms(self.config.attempt_timeout).max(1) + u64::from(wait_ms),
            start_ms: now_ms,
            deadline_ms: deadline_ms + u64::from(wait_ms),
            timer_ms: 0,
            attempt_count: 0,
            ineffective_attempt_count: 0,
            backoff_count: 0,
            has_taken_token: false,
            last_refusal: None,
            bulk_state: is_bulk.then(Box::default),
            _poll_guard: poll_guard,
        };
        self.metrics.call_count += 1;
        let preferred_index =
            feed_index.or_else(|| self.affinity.choose_gateway(now_ms, &call.throttle_key.database));
        if let Some((throttle_index, _, throttle)) = self.throttles.get_full_mut(&call.throttle_key) {
            throttle.add_new_call(now_ms, tag);
            let call = self.calls.entry(tag).insert_entry(call).into_mut();
            throttle_call(&mut self.timers, now_ms, tag, call, preferred_index.unwrap_or(self.next_gateway));
            self.serve_throttle(now_ms, throttle_index);
            return Ok(was_idle);
        }
        self.calls.insert(tag, call);
        // A poll on another gateway would make that one fetch the feed too.
        let preferred_index = feed_index.or(preferred_index.filter(|&index| !self.ranking.is_avoided(index)));
        self.assign_new_call(now_ms, tag, preferred_index);
        Ok(was_idle)
    }

    fn assign_new_call(&mut self, now_ms: u64, tag: u64, preferred_index: Option<usize>) {
        let preferred_index = preferred_index.filter(|&index| self.gateways[index].is_responsive());
        let first_index = preferred_index
            .or_else(|| self.find_ready_gateway(self.next_gateway, |index| !self.ranking.is_avoided(index)));
        let Some(index) = self.assign_call(now_ms, tag, first_index.unwrap_or(self.next_gateway)) else {
            return;
        };
        if preferred_index.is_none() {
            self.next_gateway =
                index + usize::from(self.gateways[index].queue.len() >= ROTATION_QUEUE_LENGTH);
        }
        if let Some(indexes) =
            self.ranking.record_call(now_ms, index, |index| self.gateways[index].is_responsive())
        {
            // The receiver ends with the client.
            let _ = self.comparison_sender.unbounded_send(indexes);
        }
    }

    /// Queues an attempt on the gateway that `choose_gateway(first_index)` returns, and returns that gateway. A bulk call
    /// skips the gateways that owe it a reply, and waits for such a reply if there is no other. Suspected gateways
    /// are avoided only in the first attempts, because a node that is not ready may still serve the call's database.
    fn assign_call(&mut self, now_ms: u64, tag: u64, first_index: usize) -> Option<usize> {
        let call = &self.calls[&tag];
        let is_unused = |index| !call.has_open_bulk_attempt(index);
        let is_early_attempt = (call.attempt_count as usize) < self.gateways.len();
        let has_just_failed =
            |index| [CallState::Sent(index), CallState::Refused(index)].contains(&call.state);
        let index = self
            .find_ready_gateway(first_index, |index| {
                is_early_attempt && is_unused(index) && !has_just_failed(index)
            })
            .or_else(|| self.find_responsive_gateway(first_index, is_unused))
            .or_else(|| self.choose_gateway(first_index));
        let call = self.calls.get_mut(&tag).expect("the caller found the call");
        call.state = index.map_or(CallState::Unassigned, CallState::Queued);
        set_timer(&mut self.timers, tag, call, now_ms + call.attempt_timeout_ms);
        let gateway = &mut self.gateways[index?];
        if let Some(bulk) = &mut call.bulk_state {
            bulk.counted_transfer_ms = gateway.transfer_ms;
            bulk.counted_input_bytes = gateway.total_input_bytes;
            bulk.attempt_start_ms = now_ms;
        }
        if call.has_open_bulk_attempt(index?) {
            call.state = CallState::Sent(index?);
            return index;
        }
        gateway.queue.push_back(tag);
        gateway.wake_sender();
        index
    }

    /// Assigns again, in the order of their start, the calls whose state satisfies `predicate`.
    fn reassign_calls(&mut self, now_ms: u64, predicate: impl Fn(CallState) -> bool) -> u64 {
        let mut tags: Vec<u64> =
            self.calls.iter().filter(|(_, call)| predicate(call.state)).map(|(&tag, _)| tag).collect();
        tags.sort_unstable();
        for (position, &tag) in tags.iter().enumerate() {
            self.assign_call(now_ms, tag, self.next_gateway + position / ROTATION_QUEUE_LENGTH);
        }
        tags.len() as u64
    }

    fn fail_over_from(&mut self, now_ms: u64, index: usize) {
        self.gateways[index].queue.clear();
        self.metrics.failover_count += self.reassign_calls(now_ms, |state| {
            state == CallState::Queued(index) || state == CallState::Sent(index)
        });
    }

    pub(crate) fn get_stream_number(&self, index: usize) -> u64 {
        self.gateways[index].stream_number
    }

    /// Returns the next batch for gateway `index`, or `None` if its stream `stream_number` has ended.
    pub(crate) fn poll_batch(
        &mut self,
        now_ms: u64,
        index: usize,
        stream_number: u64,
        waker: &Waker,
    ) -> Poll<Option<RequestBatch>> {
        let gateway_count = self.gateways.len();
        let gateway = &mut self.gateways[index];
        if gateway.stream_number != stream_number {
            return Poll::Ready(None);
        }
        let mut requests = Vec::with_capacity(gateway.queue.len().min(MAX_BATCH_REQUEST_COUNT));
        let (mut batch_bytes, mut deadline_ms) = (0, now_ms);
        while let Some(tag) = gateway.queue.front() {
            // The timer of a call whose future was dropped removes it.
            if let Some(call) = self.calls.get_mut(tag).filter(|call| call.state == CallState::Queued(index))
                && !call.sender.is_closed()
            {
                batch_bytes += call.request.len();
                if requests.len() == MAX_BATCH_REQUEST_COUNT
                    || (batch_bytes > MAX_BATCH_BYTES && !requests.is_empty())
                {
                    break;
                }
                call.state = CallState::Sent(index);
                call.attempt_count += 1;
                if let Some(bulk) = &mut call.bulk_state {
                    bulk.open_attempts.push((index, now_ms));
                }
                deadline_ms = deadline_ms.max(call.deadline_ms);
                requests.push(call.request.clone());
            }
            gateway.queue.pop_front();
        }
        if requests.is_empty() {
            gateway.queue_waker = Some(waker.clone());
            return Poll::Pending;
        }
        if gateway.unanswered_count == 0 {
            gateway.silence_start_ms = now_ms;
            gateway.batch_wait_start_ms = now_ms;
        }
        gateway.unanswered_count += requests.len();
        self.metrics.attempt_count += requests.len() as u64;
        if self.next_gateway % gateway_count == index {
            self.next_gateway = index + 1;
        }
        Poll::Ready(Some(RequestBatch { requests, timeout_ms: u32::try_from(deadline_ms - now_ms).ok() }))
    }

    /// Records that the stream of gateway `index` opened after `opening_ms`, which bounds its round-trip time.
    pub(crate) fn handle_connected(&mut self, now_ms: u64, index: usize, opening_ms: u64) {
        let gateway = &mut self.gateways[index];
        gateway.is_connected = true;
        gateway.last_failure = None;
        gateway.silence_limit_ms = convert_to_ms(self.config.silence_timeout) + opening_ms.min(1000);
        self.reassign_calls(now_ms, |state| state == CallState::Unassigned);
    }

    /// Records that the stream of gateway `index` ended or did not open.
    pub(crate) fn handle_disconnected(&mut self, now_ms: u64, index: usize, failure: Unknown) {
        self.request_check_after(index, &failure);
        let gateway = &mut self.gateways[index];
        gateway.wake_sender();
        let (was_connected, stream_number) = (gateway.is_connected, gateway.stream_number + 1);
        *gateway = Gateway {
            stream_number,
            is_suspected: gateway.is_suspected,
            last_failure: Some(failure.clone()),
            ..Gateway::default()
        };
        if !failure.reason.is_retryable() && self.get_total_failure().is_some() {
            self.throttles.clear();
            for (_, call) in self.calls.drain() {
                let _ = call.sender.send(Err(failure.clone()));
            }
        } else if was_connected {
            self.calls.values_mut().for_each(|call| call.close_attempt(index));
            self.fail_over_from(now_ms, index);
        }
    }

    /// Records a read of `size_bytes` from the connection to gateway `index`.
    pub(crate) fn record_input(&mut self, now_ms: u64, index: usize, size_bytes: usize) {
        if size_bytes < MIN_SEGMENT_BYTES {
            return;
        }
        let gateway = &mut self.gateways[index];
        if gateway.input_bytes > 0 {
            gateway.transfer_ms += now_ms.saturating_sub(gateway.silence_start_ms);
        }
        gateway.input_bytes += size_bytes;
        gateway.total_input_bytes += size_bytes as u64;
        gateway.silence_start_ms = now_ms;
        gateway.is_input_unary = false;
    }

    /// Records the end of a unary call to gateway `index`. An HTTP/2 proxy can pass it to another node than the stream.
    pub(crate) fn record_unary_reply(&mut self, index: usize) {
        self.gateways[index].is_input_unary = true;
    }

    /// Returns the calls that `batch` completes. The caller delivers them after releasing its lock.
    pub(crate) fn handle_replies(
        &mut self,
        now_ms: u64,
        index: usize,
        batch: ReplyBatch,
    ) -> Vec<(CallSender, StreamReply)> {
        let ReplyBatch { replies, gateway_id, upload_ms, is_unready } = batch;
        if let Some(gateway_id) = gateway_id {
            self.affinity.record_gateway(index, gateway_id);
        }
        let gateway = &mut self.gateways[index];
        gateway.is_silent = false;
        gateway.is_unready = is_unready;
        let batch_bytes = std::mem::take(&mut gateway.input_bytes);
        gateway.transfer_ms += u64::from(upload_ms);
        gateway.silence_start_ms = now_ms;
        gateway.batch_wait_start_ms = now_ms;
        gateway.unanswered_count = gateway.unanswered_count.saturating_sub(replies.len());
        let mut completions = Vec::with_capacity(replies.len());
        for reply in replies {
            if let Some(refusal) = get_refusal(&reply) {
                self.handle_refusal(now_ms, index, &reply, refusal);
            } else if let Some(call) = self.calls.remove(&reply.tag) {
                self.record_bulk_answer(now_ms, index, &call, batch_bytes);
                self.affinity.record_reply(&call.throttle_key.database, &reply);
                self.retry_budget.record_answer(&call.throttle_key.database, call.has_taken_token);
                if call.throttle_key.class == RequestClass::Feed {
                    self.feed_affinity.record_answer(&call.throttle_key.database, index);
                }
                if let Some(throttle_index) =
                    self.find_throttle(now_ms, call.throttle_key, reply.credit_count)
                {
                    let throttle = &mut self.throttles[throttle_index];
                    throttle.remove_call(reply.tag);
                    throttle.record_reply(now_ms, index, reply.credit_count, true);
                    self.serve_throttle(now_ms, throttle_index);
                }
                completions.push((call.sender, reply));
            }
        }
        completions
    }

    /// Measures the speed of gateway `index`, which has answered `call` in a batch of `batch_bytes`.
    fn record_bulk_answer(&mut self, now_ms: u64, index: usize, call: &Call, batch_bytes: usize) {
        let Some(bulk) = &call.bulk_state else { return };
        if let Some((_, sent_ms)) = bulk.open_attempts.iter().find(|(open_index, _)| *open_index == index) {
            let (size_bytes, timeout_ms) =
                (call.request.len() + batch_bytes, convert_to_ms(self.config.attempt_timeout));
            self.gateways[index].copy_allowance.record_answer(
                now_ms,
                size_bytes,
                now_ms.saturating_sub(*sent_ms),
                timeout_ms,
            );
        }
    }

    fn handle_refusal(&mut self, now_ms: u64, index: usize, reply: &StreamReply, refusal: Unknown) {
        let StreamReply { tag, credit_count, .. } = *reply;
        self.request_check_after(index, &refusal);
        let Some(call) = self.calls.get_mut(&tag) else { return };
        self.metrics.refusal_count += 1;
        call.close_attempt(index);
        if call.throttle_key.class == RequestClass::Feed {
            self.feed_affinity.record_failure(now_ms, &call.throttle_key.database, index);
        }
        // In any other state, a later attempt is already under way.
        let is_latest_attempt = call.state == CallState::Sent(index);
        call.ineffective_attempt_count += u32::from(refusal.reason.excludes_effect());
        let is_overloaded = refusal.reason == UnknownReason::Overloaded;
        call.last_refusal = Some(Box::new(refusal));
        let must_wait = is_latest_attempt && credit_count == Some(0);
        if must_wait {
            throttle_call(&mut self.timers, now_ms, tag, call, index);
        } else if is_latest_attempt {
            call.state = CallState::Refused(index);
            start_backoff(&mut self.timers, now_ms, tag, call);
        }
        let (key, start_ms) = (call.throttle_key.clone(), call.start_ms);
        if credit_count.is_some()
            && let Some(throttle_index) = self.find_throttle(now_ms, key, credit_count)
        {
            let throttle = &mut self.throttles[throttle_index];
            if must_wait {
                throttle.add_refused_call(tag, start_ms);
            }
            if is_overloaded {
                throttle.record_reply(now_ms, index, credit_count, false);
            } else {
                throttle.record_failure(now_ms, index, credit_count);
            }
            self.serve_throttle(now_ms, throttle_index);
        }
    }

    /// Returns the index of the throttle of `key`. A reply with a `credit_count` of 0 starts one.
    fn find_throttle(&mut self, now_ms: u64, key: ThrottleKey, credit_count: Option<u32>) -> Option<usize> {
        self.throttles.get_index_of(&key).or_else(|| {
            (credit_count == Some(0)).then(|| {
                let throttle = Throttle::new(now_ms, convert_to_ms(self.config.overload_timeout));
                self.throttles.insert_full(key, throttle).0
            })
        })
    }

    /// Refuses the excess of the throttle at `throttle_index`, and sends the calls for which it has credits.
    fn serve_throttle(&mut self, now_ms: u64, throttle_index: usize) {
        while let Some(tag) = self.throttles[throttle_index].pop_excess_call(now_ms) {
            let mut call = self.calls.remove(&tag).expect("a call that ends leaves its throttle");
            let cause = call.last_refusal.take().map_or_else(describe_overload, |refusal| *refusal);
            call.send_failure(cause);
        }
        while let Some((tag, index)) = self.throttles[throttle_index].pop_credited_call() {
            self.assign_call(now_ms, tag, index);
        }
    }

    /// Sends the next call of the throttle at `throttle_index` without a credit, and returns it.
    fn release_call(&mut self, now_ms: u64, throttle_index: usize) -> Option<&mut Call> {
        let tag = self.throttles[throttle_index].pop_call()?;
        let CallState::Throttled(first_index) = self.calls[&tag].state else {
            unreachable!("a call in a throttle has the state Throttled")
        };
        self.assign_call(now_ms, tag, first_index);
        self.calls.get_mut(&tag)
    }

    /// Serves a random sample of the throttles, and releases their calls that need no credit.
    fn resume_throttles(&mut self, now_ms: u64) {
        let throttle_count = self.throttles.len();
        let sample_count = throttle_count.min(MAX_RESUMED_THROTTLE_COUNT);
        let mut indexes = rand::seq::index::sample(&mut rand::rng(), throttle_count, sample_count).into_vec();
        indexes.sort_unstable();
        // A removal changes only higher indexes.
        for throttle_index in indexes.into_iter().rev() {
            self.serve_throttle(now_ms, throttle_index);
            if self.throttles[throttle_index].is_expired(now_ms) {
                while self.release_call(now_ms, throttle_index).is_some() {}
                self.throttles.swap_remove_index(throttle_index);
            } else if self.throttles[throttle_index].take_probe(now_ms)
                && let Some((key, _)) = self.throttles.get_index(throttle_index)
                && self.retry_budget.take_token(now_ms, &key.database)
                && let Some(call) = self.release_call(now_ms, throttle_index)
            {
                call.has_taken_token = true;
            }
        }
    }

    /// Runs the timers that are due, and returns the delay until the next call, or `None` if the client is idle.
    /// The delay is short enough for every timer that can be set in the meantime.
    pub(crate) fn handle_timers(&mut self, now_ms: u64) -> Option<Duration> {
        self.detect_silent_gateways(now_ms);
        while let Some(bucket) = self.timers.first_entry().filter(|bucket| *bucket.key() <= now_ms) {
            let (timer_ms, tags) = bucket.remove_entry();
            for tag in tags {
                self.handle_call_timer(now_ms, tag, timer_ms);
            }
        }
        self.resume_throttles(now_ms);
        if self.calls.is_empty() {
            self.timers.clear();
            self.throttles.clear();
        }
        let next_timer_ms = *self.timers.first_key_value()?.0;
        let max_delay_ms = convert_to_ms(self.config.attempt_timeout).clamp(1, MAX_TIMER_DELAY_MS);
        Some(Duration::from_millis((next_timer_ms - now_ms).min(max_delay_ms)))
    }

    fn detect_silent_gateways(&mut self, now_ms: u64) {
        let is_overdue = |gateway: &Gateway| gateway.is_overdue(now_ms, gateway.silence_start_ms);
        for index in (0..self.gateways.len()).filter(|&index| is_overdue(&self.gateways[index])) {
            self.request_check(index);
        }
        // If every gateway is overdue, the cause is probably this process or its network, and moving is useless.
        if !self.gateways.iter().any(|gateway| gateway.is_responsive() && !is_overdue(gateway)) {
            return;
        }
        let is_newly_silent =
            |&index: &usize| self.gateways[index].is_responsive() && is_overdue(&self.gateways[index]);
        let silent_indexes: Vec<usize> = (0..self.gateways.len()).filter(is_newly_silent).collect();
        for &index in &silent_indexes {
            self.gateways[index].is_silent = true;
        }
        for index in silent_indexes {
            self.fail_over_from(now_ms, index);
        }
    }

    fn handle_call_timer(&mut self, now_ms: u64, tag: u64, timer_ms: u64) {
        let Some(call) = self.calls.get_mut(&tag).filter(|call| call.timer_ms == timer_ms) else { return };
        if now_ms >= call.deadline_ms || call.sender.is_closed() {
            let mut call = self.calls.remove(&tag).expect("found above");
            if let Some(throttle) = self.throttles.get_mut(&call.throttle_key) {
                throttle.remove_call(tag);
            }
            let cause = match (call.last_refusal.take(), call.state) {
                (Some(refusal), _) => *refusal,
                (None, CallState::Throttled(_)) => describe_overload(),
                (None, _) => self.describe_timeout(call.attempt_count),
            };
            return call.send_failure(cause);
        }
        let next_timer_ms = now_ms + call.attempt_timeout_ms;
        let (CallState::Queued(index) | CallState::Sent(index) | CallState::Refused(index)) = call.state
        else {
            return set_timer(&mut self.timers, tag, call, next_timer_ms);
        };
        if call.state == CallState::Sent(index) {
            if let Some(bulk) = &mut call.bulk_state {
                let Gateway { transfer_ms, total_input_bytes, .. } = self.gateways[index];
                let input_bytes =
                    total_input_bytes - std::mem::replace(&mut bulk.counted_input_bytes, total_input_bytes);
                let recent_transfer_ms =
                    transfer_ms - std::mem::replace(&mut bulk.counted_transfer_ms, transfer_ms);
                let timeout_ms = convert_to_ms(self.config.attempt_timeout);
                // Only this gateway may be slow, although no call has shown that.
                let max_timer_ms = bulk.attempt_start_ms + (call.deadline_ms - call.start_ms) / 3 * 2;
                let extended_timer_ms = max_timer_ms.min(now_ms + timeout_ms);
                if recent_transfer_ms > timeout_ms / BUSY_LINK_DIVISOR && extended_timer_ms > now_ms {
                    set_timer(&mut self.timers, tag, call, extended_timer_ms);
                    self.gateways[index].copy_allowance = CopyAllowance::default();
                    return self.copy_to_faster_gateway(now_ms, tag, input_bytes);
                }
            }
            if call.throttle_key.class == RequestClass::Feed {
                self.feed_affinity.record_failure(now_ms, &call.throttle_key.database, index);
            }
            self.request_check(index);
        }
        let is_retry_useful = self.is_retry_useful(&self.calls[&tag]);
        let call = self.calls.get_mut(&tag).expect("found above");
        if !is_retry_useful {
            return set_timer(&mut self.timers, tag, call, next_timer_ms);
        }
        if call.state != CallState::Queued(index) {
            if !self.retry_budget.take_token(now_ms, &call.throttle_key.database) {
                return start_backoff(&mut self.timers, now_ms, tag, call);
            }
            call.has_taken_token = true;
        }
        self.assign_call(now_ms, tag, index + 1);
    }

    /// Copies the call `tag`, whose gateway has delivered `input_bytes` since its previous timeout, if an allowance covers it.
    fn copy_to_faster_gateway(&mut self, now_ms: u64, tag: u64, input_bytes: u64) {
        let call = &self.calls[&tag];
        let index = self.gateways.iter_mut().enumerate().position(|(index, gateway)| {
            gateway.is_responsive()
                && !call.has_open_bulk_attempt(index)
                && gateway.copy_allowance.take_copy(now_ms, call.request.len(), input_bytes)
        });
        if let Some(index) = index {
            self.assign_call(now_ms, tag, index);
        }
    }

    /// Returns whether `call`, whose timer has expired, should be assigned to the next gateway.
    fn is_retry_useful(&self, call: &Call) -> bool {
        let find_next_gateway =
            |index| self.find_responsive_gateway(index + 1, |other| !call.has_open_bulk_attempt(other));
        match call.state {
            CallState::Queued(index) => find_next_gateway(index)
                .is_some_and(|other| self.gateways[other].queue.len() < self.gateways[index].queue.len()),
            CallState::Sent(index) => call.bulk_state.is_none() || find_next_gateway(index).is_some(),
            _ => true,
        }
    }

    fn describe_timeout(&self, attempt_count: u32) -> Unknown {
        let total_timeout = self.config.total_timeout;
        let mut message =
            format!("no reply to {attempt_count} attempts within the total_timeout of {total_timeout:?}");
        if let Some(failures) = self.get_total_failure() {
            message += &format!("; no gateway is connected: {}", failures[0]);
        }
        Unknown::new(UnknownReason::Timeout, message)
    }
}

fn set_timer(timers: &mut BTreeMap<u64, Vec<u64>>, tag: u64, call: &mut Call, time_ms: u64) {
    call.timer_ms = time_ms.min(call.deadline_ms);
    timers.entry(call.timer_ms).or_default().push(tag);
}

/// Makes `call` wait for a credit. Its timer then only tests its deadline and whether the caller still waits.
fn throttle_call(
    timers: &mut BTreeMap<u64, Vec<u64>>,
    now_ms: u64,
    tag: u64,
    call: &mut Call,
    first_index: usize,
) {
    call.state = CallState::Throttled(first_index);
    set_timer(timers, tag, call, now_ms + call.attempt_timeout_ms);
}

fn describe_overload() -> Unknown {
    Unknown::new(
        UnknownReason::Overloaded,
        "the database is overloaded, and no gateway granted a credit for the call",
    )
}

fn start_backoff(timers: &mut BTreeMap<u64, Vec<u64>>, now_ms: u64, tag: u64, call: &mut Call) {
    let backoff = draw_backoff(call.backoff_count);
    call.backoff_count += 1;
    set_timer(timers, tag, call, now_ms + convert_to_ms(backoff));
}

/// Returns the error in `reply` if it calls for a retry. `NotSeen` does not: it is the answer to a lookup.
fn get_refusal(reply: &StreamReply) -> Option<Unknown> {
    let Some(stream_reply::Result::Error(error)) = &reply.result else { return None };
    match error.clone().into() {
        RequestError::Unknown(cause)
            if cause.reason.is_retryable() && cause.reason != UnknownReason::NotSeen =>
        {
            Some(cause)
        }
        _ => None,
    }
}

#[cfg(test)]
mod transfer_tests;

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a dispatcher with one waiting call in each of `database_count` throttles. Their tags count from 0.
    fn build_throttled_dispatcher(database_count: u64) -> Dispatcher {
        let config =
            ClientConfig { min_retries_per_s: 0, ..ClientConfig::new(["http://127.0.0.1:1"], "token") };
        let mut dispatcher = Dispatcher::new(config);
        dispatcher.handle_connected(0, 0, 0);
        for tag in 0..database_count {
            let key = ThrottleKey { database: tag.to_string().into(), class: RequestClass::Commit };
            dispatcher.throttles.insert(key.clone(), Throttle::new(0, 700));
            dispatcher
                .start_call(0, tag, key, Bytes::new(), CallOptions::default(), oneshot::channel().0)
                .unwrap();
        }
        dispatcher
    }

    #[test]
    fn each_run_of_the_timers_resumes_a_bounded_sample_of_the_throttles() {
        let mut dispatcher = build_throttled_dispatcher(5000);
        dispatcher.handle_timers(10);
        assert_eq!(dispatcher.gateways[0].queue.len(), MAX_RESUMED_THROTTLE_COUNT);
        (0..2000).for_each(|_| dispatcher.resume_throttles(10));
        assert_eq!(dispatcher.gateways[0].queue.len(), 5000);
    }

    #[test]
    fn only_a_call_that_took_a_token_returns_one() {
        for (needs_token, expected_count) in [(true, 110), (false, 10)] {
            let mut dispatcher = build_throttled_dispatcher(100);
            if needs_token {
                dispatcher.resume_throttles(10);
            }
            for throttle_index in 0..dispatcher.throttles.len() {
                dispatcher.release_call(10, throttle_index);
            }
            // A database without a debt can take the last token.
            let take_token = |dispatcher: &mut Dispatcher| {
                dispatcher.retry_budget.take_token(1, &rand::random::<u64>().to_string().into())
            };
            while take_token(&mut dispatcher) {}
            let replies = (0..100).map(|tag| StreamReply { tag, ..StreamReply::default() }).collect();
            dispatcher.handle_replies(1, 0, ReplyBatch { replies, ..ReplyBatch::default() });
            let token_count = (0..200).filter(|_| take_token(&mut dispatcher)).count();
            assert!(token_count.abs_diff(expected_count) <= 1, "token_count is {token_count}");
        }
    }

    #[test]
    fn consecutive_polls_of_a_feed_use_one_gateway() {
        let mut dispatcher = Dispatcher::new(ClientConfig::new(["http://127.0.0.1:1"; 3], "token"));
        (0..3).for_each(|index| dispatcher.handle_connected(0, index, 0));
        let indexes = [0, 1, 2, 3].map(|tag| {
            let key = ThrottleKey { database: "game".into(), class: RequestClass::Feed };
            dispatcher
                .start_call(0, tag, key, Bytes::new(), CallOptions::default(), oneshot::channel().0)
                .unwrap();
            let index = (0..3).find(|&index| dispatcher.gateways[index].queue.pop_front().is_some()).unwrap();
            dispatcher.calls.remove(&tag);
            dispatcher.next_gateway = index + 1;
            index
        });
        assert_eq!(indexes, [indexes[0]; 4]);
    }

    type CallReceiver = oneshot::Receiver<Result<StreamReply, Unknown>>;

    fn start_commit(dispatcher: &mut Dispatcher, now_ms: u64, tag: u64) -> CallReceiver {
        let (sender, receiver) = oneshot::channel();
        let key = ThrottleKey { database: "game".into(), class: RequestClass::Commit };
        dispatcher
            .start_call(now_ms, tag, key, tag.to_string().into(), CallOptions::default(), sender)
            .unwrap();
        receiver
    }

    fn take_sent_tags(dispatcher: &mut Dispatcher, now_ms: u64) -> Vec<u64> {
        let Poll::Ready(Some(batch)) = dispatcher.poll_batch(now_ms, 0, 0, Waker::noop()) else {
            return Vec::new();
        };
        batch.requests.iter().map(|request| str::from_utf8(request).unwrap().parse().unwrap()).collect()
    }

    fn send_reply(dispatcher: &mut Dispatcher, now_ms: u64, reply: StreamReply, credit_count: Option<u32>) {
        let replies = vec![StreamReply { credit_count, ..reply }];
        dispatcher.handle_replies(now_ms, 0, ReplyBatch { replies, ..ReplyBatch::default() });
    }

    /// Returns a dispatcher whose call 0 is in flight, and whose call 1 was refused with `credit_count` before 2 and 3 started.
    fn build_refused_dispatcher(credit_count: Option<u32>) -> (Dispatcher, Vec<CallReceiver>) {
        let mut dispatcher = Dispatcher::new(ClientConfig::new(["http://127.0.0.1:1"], "token"));
        dispatcher.handle_connected(0, 0, 0);
        let mut receivers: Vec<_> = (0..2).map(|tag| start_commit(&mut dispatcher, 0, tag)).collect();
        assert_eq!(take_sent_tags(&mut dispatcher, 0), [0, 1]);
        let refusal = StreamReply::new(1, Err(Unknown::new(UnknownReason::Overloaded, "refused").into()));
        send_reply(&mut dispatcher, 0, refusal, credit_count);
        receivers.extend((2..4).map(|tag| start_commit(&mut dispatcher, 0, tag)));
        (dispatcher, receivers)
    }

    #[test]
    fn call_whose_future_was_dropped_is_not_sent() {
        let mut dispatcher = Dispatcher::new(ClientConfig::new(["http://127.0.0.1:1"], "token"));
        drop(start_commit(&mut dispatcher, 0, 0));
        let _receiver = start_commit(&mut dispatcher, 0, 1);
        dispatcher.handle_connected(600, 0, 0);
        assert_eq!(take_sent_tags(&mut dispatcher, 600), [1]);
    }

    #[test]
    fn credits_release_the_newest_calls_of_a_growing_backlog() {
        for (credit_count, expected_tags) in
            [(Some(0), vec![]), (Some(1), vec![3]), (Some(2), vec![3, 2]), (None, vec![3, 2, 1])]
        {
            let (mut dispatcher, _receivers) = build_refused_dispatcher(Some(0));
            send_reply(&mut dispatcher, 5, StreamReply::default(), credit_count);
            assert_eq!(take_sent_tags(&mut dispatcher, 5), expected_tags);
        }
    }

    #[test]
    fn answer_without_a_credit_starts_a_throttle_that_keeps_unspent_credits() {
        let (mut dispatcher, mut receivers) = build_refused_dispatcher(None);
        assert_eq!(take_sent_tags(&mut dispatcher, 0), [2, 3]);
        send_reply(&mut dispatcher, 1, StreamReply::default(), Some(0));
        send_reply(&mut dispatcher, 1, StreamReply { tag: 2, ..StreamReply::default() }, Some(2));
        receivers.extend((4..8).map(|tag| start_commit(&mut dispatcher, 2, tag)));
        assert_eq!(take_sent_tags(&mut dispatcher, 2), [4, 5]);
    }

    #[test]
    fn throttle_ends_after_a_second_without_a_reply_that_names_credits() {
        let (mut dispatcher, _receivers) = build_refused_dispatcher(Some(0));
        dispatcher.handle_timers(1000);
        assert_eq!(take_sent_tags(&mut dispatcher, 1000), [3, 2, 1]);
        assert!(dispatcher.throttles.is_empty());
    }

    #[test]
    fn errors_of_a_stall_end_no_call() {
        for (reason, has_new_calls) in [(UnknownReason::Timeout, false), (UnknownReason::Unavailable, true)] {
            let (mut dispatcher, mut receivers) = build_refused_dispatcher(Some(0));
            for now_ms in (10..3000).step_by(10) {
                receivers.extend(has_new_calls.then(|| start_commit(&mut dispatcher, now_ms, now_ms)));
                dispatcher.handle_timers(now_ms);
                for tag in take_sent_tags(&mut dispatcher, now_ms) {
                    let reply = StreamReply::new(tag, Err(Unknown::new(reason, "no reply").into()));
                    send_reply(&mut dispatcher, now_ms, reply, Some(0));
                }
            }
            assert_eq!(dispatcher.calls.len(), receivers.len(), "reason is {reason:?}");
            assert_eq!(dispatcher.metrics.refusal_count, 301, "expected probes and one retry");
        }
    }

    #[test]
    fn batch_names_the_longest_remaining_time_of_its_calls() {
        let (mut dispatcher, _receivers) = build_refused_dispatcher(None);
        let _receiver = start_commit(&mut dispatcher, 100, 4);
        let batch = dispatcher.poll_batch(150, 0, 0, Waker::noop());
        assert_eq!(batch.map(|batch| batch.unwrap().timeout_ms), Poll::Ready(Some(29_950)));
    }
}
