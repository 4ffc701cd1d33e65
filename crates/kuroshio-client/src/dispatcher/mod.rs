//! The state machine of a client's unfinished calls. It performs no I/O and takes the time as a parameter.
//!
//! A call first waits in the [`Backlog`] for a permit. It keeps one tag and one encoded request for all its attempts, so a reply
//! to any attempt, through any gateway, completes it. A gateway answers every attempt, so a call is sent again only:
//! - at once, if its gateway disconnects or falls silent;
//! - if its gateway is late, or is not ready after `attempt_timeout`, or after a backoff that follows a retryable refusal. These
//!   need a token of the retry budget.
//!
//! A copy of a bulk call would share the link with the transfer that delays it. It is therefore copied only to a gateway that has
//! a [`CopyAllowance`], or after two thirds of its time. No gateway has two unanswered attempts of it.
//!
//! Every call ends by its deadline.

mod admission;
mod assignment;
mod call;
mod gateways;
mod hedging;
mod replies;
mod stalls;
mod timers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use kuroshio_grpc::v1::StreamReply;
use kuroshio_proto::{RequestClass, Unknown, UnknownReason};
use tokio::sync::{Notify, oneshot};

use self::call::{Call, CallState};
use self::gateways::Gateway;
use self::stalls::StalledDatabases;
use crate::ClientConfig;
use crate::affinity::Affinity;
use crate::backlog::{Backlog, FlowKey};
use crate::feed_affinity::FeedAffinity;
use crate::ranking::Ranking;
use crate::retry::RetryBudget;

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
    /// The times that a call left a disconnected, silent or late gateway.
    pub failover_count: u64,
    /// The gateways that are connected now.
    pub connected_gateway_count: usize,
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
    stalled_databases: StalledDatabases,
    backlog: Backlog,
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
            stalled_databases: StalledDatabases::default(),
            backlog: Backlog::new(),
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

    /// Starts the call with `tag`. Returns whether the client was idle, in which case no call of `handle_timers` is
    /// scheduled.
    pub(crate) fn start_call(
        &mut self,
        now_ms: u64,
        tag: u64,
        flow_key: FlowKey,
        request: Bytes,
        CallOptions { wait_ms, is_bulk, deadline }: CallOptions,
        sender: CallSender,
    ) -> Result<bool, Unknown> {
        let max_count = self.config.max_pending_call_count;
        // A poll waits at its gateway by design, so its latency says nothing about a queue.
        let flow_index =
            (flow_key.class != RequestClass::Feed).then(|| self.backlog.open_flow(now_ms, &flow_key));
        if self.calls.len() >= max_count && !flow_index.is_some_and(|index| self.evict_call(now_ms, index)) {
            let message = format!("the client has reached its max_pending_call_count of {max_count}");
            return Err(Unknown::new(UnknownReason::Overloaded, message));
        }
        self.stalled_databases.admit_call(&flow_key.database, &self.calls, max_count)?;
        let was_idle = self.timers.is_empty();
        let (feed_index, poll_guard) = (flow_key.class == RequestClass::Feed)
            .then(|| self.feed_affinity.start_poll(now_ms, &flow_key.database))
            .unzip();
        let deadline_ms = match deadline {
            Deadline::FromNow => now_ms + convert_to_ms(self.config.total_timeout),
            Deadline::FromStart(start_ms) => now_ms.max(start_ms + convert_to_ms(self.config.total_timeout)),
            Deadline::Never => now_ms + convert_to_ms(Duration::MAX),
        };
        let call = Call {
            flow_key,
            request,
            sender,
            state: CallState::Unassigned,
            attempt_timeout_ms: convert_to_ms(self.config.attempt_timeout).max(1) + u64::from(wait_ms),
            start_ms: now_ms,
            deadline_ms: deadline_ms + u64::from(wait_ms),
            timeout_ms: 0,
            timer_ms: 0,
            attempt_count: 0,
            ineffective_attempt_count: 0,
            backoff_count: 0,
            has_taken_token: false,
            last_refusal: None,
            bulk_state: is_bulk.then(Box::default),
            permit: None,
            _poll_guard: poll_guard,
        };
        self.metrics.call_count += 1;
        match flow_index {
            Some(flow_index) => self.admit_call(now_ms, tag, flow_index, call)?,
            None => {
                self.calls.insert(tag, call);
                // A poll on another gateway would make that one fetch the feed too.
                self.assign_new_call(now_ms, tag, feed_index);
            }
        }
        Ok(was_idle)
    }
}

#[cfg(test)]
mod backlog_tests;

#[cfg(test)]
mod transfer_tests;

#[cfg(test)]
mod tests;
