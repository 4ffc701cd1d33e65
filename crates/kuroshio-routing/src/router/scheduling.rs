//! Schedules the commits and reads of this node's clients.
//!
//! A request passes two stages, each a window with a queue in front: that of its flow, and that of its home region. The first
//! confines the backlog of one database. The second bounds the sum of many light flows, and also waits for the link. Other
//! classes are rare, wait by design, or are the means to end an overload.

use std::collections::HashSet;
use std::sync::LazyLock;

use bytes::Bytes;
use foldhash::fast::FixedState;
use kuroshio_admission::{
    DequeueDecision, FairQueue, GrowthTracker, ItemLimits, MIN_START_DELAY_US, Permit, RequestWindow,
    ResultKind, StallDetector, WindowPolicy,
};
use kuroshio_proto::{Flow, RegionId, RequestClass, RequestError, ShardRequest, Shortage, UnknownReason};

use super::late_answers::ExpiredRequests;
use super::{Origin, Pending, Router, Target, encode_unknown};
use crate::attempts::Hop;
use crate::{DeterministicMap, decode_result, is_ok_result};

/// An earlier start limits busy leaders that are not overloaded, and a lower target shrinks their batches.
const FLOW_POLICY: WindowPolicy = WindowPolicy {
    start_delay_us: 50_000.0,
    target_delay_us: 30_000.0,
    baseline_weight: 3.0,
    max_rise_interval_us: 150_000,
};
/// A slow node sustains its load in large batches behind a long queue, and an earlier start would lengthen the tail.
const REGION_POLICY: WindowPolicy = WindowPolicy {
    start_delay_us: 400_000.0,
    target_delay_us: 60_000.0,
    baseline_weight: 0.0,
    max_rise_interval_us: 1_200_000,
};
/// A flow gets a stage at a refusal, or when its database has about this many pending requests and this share of all. The delay
/// of a lighter flow is probably the queue of another.
const HIGH_LOAD_REQUEST_COUNT: usize = 32;
const HIGH_LOAD_SHARE_DIVISOR: usize = 4;
/// While fewer flows wait for a region's window, its overload is not the sum of light flows.
const MANY_FLOWS_COUNT: usize = 8;
/// The transmissions after which the refusal of a later stage is final, unless that stage answers other requests of the flow.
const MAX_REFUSED_SEND_COUNT: u32 = 8;
/// The time after an answer to an expired request for which the timeouts of its flow count as refusals.
const LATE_ANSWER_EFFECT_US: u64 = 2_000_000;
/// The interval at which the stages of idle flows are removed.
const CLEANUP_INTERVAL_US: u64 = 1_000_000;

pub(super) static REFUSAL: LazyLock<Bytes> = LazyLock::new(|| {
    let message = "the database or the path to its home region is overloaded, and the gateway has no credit";
    encode_unknown(UnknownReason::Overloaded, message.to_owned())
});

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum StageKey {
    Flow(Flow),
    Region(RegionId),
}

struct Stage {
    window: RequestWindow,
    /// The tokens of requests whose target is `Queued`, and of some that have expired.
    queue: FairQueue<Flow, u64>,
    growth: GrowthTracker,
    stall: StallDetector,
    region: RegionId,
    /// In the stage of a region, the items in the queues of its flows.
    upstream_count: usize,
    /// In the stage of a flow, the time until which its leader counts as slow.
    slow_until_us: u64,
}

impl Stage {
    fn count_requests(&self) -> usize {
        self.window.count_permits() + self.queue.count_items()
    }

    /// Returns whether the refusal of a later stage shows an overload. That stage also sees growth when windows release a
    /// constant backlog, and a stall fills its memory. The refused request arrived here at `arrival_us`.
    fn confirms_overload(&self, now_us: u64, arrival_us: u64) -> bool {
        self.queue.is_overloaded(now_us)
            || (self.growth.is_growing(now_us)
                && self.window.has_recent_answer(now_us)
                && now_us >= arrival_us + MIN_START_DELAY_US)
    }

    fn add_request(&mut self, now_us: u64) -> Permit {
        if self.window.count_permits() == 0 {
            self.stall.start_wait(now_us);
        }
        self.window.add_request(now_us)
    }

    /// Refusals would otherwise renew the overload for the whole stall, and SDKs would end all their waiting calls.
    fn end_stalled_overload(&mut self, now_us: u64) {
        if self.queue.is_overloaded(now_us)
            && self.window.count_permits() > 0
            && self.stall.is_stalled(now_us)
        {
            self.queue.record_interruption(now_us);
        }
    }

