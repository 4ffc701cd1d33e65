//! A delay-based congestion controller that tolerates random loss.
//!
//! A round (one round trip) is congested if it lost more than 10% of its bytes, or if its lowest RTT
//! exceeds the base RTT by 20 ms. That threshold is 60 ms while little of the window is in use, because
//! the delay then usually comes from a busy CPU. After 3 consecutive congested rounds, the window becomes
//! their highest delivery rate times the base RTT, which drains the queue. A single round is not
//! sufficient, because a transient stall would then reduce the window. After 6 rounds, the window is at
//! least halved. After 9 rounds, this link's queue cannot be the cause, and the RTT becomes the new base.
//! An uncongested round grows the window by 5%, or doubles it after 10 such rounds.
//!
//! Heavy loss together with a queue is an overflow, which neither a stall nor an outage causes. One short round
//! of it reduces the window. Until 8 s after the last reduction or full window, the window grows only while it is full.
//! Delay may then be the reverse direction's queue, so its threshold is 60 ms, and a reduction for delay alone keeps
//! 90% of the highest delivery rate since.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

/// quinn paces at 1.25 windows per RTT, so the window also limits the burst rate of an idle link.
const INITIAL_WINDOW_BYTES: u64 = 16 << 20;
const MIN_WINDOW_BYTES: u64 = 64 << 10;
const MAX_WINDOW_BYTES: u64 = 256 << 20;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);
const MAX_APPLICATION_LIMITED_DELAY: Duration = Duration::from_millis(60);
/// Below this, a round's RTT samples are dominated by delayed acknowledgments, and its loss by chance.
const MIN_SIGNIFICANT_BYTES: u64 = 32 << 10;
/// On a path with a very short RTT, a round still spans the scheduling delays of both nodes.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(25);
/// The round that confirms an overflow and measures its delivery rate. It spans several delayed acknowledgments.
const SHORT_ROUND_DURATION: Duration = Duration::from_millis(150);
const CONGESTED_ROUNDS_PER_REDUCTION: u32 = 3;
const CONGESTED_ROUNDS_PER_BASE_RTT_RESET: u32 = 9;
const UNCONGESTED_ROUNDS_BEFORE_DOUBLING: u32 = 10;
const RETAINED_PEAK_FRACTION: f64 = 0.9;
pub(super) const OVERFLOW_LIFETIME: Duration = Duration::from_secs(8);

/// The delivery rate at the latest window reduction.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Bottleneck {
    pub bytes_per_s: f64,
    pub measured_at: Instant,
    /// Whether a queue overflowed at this reduction, or at an earlier one of the same overload.
    pub has_overflowed: bool,
}

#[derive(Clone)]
struct Round {
    started_at: Instant,
    min_rtt: Duration,
    acknowledged_bytes: u64,
    lost_bytes: u64,
    /// Whether the round lasts `SHORT_ROUND_DURATION` and not a round trip.
    is_short: bool,
}

impl Round {
    fn new(started_at: Instant) -> Self {
        Self { started_at, min_rtt: Duration::MAX, acknowledged_bytes: 0, lost_bytes: 0, is_short: false }
    }

    fn has_heavy_loss(&self) -> bool {
        self.lost_bytes > MIN_SIGNIFICANT_BYTES.max((self.acknowledged_bytes + self.lost_bytes) / 10)
    }
}

/// The round trip after an overflow. The bytes in flight far exceed the new window, but most are already lost, so the
/// link would be idle until their loss is detected. Each acknowledgment therefore permits sending at the delivery rate.
#[derive(Clone)]
struct Drain {
    started_at: Instant,
    updated_at: Instant,
    window_bytes: u64,
}

#[derive(Clone)]
pub(super) struct DelayController {
    window_bytes: u64,
    base_rtt: Duration,
    round: Round,
    congested_round_count: u32,
    uncongested_round_count: u32,
    /// The highest delivery rate of the congested rounds since the last reduction.
    max_bytes_per_s: f64,
    /// The highest delivery rate since the last round with heavy loss.
    peak_bytes_per_s: f64,
    bottleneck: Option<Bottleneck>,
    drain: Option<Drain>,
    /// The latest loss that made a round one of heavy loss.
    heavy_loss_at: Option<Instant>,
}

