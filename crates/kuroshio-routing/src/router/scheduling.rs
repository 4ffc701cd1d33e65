//! Schedules the commits and reads of this node's clients.
//!
//! A flow that has been refused needs a credit for each request. A request then waits in the queue of its home region
//! while that region's window or link is full. Other classes are rare, wait by design, or are the means to end an overload.

use std::sync::LazyLock;

use bytes::Bytes;
use kuroshio_proto::{Flow, RegionId, RequestClass, RequestError, ShardRequest, UnknownReason};
use kuroshio_scheduler::{FairQueue, Terms, Verdict};

use super::window::RequestWindow;
use super::{Origin, Pending, Router, Target, encode_unknown};
use crate::{DeterministicMap, decode_result, is_ok_result};

/// The requests over which the shares of the flows are measured.
const SAMPLE_REQUEST_COUNT: u32 = 1024;
/// At most one in this many requests bypasses a window, and only in flows with a smaller share.
const BYPASS_DIVISOR: u32 = 4;
/// The requests with which a flow may bypass a window before the sample shows its share.
const SPARE_REQUEST_COUNT: u32 = 8;

pub(super) static CREDIT_REFUSAL: LazyLock<Bytes> = LazyLock::new(|| {
    let message =
        "the database is overloaded, and the gateway has no credit for another request of this class";
    encode_unknown(UnknownReason::Overloaded, message.to_owned())
});
static QUEUE_REFUSAL: LazyLock<Bytes> = LazyLock::new(|| {
    encode_unknown(
        UnknownReason::Overloaded,
        "the database's home region, or the link to it, is overloaded".to_owned(),
    )
});

/// The requests to one home region.
#[derive(Default)]
pub(super) struct Path {
    pub window: RequestWindow,
    /// The tokens of the requests whose target is `Queued`, and of some that have expired.
    pub queue: FairQueue<Flow, u64>,
    arrivals: RecentArrivals,
}

/// The latest requests that were offered to a limited window, with or without a credit.
#[derive(Default)]
struct RecentArrivals {
    flow_counts: DeterministicMap<Flow, u32>,
    total_count: u32,
    bypass_count: u32,
}

impl Path {
    /// Counts a request, and returns whether it bypasses the window. Results can be further apart than the queue's target, so
    /// a turn alone does not keep a light flow from being refused.
    pub fn record_arrival(&mut self, flow: Flow) -> bool {
        if !self.window.is_limited() {
            return false;
        }
        if self.arrivals.total_count == SAMPLE_REQUEST_COUNT {
            self.arrivals = RecentArrivals::default();
        }
        let RecentArrivals { flow_counts, total_count, bypass_count } = &mut self.arrivals;
        let flow_count = flow_counts.entry(flow).or_default();
        let may_bypass = *flow_count < SPARE_REQUEST_COUNT + *total_count / BYPASS_DIVISOR
            && *bypass_count < SAMPLE_REQUEST_COUNT / BYPASS_DIVISOR;
        *flow_count += 1;
        *total_count += 1;
        *bypass_count += u32::from(may_bypass);
        may_bypass
    }
}

/// The presence of one request in a window. It keeps the first region of a request that is forwarded.
pub(super) struct Permit {
    region: RegionId,
    pub start_us: u64,
}

pub(super) fn is_scheduled<C>(origin: &Origin<C>, request: &ShardRequest) -> bool {
    matches!(origin, Origin::Caller(_))
        && !matches!(request.class, RequestClass::Feed | RequestClass::Control)
}

fn is_overloaded_result(result: &[u8]) -> bool {
    !is_ok_result(result)
        && matches!(decode_result(result), Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Overloaded)
}

impl<C> Router<C> {
    /// Returns whether the window of `region`, and the link to `target`, take another request.
    fn check_path_capacity(&mut self, now_us: u64, region: RegionId, target: Target) -> bool {
        !self.is_link_full(target) && self.get_path(region).window.check_capacity(now_us)
    }

    fn is_link_full(&mut self, target: Target) -> bool {
        let Target::Ingress(peer) = target else { return false };
        let link = self.ingresses.get_peer(peer);
        link.is_congested || link.allowance_bytes == Some(0)
    }