    /// Returns the queue, ready for the removal of items.
    fn prepare_queue(&mut self) -> &mut FairQueue<Flow, u64> {
        self.queue.set_external_count(self.window.count_permits() + self.upstream_count);
        &mut self.queue
    }
}

#[derive(Default)]
pub(super) struct Stages {
    stages: DeterministicMap<StageKey, Stage>,
    /// Includes the key of every stage whose queue has an item.
    backlogged_keys: HashSet<StageKey, FixedState>,
    next_cleanup_us: u64,
    next_sweep_us: Option<u64>,
    pub expired_requests: ExpiredRequests,
}

impl Stages {
    /// The stage must have a request in its window or in its queue, or have been opened for the current one.
    fn get_stage(&mut self, key: StageKey) -> &mut Stage {
        self.stages.get_mut(&key).expect("only idle stages are removed")
    }

    fn open_stage(&mut self, key: StageKey, region: RegionId) -> &mut Stage {
        if !self.stages.contains_key(&key) {
            let window = match key {
                StageKey::Flow(_) => {
                    self.open_stage(StageKey::Region(region), region).window.derive_window(FLOW_POLICY)
                }
                StageKey::Region(_) => RequestWindow::new(REGION_POLICY),
            };
            let (queue, growth, stall) = Default::default();
            self.stages.insert(
                key,
                Stage { window, queue, growth, stall, region, upstream_count: 0, slow_until_us: 0 },
            );
        }
        self.get_stage(key)
    }

    /// Returns the counter that includes the queue of `key`, if that is a flow's.
    fn find_upstream_count(&mut self, key: StageKey) -> Option<&mut usize> {
        let region_key = StageKey::Region(self.get_stage(key).region);
        (key != region_key).then(|| &mut self.get_stage(region_key).upstream_count)
    }

    fn remove_idle_stages(&mut self, now_us: u64, pending_count: usize) {
        if now_us >= self.next_cleanup_us {
            self.next_cleanup_us = now_us + CLEANUP_INTERVAL_US;
            self.stages.retain(|key, stage| {
                let permit_count = stage.window.count_permits();
                assert!(
                    permit_count <= pending_count,
                    "credits: permit_count {permit_count} exceeds pending_count {pending_count}"
                );
                matches!(key, StageKey::Region(_))
                    || !stage.window.is_idle(now_us)
                    || self.backlogged_keys.contains(key)
            });
        }
    }

    pub fn get_region_window(&self, region: RegionId) -> Option<&RequestWindow> {
        self.stages.get(&StageKey::Region(region)).map(|stage| &stage.window)
    }

    /// Returns whether one of the windows of `permits` limits its requests.
    pub fn is_limited(&self, now_us: u64, permits: Permits) -> bool {
        permits.iter_permits().any(|(key, _)| self.stages[&key].window.is_limited(now_us))
    }

    /// Returns whether a new request of `flow` has a chance to be sent. Refusing it before it is pending costs much less.
    pub fn check_admission(&mut self, now_us: u64, flow: Flow) -> bool {
        self.stages.get_mut(&StageKey::Flow(flow)).is_none_or(|stage| {
            stage.end_stalled_overload(now_us);
            stage.queue.check_admission(now_us, flow)
        })
    }

    /// Handles a `result` for a request that is no longer pending.
    pub fn record_late_result(&mut self, now_us: u64, token: u64, result: &[u8]) {
        if let Some(flow) = self.expired_requests.remove_request(token)
            && let Some(stage) = self.stages.get_mut(&StageKey::Flow(flow))
            && is_ok_result(result)
        {
            stage.slow_until_us = now_us + LATE_ANSWER_EFFECT_US;
            stage.stall.record_progress(now_us);
        }
    }

    pub fn get_sweep_deadline_us(&self) -> Option<u64> {
        self.next_sweep_us
    }
}

/// The windows that a request occupies. They stay the same if it is forwarded.
#[derive(Default, Clone, Copy)]
pub(super) struct Permits {
    flow: Option<(Flow, Permit)>,
    region: Option<(RegionId, Permit)>,
}

impl Permits {
    fn iter_permits(self) -> impl DoubleEndedIterator<Item = (StageKey, Permit)> {
        let flow = self.flow.map(|(flow, permit)| (StageKey::Flow(flow), permit));
        flow.into_iter().chain(self.region.map(|(region, permit)| (StageKey::Region(region), permit)))
    }
}