impl DelayController {
    fn new(now: Instant) -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            base_rtt: Duration::MAX,
            round: Round::new(now),
            congested_round_count: 0,
            uncongested_round_count: 0,
            max_bytes_per_s: 0.0,
            peak_bytes_per_s: 0.0,
            bottleneck: None,
            drain: None,
            heavy_loss_at: None,
        }
    }

    /// Returns the latest bottleneck of a connection that was built with [`DelayControllerFactory`].
    pub fn get_bottleneck(controller: &dyn Controller) -> Option<Bottleneck> {
        controller.clone_box().into_any().downcast::<Self>().ok()?.bottleneck
    }

    /// Returns the latest time at which such a connection lost heavily or measured a bottleneck.
    pub fn get_last_congestion_time(controller: &dyn Controller) -> Option<Instant> {
        let controller = controller.clone_box().into_any().downcast::<Self>().ok()?;
        controller.heavy_loss_at.max(controller.bottleneck.map(|bottleneck| bottleneck.measured_at))
    }

    fn record_acknowledgment(&mut self, now: Instant, sent_at: Instant, bytes: u64) {
        let rtt = now.saturating_duration_since(sent_at);
        self.base_rtt = self.base_rtt.min(rtt);
        self.drain.take_if(|drain| sent_at > drain.started_at);
        self.round.min_rtt = self.round.min_rtt.min(rtt);
        self.round.acknowledged_bytes += bytes;
        let max_rtt = self.base_rtt + MAX_APPLICATION_LIMITED_DELAY;
        if rtt > max_rtt
            && self.round.min_rtt <= max_rtt
            && self.round.has_heavy_loss()
            && !self.has_recent_overflow(now)
        {
            // The acknowledgments from before the overflow would hide it for this round, and lower its delivery rate.
            self.round = Round { is_short: true, ..Round::new(now) };
        }
        let is_complete = match self.round.is_short {
            true => now >= self.round.started_at + SHORT_ROUND_DURATION,
            false => sent_at > self.round.started_at && now >= self.round.started_at + MIN_ROUND_DURATION,
        };
        if is_complete {
            let round = std::mem::replace(&mut self.round, Round::new(now));
            self.finish_round(now, &round);
        }
    }

    fn has_recent_overflow(&self, now: Instant) -> bool {
        self.bottleneck.is_some_and(|bottleneck| {
            bottleneck.has_overflowed && now < bottleneck.measured_at + OVERFLOW_LIFETIME
        })
    }

    fn finish_round(&mut self, now: Instant, round: &Round) {
        let total_bytes = round.acknowledged_bytes + round.lost_bytes;
        let is_window_used = total_bytes > self.window_bytes / 3;
        let has_recent_overflow = self.has_recent_overflow(now);
        let max_delay = if is_window_used && !has_recent_overflow {
            MAX_QUEUE_DELAY
        } else {
            MAX_APPLICATION_LIMITED_DELAY
        };
        let has_queue = total_bytes > MIN_SIGNIFICANT_BYTES && round.min_rtt > self.base_rtt + max_delay;
        let has_heavy_loss = round.has_heavy_loss();
        let bytes_per_s = round.acknowledged_bytes as f64 / (now - round.started_at).as_secs_f64();
        self.peak_bytes_per_s = if has_heavy_loss { 0.0 } else { self.peak_bytes_per_s.max(bytes_per_s) };
        let is_full = total_bytes > self.window_bytes * 3 / 4;
        if has_recent_overflow
            && is_full
            && let Some(bottleneck) = &mut self.bottleneck
        {
            bottleneck.measured_at = now;
        }
        if !has_queue && !has_heavy_loss {
            self.congested_round_count = 0;
            self.uncongested_round_count = self.uncongested_round_count.saturating_add(1);
            self.max_bytes_per_s = 0.0;
            let can_grow = match has_recent_overflow {
                true => is_full,
                false => self.window_bytes < INITIAL_WINDOW_BYTES || is_window_used,
            };
            if can_grow {
                let can_double =
                    self.uncongested_round_count > UNCONGESTED_ROUNDS_BEFORE_DOUBLING && !has_recent_overflow;
                let divisor = if can_double { 1 } else { 20 };
                self.window_bytes = (self.window_bytes + self.window_bytes / divisor).min(MAX_WINDOW_BYTES);
            }
            return;
        }
        self.uncongested_round_count = 0;
        self.congested_round_count += 1;
        let is_overflow = has_queue && has_heavy_loss;
        self.max_bytes_per_s = self.max_bytes_per_s.max(bytes_per_s);
        if self.congested_round_count.is_multiple_of(CONGESTED_ROUNDS_PER_BASE_RTT_RESET) {
            self.base_rtt = round.min_rtt;
        }
        let is_first_overflow = is_overflow && !has_recent_overflow;
        if is_first_overflow || self.congested_round_count.is_multiple_of(CONGESTED_ROUNDS_PER_REDUCTION) {
            let min_bytes_per_s =
                if has_recent_overflow { RETAINED_PEAK_FRACTION * self.peak_bytes_per_s } else { 0.0 };
            let bytes_per_s = std::mem::take(&mut self.max_bytes_per_s).max(min_bytes_per_s);
            let window_bytes = (bytes_per_s * self.base_rtt.as_secs_f64()) as u64;
            let is_repeated = self.congested_round_count == 2 * CONGESTED_ROUNDS_PER_REDUCTION;
            if is_repeated {
                self.peak_bytes_per_s *= RETAINED_PEAK_FRACTION;
            }
            let max_window_bytes = if is_repeated && (has_heavy_loss || !has_recent_overflow) {
                self.window_bytes / 2
            } else {
                self.window_bytes
            };
            self.window_bytes = window_bytes.min(max_window_bytes).max(MIN_WINDOW_BYTES);
            let has_overflowed = is_overflow || has_recent_overflow;
            self.bottleneck = Some(Bottleneck { bytes_per_s, measured_at: now, has_overflowed });
            if is_first_overflow {
                self.congested_round_count = 0;
                self.drain = Some(Drain { started_at: now, updated_at: now, window_bytes: 0 });
            }
        }
    }

    fn record_bytes_in_flight(&mut self, now: Instant, in_flight_bytes: u64) {
        if let (Some(drain), Some(bottleneck)) = (&mut self.drain, self.bottleneck) {
            let elapsed = now - std::mem::replace(&mut drain.updated_at, now);
            drain.window_bytes = in_flight_bytes + (bottleneck.bytes_per_s * elapsed.as_secs_f64()) as u64;
        }
    }
}