    pub(super) fn get_path(&mut self, region: RegionId) -> &mut Path {
        self.paths.entry(region).or_default()
    }

    fn acquire_permit(&mut self, now_us: u64, region: RegionId) -> Permit {
        self.get_path(region).window.add_request(now_us);
        Permit { region, start_us: now_us }
    }

    /// Sends the new request `pending` to its target, or queues it.
    pub(super) fn schedule_request(
        &mut self,
        now_us: u64,
        token: u64,
        pending: Pending<C>,
        may_bypass: bool,
    ) {
        let (region, target) = (pending.request.route.shard.get_region(), pending.target);
        if (may_bypass && !self.is_link_full(target))
            || (self.get_path(region).queue.is_empty() && self.check_path_capacity(now_us, region, target))
        {
            let permit = Some(self.acquire_permit(now_us, region));
            self.pending.insert(token, Pending { permit, ..pending });
            return self.transmit_request(now_us, token, target);
        }
        // The router itself bounds the memory, and has a timer for the deadline.
        let cost_us = pending.request.estimate_cost_us();
        let terms = Terms { cost_us, size_bytes: 0, deadline_us: u64::MAX, is_refusable: true };
        self.get_path(region).queue.push_item(now_us, pending.request.get_flow(), token, terms);
        self.pending.insert(token, Pending { target: Target::Queued, resend_at_us: u64::MAX, ..pending });
        self.schedule_check(now_us, token);
    }

    /// Sends the queued requests for which the path to `region` has capacity.
    pub(super) fn serve_queue(&mut self, now_us: u64, region: RegionId) {
        while let Some(&next_token) = self.get_path(region).queue.peek_item(0) {
            if let Some(next) = self.pending.get(&next_token) {
                let target = self.choose_target(next.request.route.shard, next.request.allows_follower, 0);
                if !self.check_path_capacity(now_us, region, target) {
                    return;
                }
            }
            let (token, verdict) =
                self.get_path(region).queue.pop_item(now_us, |_| true).expect("an item was peeked");
            self.apply_verdict(now_us, region, token, verdict);
        }
    }

    /// Serves all queues, because links change and requests are presumed lost without any input.
    pub(super) fn sweep_queues(&mut self, now_us: u64) {
        let paths = self.paths.iter().filter(|(_, path)| !path.queue.is_empty());
        for region in paths.map(|(&region, _)| region).collect::<Vec<_>>() {
            for (token, verdict) in self.get_path(region).queue.sweep_items(now_us) {
                self.apply_verdict(now_us, region, token, verdict);
            }
            self.serve_queue(now_us, region);
        }
    }

    fn apply_verdict(&mut self, now_us: u64, region: RegionId, token: u64, verdict: Verdict) {
        if self.pending.get(&token).is_none() {
            return;
        }
        if verdict == Verdict::Serve {
            self.pending.get_mut(&token).expect("found above").permit =
                Some(self.acquire_permit(now_us, region));
            self.resend_request(now_us, token);
        } else {
            self.metrics.shed_count += 1;
            self.finish_request(now_us, token, None, QUEUE_REFUSAL.clone());
        }
    }

    /// Removes `pending` from its window, and returns the credits that its `result` earns if its flow needs any.
    pub(super) fn record_result(&mut self, now_us: u64, pending: &Pending<C>, result: &[u8]) -> Option<u8> {
        if let Some(Permit { region, start_us }) = pending.permit {
            let Path { window, queue, .. } = self.get_path(region);
            let was_limited = window.is_limited();
            window.remove_request(now_us, start_us, !is_ok_result(result));
            if window.is_limited() && !was_limited {
                queue.record_overload(now_us);
            }
        }
        if !is_scheduled(&pending.origin, &pending.request) {
            None
        } else if is_overloaded_result(result) {
            self.credits.record_refusal(now_us, pending.request.get_flow());
            Some(0)
        } else {
            self.credits.record_answer(now_us, &pending.request.get_flow())
        }
    }
}