pub(super) fn is_scheduled<C>(origin: &Origin<C>, request: &ShardRequest) -> bool {
    matches!(origin, Origin::Caller(_))
        && !matches!(request.class, RequestClass::Feed | RequestClass::Control)
}

pub(super) fn classify_result(result: &[u8]) -> (ResultKind, Option<Shortage>) {
    if is_ok_result(result) {
        return (ResultKind::Answer, None);
    }
    match decode_result(result) {
        Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Overloaded => {
            (ResultKind::Refusal, cause.shortage)
        }
        Err(RequestError::Unknown(cause)) => (ResultKind::Error, cause.shortage),
        _ => (ResultKind::Error, None),
    }
}

impl<C> Router<C> {
    /// Passes the new request `token` through its stages.
    pub(super) fn schedule_request(&mut self, now_us: u64, token: u64) {
        self.stages.remove_idle_stages(now_us, self.pending.len());
        let target = self.choose_target(now_us, token);
        let request = &self.pending[&token].request;
        let (flow, region) = (request.get_flow(), request.route.shard.get_region());
        if self.memory.get_database_bytes(request) > HIGH_LOAD_REQUEST_COUNT * request.get_memory_bytes()
            && self.has_large_share(request)
        {
            self.open_flow_stage(flow, region);
        }
        let has_stage = self.stages.stages.contains_key(&StageKey::Flow(flow));
        let key = if has_stage { StageKey::Flow(flow) } else { StageKey::Region(region) };
        self.enter_stage(now_us, now_us, key, token, target);
    }

    fn has_large_share(&self, request: &ShardRequest) -> bool {
        self.memory.get_database_bytes(request) > self.memory.total_bytes / HIGH_LOAD_SHARE_DIVISOR
    }

    /// The requests of `flow` that are in flight enter a new window, because their successors would otherwise look like growth.
    fn open_flow_stage(&mut self, flow: Flow, region: RegionId) {
        if self.stages.stages.contains_key(&StageKey::Flow(flow)) {
            return;
        }
        let tokens = self.find_tokens(|pending| pending.request.get_flow() == flow);
        let stage = self.stages.open_stage(StageKey::Flow(flow), region);
        for token in tokens {
            let permits = &mut self.pending.get_mut(&token).expect("found above").permits;
            permits.flow = permits.region.map(|(_, permit)| (flow, stage.add_request(permit.start_us)));
        }
    }

    fn is_link_full(&mut self, key: StageKey, target: Target) -> bool {
        let (StageKey::Region(_), Target::Sent(Hop::Relay(peer))) = (key, target) else { return false };
        self.paths.get_peer(peer).is_link_full()
    }

    /// A wait in the queue counts from `arrival_us`.
    fn enter_stage(&mut self, now_us: u64, arrival_us: u64, key: StageKey, token: u64, target: Target) {
        let is_link_full = self.is_link_full(key, target);
        let pending = self.pending.get_mut(&token).expect("only a pending request is scheduled");
        let stage = self.stages.open_stage(key, pending.request.route.shard.get_region());
        stage.growth.record_backlog(now_us, stage.count_requests(), stage.window.has_recent_answer(now_us));
        if stage.queue.is_empty() && stage.window.has_capacity(now_us) && !is_link_full {
            stage.window.record_backlog_delay(0);
            let permit = stage.add_request(now_us);
            return self.leave_stage(now_us, key, token, target, permit);
        }
        (pending.target, pending.resend_at_us) = (Target::Queued, u64::MAX);
        // The router itself bounds the memory.
        let cost_us = pending.request.estimate_cost_us();
        // Behind a slow link, credits arrive in batches, so even the first item of a light flow is late.
        let is_refusable = matches!(key, StageKey::Flow(_))
            || pending.permits.flow.is_some()
            || stage.queue.count_flow_items(pending.request.get_flow()) >= HIGH_LOAD_REQUEST_COUNT
            || stage.queue.iter_keys().take(MANY_FLOWS_COUNT).count() == MANY_FLOWS_COUNT;
        let limits = ItemLimits {
            cost_us,
            size_bytes: 0,
            deadline_us: pending.deadline_us,
            is_refusable,
            holder: pending.request.get_holder(),
            source: 0,
        };
        stage.queue.push_item(arrival_us, pending.request.get_flow(), token, limits);
        let sweep_us = stage.queue.get_sweep_deadline_us();
        self.stages.next_sweep_us = self.stages.next_sweep_us.or(sweep_us);
        self.stages.backlogged_keys.insert(key);
        if let Some(upstream_count) = self.stages.find_upstream_count(key) {
            *upstream_count += 1;
        }
        self.schedule_check(now_us, token);
    }