impl Controller for DelayController {
    fn on_ack(
        &mut self,
        now: Instant,
        sent_at: Instant,
        bytes: u64,
        _app_limited: bool,
        _rtt: &RttEstimator,
    ) {
        self.record_acknowledgment(now, sent_at, bytes);
    }

    fn on_end_acks(
        &mut self,
        now: Instant,
        in_flight_bytes: u64,
        _app_limited: bool,
        _largest_number: Option<u64>,
    ) {
        self.record_bytes_in_flight(now, in_flight_bytes);
    }

    fn on_congestion_event(&mut self, now: Instant, _sent_at: Instant, is_persistent: bool, lost_bytes: u64) {
        self.round.lost_bytes += lost_bytes;
        if self.round.has_heavy_loss() {
            self.heavy_loss_at = Some(now);
        }
        if let Some(drain) = &mut self.drain {
            drain.window_bytes = drain.window_bytes.saturating_sub(lost_bytes);
        }
        if is_persistent {
            self.window_bytes = MIN_WINDOW_BYTES;
        }
    }

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        self.window_bytes.max(self.drain.as_ref().map_or(0, |drain| drain.window_bytes))
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        INITIAL_WINDOW_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

pub(super) struct DelayControllerFactory;

impl ControllerFactory for DelayControllerFactory {
    fn build(self: Arc<Self>, now: Instant, _mtu: u16) -> Box<dyn Controller> {
        Box::new(DelayController::new(now))
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    /// Acknowledges 1,000 bytes per millisecond with a constant RTT, and loses `loss_percent` in addition.
    fn acknowledge_packets(
        controller: &mut DelayController,
        now: &mut Instant,
        duration_ms: u64,
        rtt_ms: u64,
        loss_percent: u64,
    ) {
        for _ in 0..duration_ms {
            *now += Duration::from_millis(1);
            controller.on_congestion_event(*now, *now, false, 10 * loss_percent);
            controller.record_acknowledgment(*now, *now - Duration::from_millis(rtt_ms), 1000);
        }
    }

    fn start_controller() -> (DelayController, Instant) {
        let mut now = Instant::now() + Duration::from_secs(1);
        let mut controller = DelayController::new(now);
        acknowledge_packets(&mut controller, &mut now, 1000, 100, 0);
        (controller, now)
    }

    #[test]
    fn ignores_random_loss_scheduling_delay_and_a_transient_stall() {
        let (mut controller, mut now) = start_controller();
        acknowledge_packets(&mut controller, &mut now, 5000, 100, 5);
        acknowledge_packets(&mut controller, &mut now, 5000, 140, 0);
        acknowledge_packets(&mut controller, &mut now, 400, 200, 0);
        acknowledge_packets(&mut controller, &mut now, 500, 100, 0);
        assert_eq!((controller.window(), controller.bottleneck), (INITIAL_WINDOW_BYTES, None));
    }

    #[test]
    fn reduces_the_window_to_the_bandwidth_delay_product_and_recovers() {
        for (rtt_ms, loss_percent) in [(170, 0), (100, 50)] {
            let (mut controller, mut now) = start_controller();
            acknowledge_packets(&mut controller, &mut now, 4 * rtt_ms + 50, rtt_ms, loss_percent);
            assert!((99_000..=101_000).contains(&controller.window()), "window is {}", controller.window());
            assert!(DelayController::get_bottleneck(&controller).is_some());
            acknowledge_packets(&mut controller, &mut now, 2000, 100, 0);
            assert!(controller.window() >= INITIAL_WINDOW_BYTES);
        }
    }

    #[test]
    fn an_overflow_reduces_the_window_at_once_and_stops_unused_growth() {
        let (mut controller, mut now) = start_controller();
        acknowledge_packets(&mut controller, &mut now, 410, 200, 50);
        assert!((99_000..=101_000).contains(&controller.window()), "window is {}", controller.window());
        acknowledge_packets(&mut controller, &mut now, 7000, 100, 0);
        assert!(controller.window() < 150_000, "window is {}", controller.window());
        acknowledge_packets(&mut controller, &mut now, 3000, 100, 0);
        assert!(controller.window() >= INITIAL_WINDOW_BYTES);
    }

    #[test]
    fn an_overflow_within_a_round_is_detected_in_less_than_its_round_trip() {
        for offset_ms in [0, 30, 60, 90] {
            let (mut controller, mut now) = start_controller();
            acknowledge_packets(&mut controller, &mut now, offset_ms, 100, 0);
            acknowledge_packets(&mut controller, &mut now, 200, 300, 200);
            assert!((99_000..=101_000).contains(&controller.window()), "window is {}", controller.window());
        }
    }

    #[test]
    fn sends_at_the_delivery_rate_while_the_bytes_of_an_overflow_are_in_flight() {
        let (mut controller, mut now) = start_controller();
        while controller.bottleneck.is_none() {
            acknowledge_packets(&mut controller, &mut now, 1, 300, 200);
        }
        now += Duration::from_millis(10);
        controller.on_end_acks(now, 2_000_000, false, None);
        controller.on_congestion_event(now, now, false, 500_000);
        assert!((1_509_000..=1_511_000).contains(&controller.window()), "window is {}", controller.window());
        acknowledge_packets(&mut controller, &mut now, 100, 100, 0);
        assert!(controller.window() < 110_000, "window is {}", controller.window());
    }

    #[test]
    fn an_overflow_does_not_expire_while_the_window_is_full() {
        let (mut controller, mut now) = start_controller();
        acknowledge_packets(&mut controller, &mut now, 410, 200, 50);
        for _ in 0..10_000 {
            now += Duration::from_millis(1);
            controller.record_acknowledgment(
                now,
                now - Duration::from_millis(100),
                controller.window() / 100,
            );
        }
        assert!(controller.has_recent_overflow(now));
    }

    #[test]
    fn adopts_a_permanently_longer_path() {
        let (mut controller, mut now) = start_controller();
        acknowledge_packets(&mut controller, &mut now, 6000, 170, 0);
        assert_eq!(controller.base_rtt, Duration::from_millis(170));
        assert!(controller.window() >= INITIAL_WINDOW_BYTES);
    }
}
