//! Holds a request for which a later queue had no memory, and sends it again after a backoff.
//!
//! This serves the requests that cannot return to the queue of their flow. Those of one shard and class are a backlog like that of a
//! queue: if it keeps growing while it is served, refusals are final.

use kuroshio_admission::OverloadDetector;
use kuroshio_proto::ShardId;

use super::scheduling::is_scheduled;
use super::{Pending, Router, Target};
use crate::attempts::Hop;

const FIRST_BACKOFF_US: u64 = 25_000;
const MAX_BACKOFF_EXPONENT: u8 = 4;
/// The time without an answer after which a shard is stalled, and not overloaded.
const STALL_TIMEOUT_US: u64 = 300_000;

/// The state of a request that was deferred at least once.
pub(super) struct Deferral {
    /// Whether `resend_at_us` is the end of a backoff, and not a timeout.
    pub is_active: bool,
    backoff_exponent: u8,
    /// The owner of the backlog in which the request counts, also after a move.
    shard: ShardId,
}

/// The pending requests of one shard and class that have a [`Deferral`].
#[derive(Default)]
pub(crate) struct DeferredBacklog {
    request_count: usize,
    detector: OverloadDetector,
}

impl<C> Router<C> {
    /// Returns whether the refused request `token` stays pending.
    pub(super) fn defer_request(&mut self, now_us: u64, token: u64) -> bool {
        let pending = self.pending.get_mut(&token).expect("only a pending request is deferred");
        if !is_scheduled(&pending.origin, &pending.request) {
            return false;
        }
        let shard = pending.request.route.shard;
        let backlog =
            self.shards.entry(shard).or_default().deferred_backlogs.entry(pending.request.class).or_default();
        if self.memory.silences.measure_silence_us(now_us, &pending.request) > STALL_TIMEOUT_US {
            backlog.detector = OverloadDetector::default();
        } else if backlog.detector.is_overloaded(now_us) && !pending.may_have_outcome() {
            backlog.detector.record_overload(now_us);
            return false;
        }
        backlog.request_count += usize::from(pending.deferral.is_none());
        backlog.detector.record_delay(
            now_us,
            now_us.saturating_sub(pending.arrival_us),
            backlog.request_count,
        );
        let deferral =
            pending.deferral.get_or_insert(Deferral { is_active: true, backoff_exponent: 0, shard });
        pending.resend_at_us = now_us + (FIRST_BACKOFF_US << deferral.backoff_exponent);
        deferral.is_active = true;
        deferral.backoff_exponent = MAX_BACKOFF_EXPONENT.min(deferral.backoff_exponent + 1);
        self.schedule_check(now_us, token);
        true
    }

    /// Handles the end of the backoff of the request `token`. Like a new request, it waits for a full link.
    pub(super) fn resend_deferred_request(&mut self, now_us: u64, token: u64) {
        let pending = self.pending.get_mut(&token).expect("only a pending request has a timer");
        if matches!(pending.target, Target::Sent(Hop::Relay(peer)) if self.paths.get_peer(peer).is_link_full())
        {
            pending.resend_at_us = now_us + FIRST_BACKOFF_US;
            self.schedule_check(now_us, token);
        } else {
            self.send_request(now_us, token);
        }
    }

    /// Removes the finished request `pending` from its backlog.
    pub(super) fn finish_deferral(&mut self, now_us: u64, pending: &Pending<C>) {
        let Some(deferral) = &pending.deferral else { return };
        let backlog = self
            .shards
            .entry(deferral.shard)
            .or_default()
            .deferred_backlogs
            .entry(pending.request.class)
            .or_default();
        backlog.request_count -= 1;
        if backlog.request_count == 0 && !backlog.detector.is_overloaded(now_us) {
            backlog.detector = OverloadDetector::default();
        }
    }
}