    fn leave_stage(&mut self, now_us: u64, key: StageKey, token: u64, target: Target, permit: Permit) {
        let pending = self.pending.get_mut(&token).expect("only a pending request is scheduled");
        match key {
            StageKey::Flow(flow) => {
                pending.permits.flow = Some((flow, permit));
                let region = pending.request.route.shard.get_region();
                self.enter_stage(now_us, now_us, StageKey::Region(region), token, target);
            }
            StageKey::Region(region) => {
                pending.permits.region = Some((region, permit));
                // The wait for this stage must not start the limit of the previous one.
                pending.permits.flow.iter_mut().for_each(|(_, permit)| permit.start_us = now_us);
                self.transmit_request(now_us, token, target);
            }
        }
    }

    /// Serves the queues in front of the windows that a finished request had `permits` for.
    pub(super) fn serve_queues(&mut self, now_us: u64, permits: Permits) {
        if !self.stages.backlogged_keys.is_empty() {
            permits.iter_permits().rev().for_each(|(key, _)| self.serve_queue(now_us, key));
        }
    }

    fn serve_queue(&mut self, now_us: u64, key: StageKey) {
        while let Stage { window, queue, .. } = self.stages.get_stage(key)
            && window.has_capacity(now_us)
            && let Some(&next_token) = queue.peek_item(0)
            && !self
                .choose_first_target(now_us, next_token)
                .is_some_and(|target| self.is_link_full(key, target))
        {
            let (token, decision) = self
                .stages
                .get_stage(key)
                .prepare_queue()
                .pop_item(now_us, |_| true)
                .expect("an item was peeked");
            self.apply_decision(now_us, key, token, decision);
        }
    }

    /// Returns `None` if the request has expired.
    fn choose_first_target(&mut self, now_us: u64, token: u64) -> Option<Target> {
        self.pending.get(&token).is_some().then(|| self.choose_target(now_us, token))
    }

    /// Serves all queues, because links change and limits end without any input.
    pub(super) fn sweep_queues(&mut self, now_us: u64) {
        if self.stages.next_sweep_us.is_none_or(|sweep_us| now_us < sweep_us) {
            return;
        }
        for key in Vec::from_iter(self.stages.backlogged_keys.iter().copied()) {
            self.stages.get_stage(key).end_stalled_overload(now_us);
            for (token, decision) in self.stages.get_stage(key).prepare_queue().sweep_items(now_us) {
                self.apply_decision(now_us, key, token, decision);
            }
            self.serve_queue(now_us, key);
        }
        let Stages { stages, backlogged_keys, next_sweep_us, .. } = &mut self.stages;
        backlogged_keys.retain(|key| !stages[key].queue.is_empty());
        // The latest deadline lets all queues share one sweep.
        *next_sweep_us =
            backlogged_keys.iter().filter_map(|key| stages[key].queue.get_sweep_deadline_us()).max();
    }

    fn apply_decision(&mut self, now_us: u64, key: StageKey, token: u64, decision: DequeueDecision) {
        if let Some(upstream_count) = self.stages.find_upstream_count(key) {
            *upstream_count -= 1;
        }
        let Some(target) = self.choose_first_target(now_us, token) else { return };
        if decision == DequeueDecision::Expire {
            self.expire_request(now_us, token);
        } else if decision == DequeueDecision::Serve {
            let stage = self.stages.get_stage(key);
            let wait_us = now_us.saturating_sub(self.pending[&token].arrival_us);
            stage.window.record_backlog_delay(wait_us);
            // The queue's own detector misses the growth before the limit began.
            if matches!(key, StageKey::Flow(_))
                && wait_us >= MIN_START_DELAY_US
                && stage.growth.has_lasting_growth(now_us)
            {
                stage.queue.record_overload(now_us);
            }
            let permit = stage.add_request(now_us);
            self.leave_stage(now_us, key, token, target, permit);
        } else {
            self.metrics.shed_count += 1;
            self.finish_request(now_us, token, None, REFUSAL.clone());
        }
    }

    /// Removes `pending` from its windows. Returns the credits for its client, or `None` if that needs none.
    pub(super) fn record_result(&mut self, now_us: u64, pending: &Pending<C>, result: &[u8]) -> Option<u8> {
        if !is_scheduled(&pending.origin, &pending.request) {
            return None;
        }
        let (flow, (kind, shortage)) = (pending.request.get_flow(), classify_result(result));
        let credit_counts = pending.permits.iter_permits().filter_map(|(key, permit)| {
            // Only a refusal behind this gateway is a signal, and only for its flow.
            let is_ignored = kind == ResultKind::Refusal
                && (matches!(key, StageKey::Region(_)) || pending.target == Target::Queued);
            let Stage { window, queue, stall, slow_until_us, .. } = self.stages.get_stage(key);
            if now_us < pending.deadline_us && shortage.is_none() && pending.target != Target::Queued {
                stall.record_progress(now_us);
            }
            // A slow leader still has the expired request, so its credit would lengthen that queue.
            let is_too_slow =
                pending.deadline_us <= now_us && now_us < *slow_until_us && pending.target != Target::Queued;
            let kind = match kind {
                ResultKind::Refusal if is_ignored => ResultKind::Error,
                ResultKind::Error if is_too_slow => ResultKind::Refusal,
                _ => kind,
            };
            let credit_count = window.remove_request(now_us, permit, kind);
            // A request that waits here takes the credits before the client does.
            if queue.has_flow(flow) { Some(0) } else { credit_count }
        });
        let credit_count = credit_counts.min();
        if kind != ResultKind::Refusal {
            return credit_count;
        }
        if pending.target != Target::Queued {
            let stage =
                self.stages.open_stage(StageKey::Flow(flow), pending.request.route.shard.get_region());
            stage.window.record_refusal(now_us);
            // A later queue has seen the backlog grow, so it need not grow here a second time.
            if stage.confirms_overload(now_us, pending.arrival_us) {
                stage.queue.record_overload(now_us);
            } else if shortage == Some(Shortage::Buffers) && !stage.window.has_recent_answer(now_us) {
                // An SDK takes refusals that withhold credits, without any answer, for an overload.
                return None;
            }
        }
        Some(0)
    }

    /// Returns the request `token` to the queue of its flow, or defers it, if `result` is a refusal without an overload.
    /// Returns whether the request stays pending.
    pub(super) fn requeue_refused_request(&mut self, now_us: u64, token: u64, result: &[u8]) -> bool {
        let (kind, shortage) = classify_result(result);
        let is_queue_full = shortage == Some(Shortage::Queue);
        if kind != ResultKind::Refusal && !is_queue_full {
            return false;
        }
        let Pending { ref request, permits, target, ref attempts, arrival_us, .. } = self.pending[&token];
        let send_count = attempts.count_transmissions();
        if target == Target::Queued {
            return true;
        }
        if let Some((region, _)) = permits.region
            && self.has_large_share(request)
        {
            self.open_flow_stage(request.get_flow(), region);
        }
        // Such as a commit whose result a relay has discarded. Its refusal would shed no work, because the client must repeat it.
        if is_queue_full && self.pending[&token].may_have_outcome() {
            return self.defer_request(now_us, token);
        }
        let permits = self.pending[&token].permits;
        let Some((flow, _)) = permits.flow else { return is_queue_full && self.defer_request(now_us, token) };
        let stage = self.stages.get_stage(StageKey::Flow(flow));
        if is_queue_full && !stage.window.has_recent_answer(now_us) {
            stage.queue.record_interruption(now_us);
        }
        if stage.queue.is_overloaded(now_us)
            || (!is_queue_full && stage.confirms_overload(now_us, arrival_us))
        {
            return false;
        }
        let is_served = !is_queue_full && stage.window.has_recent_answer(now_us);
        if (send_count >= MAX_REFUSED_SEND_COUNT && !is_served) || stage.count_requests() == 1 {
            return is_queue_full && self.defer_request(now_us, token);
        }
        for (key, permit) in permits.iter_permits() {
            let kind = if key == StageKey::Flow(flow) { ResultKind::Refusal } else { ResultKind::Error };
            self.stages.get_stage(key).window.remove_request(now_us, permit, kind);
        }
        let pending = self.pending.get_mut(&token).expect("found above");
        pending.permits = Permits::default();
        self.outputs.extend(pending.withdraw_request(token));
        let target = self.choose_first_target(now_us, token).expect("found above");
        // Behind the later requests, it would wait for the whole backlog again after each refusal.
        let arrival_us = if is_queue_full { now_us } else { arrival_us };
        self.enter_stage(now_us, arrival_us, StageKey::Flow(flow), token, target);
        true
    }
}
