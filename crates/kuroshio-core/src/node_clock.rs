//! The node's time, which follows neither the steps of its wall clock nor a wall clock that is wrong at the start.
//!
//! It is the wall clock's reading at the start of the process plus the elapsed time. The node compares it with the times
//! of its peers before its replicas run, and regularly afterwards:
//!
//! - A time that is ahead of a majority's goes back, which expires nothing.
//! - A time that is behind a majority's goes forward. It passes the wall clock only if no node of the region shares it.
//! - A step is adopted once the wall clocks of a majority of all regions have agreed on it for [`CLOCK_AGREEMENT_DURATION`].
//!
//! Where that leaves several times that may be correct, deadlines pass by the earliest, and TTLs count from the latest or
//! are refused. `journal/decisions/node-clock.md` has the alternatives.

mod round;

use std::time::Duration;

use arc_swap::ArcSwap;
use kuroshio_catalog::Topology;
use kuroshio_proto::{ClockState, MAX_TTL_EXTENSION_MS, NodeId, Now, codec};
use kuroshio_replica::MessagePriority;
use kuroshio_routing::{ServiceId, encode_service_message};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::round::{Answer, MAX_AGREED_DIFFERENCE_US, OriginBounds, Round};
use crate::Outputs;

/// The longest interval between two calls of [`NodeClock::update_time`].
pub const CLOCK_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The interval at which a host tests whether [`ClockState::Starting`] has ended. Until then it runs no turn of a replica,
/// which would report the time and act on it.
pub const CLOCK_START_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// It outlasts a wrong answer of a time server until the next poll, and ends soon after a boot before NTP.
pub const CLOCK_AGREEMENT_DURATION: Duration = Duration::from_secs(300);
/// The interval at which a starting node repeats its queries, whose links may not exist yet.
const START_QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// The time for which a starting node waits for a majority. It covers a handshake and a query between distant regions.
const START_TIMEOUT_US: i64 = 2_000_000;
/// The interval between rounds while the clocks agree. They reveal a time that has drifted or stood still.
const IDLE_ROUND_INTERVAL_US: i64 = 30_000_000;
/// A smaller difference is not worth messages, whose delay would be similar.
const MIN_QUERIED_DIFFERENCE_US: i64 = 10_000;
/// An agreement continues across rounds with lost messages for this time.
const MAX_AGREEMENT_GAP_US: i64 = 10_000_000;
/// The limit of a peer's readings, far below an arithmetic overflow.
const MAX_TIME_US: i64 = 1 << 60;

/// A reading of the operating system's clocks.
#[derive(Debug, Clone, Copy)]
pub struct SystemReading {
    /// See [`Now::monotonic_us`].
    pub monotonic_us: u64,
    /// The time since an arbitrary origin, including suspensions of the machine.
    pub elapsed_us: i64,
    /// The Unix time by the wall clock.
    pub wall_us: i64,
}

impl SystemReading {
    /// Returns the wall clock's time at which `elapsed_us` was 0. Only a step of that clock changes it.
    pub fn get_wall_origin_us(self) -> i64 {
        self.wall_us.clamp(0, MAX_TIME_US) - self.elapsed_us
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct PeerReading {
    time_us: i64,
    wall_us: i64,
}

/// Each variant holds the [`SystemReading::elapsed_us`] at which the query was sent.
#[derive(Serialize, Deserialize)]
enum ClockMessage {
    Query(i64),
    Answer(i64, PeerReading),
}

/// The result of the rounds so far.
#[derive(Debug, Clone, Copy)]
struct Estimate {
    /// The node's time at which [`SystemReading::elapsed_us`] was 0.
    origin_us: i64,
    /// How far the time may be behind, because it was taken from answers with a delay.
    max_delay_us: i64,
    /// How far the time is ahead of peers that may be correct, and how far it is behind such peers.
    lead_us: i64,
    lag_us: i64,
    /// The origin of a wall clock that is ahead of a majority's.
    outvoted_wall: Option<OutvotedWall>,
    is_compared: bool,
    /// Whether a majority of all regions has agreed with the time. A later tie then does not put it in doubt.
    is_confirmed: bool,
}

#[derive(Debug, Clone, Copy)]
struct OutvotedWall {
    origin_us: i64,
    /// See [`Round::is_local_outlier`].
    is_local_outlier: bool,
}

impl Estimate {
    fn from_origin(origin_us: i64) -> Self {
        Self {
            origin_us,
            max_delay_us: 0,
            lead_us: 0,
            lag_us: 0,
            outvoted_wall: None,
            is_compared: false,
            is_confirmed: false,
        }
    }

    /// Takes the time of the peers at `median`, exactly if the wall clock has it too.
    fn adopt_median(&mut self, median: OriginBounds, wall_origin_us: i64) {
        (self.origin_us, self.max_delay_us) = match (median.min_us..=median.max_us).contains(&wall_origin_us)
        {
            true => (wall_origin_us, 0),
            false => (median.min_us, median.max_us - median.min_us),
        };
    }

    /// Moves the time as far as the times in `round` permit, and records the doubt that remains.
    fn compare_times(&mut self, round: &Round, wall_origin_us: i64) {
        let find_medians = |origin_us| round.find_medians(|peer| peer.time, origin_us);
        let Some(medians) = find_medians(self.origin_us) else { return };
        let origin_us = self.origin_us;
        if medians.upper.is_before(origin_us) {
            self.adopt_median(medians.upper, wall_origin_us);
        } else if medians.lower.is_after(origin_us)
            && (!medians.lower.is_after(wall_origin_us)
                || round.is_local_outlier(|peer| peer.time, origin_us))
        {
            self.adopt_median(medians.lower, wall_origin_us);
        } else if !self.is_confirmed
            && medians.upper.is_after(origin_us)
            && !medians.upper.is_after(wall_origin_us)
        {
            // The wall clock decides the tie.
            self.adopt_median(medians.upper, wall_origin_us);
        } else {
            self.origin_us = (origin_us.max(medians.lower.min_us).min(medians.upper.max_us))
                .clamp(origin_us.min(wall_origin_us), origin_us.max(wall_origin_us));
        }
        let origin_us = self.origin_us;
        let medians = find_medians(origin_us).expect("the same peers have answered");
        self.is_confirmed |= round.confirms_origin(|peer| peer.time, origin_us);
        let is_leading = !self.is_confirmed && medians.lower.is_before(origin_us);
        self.lead_us = if is_leading { origin_us - medians.lower.min_us } else { 0 };
        let later_median = if self.is_confirmed { medians.lower } else { medians.upper };
        self.lag_us = if later_median.is_after(origin_us) { later_median.max_us - origin_us } else { 0 };
    }

    /// Records whether the wall clocks in `round` refute a step forward. A tie leaves the previous result.
    fn compare_wall_clocks(&mut self, round: &Round, wall_origin_us: i64) {
        let Some(medians) = round.find_medians(|peer| peer.wall, wall_origin_us) else {
            return;
        };
        if medians.upper.is_before(wall_origin_us) {
            let is_local_outlier = round.is_local_outlier(|peer| peer.wall, wall_origin_us);
            self.outvoted_wall = Some(OutvotedWall { origin_us: wall_origin_us, is_local_outlier });
        } else if !medians.lower.is_before(wall_origin_us) {
            self.outvoted_wall = None;
        }
    }
}

/// Consecutive rounds in which a majority's wall clocks agreed on `wall_origin_us`.
struct Agreement {
    wall_origin_us: i64,
    first_round_us: i64,
    last_round_us: i64,
}

#[derive(Default)]
struct Comparison {
    round: Option<Round>,
    agreement: Option<Agreement>,
    /// The elapsed time of the next round, unless the wall clock differs from the time before.
    next_round_us: i64,
}

/// The source of every [`Now`] of a process. See the module documentation.
pub struct NodeClock {
    node: NodeId,
    /// It changes only under the lock of `comparison`.
    estimate: ArcSwap<Estimate>,
    comparison: Mutex<Comparison>,
}

impl NodeClock {
    /// Starts at the wall clock's time, in [`ClockState::Starting`].
    pub fn new(node: NodeId, reading: SystemReading) -> Self {
        let estimate = ArcSwap::from_pointee(Estimate::from_origin(reading.get_wall_origin_us()));
        Self { node, estimate, comparison: Mutex::default() }
    }

    /// Takes the wall clock's time, and compares it after `delay` at the latest. Only fault injection calls this.
    pub fn reset_time(&self, reading: SystemReading, delay: Duration) {
        let mut comparison = self.comparison.lock();
        let next_round_us = reading.elapsed_us + delay.as_micros() as i64;
        *comparison = Comparison { next_round_us, ..Comparison::default() };
        let estimate = Estimate { is_compared: true, ..Estimate::from_origin(reading.get_wall_origin_us()) };
        self.estimate.store(estimate.into());
    }

    /// Returns the node's Unix time.
    pub fn get_time_us(&self, reading: SystemReading) -> i64 {
        self.estimate.load().origin_us + reading.elapsed_us
    }

    /// Returns the time in the form that the protocols take. It takes no lock.
    pub fn convert_reading(&self, reading: SystemReading) -> Now {
        let estimate = **self.estimate.load();
        let wall_origin_us = reading.get_wall_origin_us();
        let outvoted_wall = estimate
            .outvoted_wall
            .filter(|wall| (wall.origin_us - wall_origin_us).abs() <= MAX_AGREED_DIFFERENCE_US);
        let min_origin_us = estimate.origin_us - estimate.lead_us;
        let max_lag_us = estimate.lead_us + estimate.lag_us.max(estimate.max_delay_us);
        let pending_step_us = match outvoted_wall {
            Some(OutvotedWall { is_local_outlier: true, .. }) => max_lag_us,
            _ => max_lag_us.max(wall_origin_us - min_origin_us),
        };
        let disputed_us = if outvoted_wall.is_some() { pending_step_us } else { max_lag_us };
        Now {
            monotonic_us: reading.monotonic_us,
            wall_ms: (min_origin_us + reading.elapsed_us).max(0) as u64 / 1000,
            pending_step_ms: pending_step_us as u64 / 1000,
            max_lag_ms: max_lag_us as u64 / 1000,
            state: if !estimate.is_compared {
                ClockState::Starting
            } else if disputed_us as u64 / 1000 > MAX_TTL_EXTENSION_MS {
                ClockState::Disputed
            } else {
                ClockState::Undisputed
            },
        }
    }

    fn measure_wall_lead_us(&self, reading: SystemReading) -> i64 {
        reading.get_wall_origin_us() - self.estimate.load().origin_us
    }

    /// Returns how far the wall clock is ahead of the node's time, or behind it if negative, unless the two agree.
    pub fn find_disagreement_us(&self, reading: SystemReading) -> Option<i64> {
        Some(self.measure_wall_lead_us(reading)).filter(|lead_us| lead_us.abs() > MAX_AGREED_DIFFERENCE_US)
    }

    /// Ends an unfinished round, and begins one if it is due. The host calls it at the start, and then after each
    /// returned delay.
    pub fn update_time(
        &self,
        reading: SystemReading,
        topology: &Topology,
        outputs: &mut Outputs,
    ) -> Duration {
        let mut comparison = self.comparison.lock();
        let is_starting = || !self.estimate.load().is_compared;
        let has_ended =
            |round: &Round| !is_starting() || reading.elapsed_us - round.start_us >= START_TIMEOUT_US;
        if comparison.round.as_ref().is_some_and(has_ended) {
            self.finish_round(&mut comparison, reading);
        }
        if reading.elapsed_us >= comparison.next_round_us
            || self.measure_wall_lead_us(reading).abs() >= MIN_QUERIED_DIFFERENCE_US
            || is_starting()
        {
            let round =
                comparison.round.get_or_insert_with(|| Round::new(self.node, reading.elapsed_us, topology));
            for peer in round.iter_silent_peers() {
                send_clock_message(peer, &ClockMessage::Query(reading.elapsed_us), outputs);
            }
            if round.answers.is_empty() {
                self.finish_round(&mut comparison, reading);
            }
        }
        if is_starting() { START_QUERY_INTERVAL } else { CLOCK_UPDATE_INTERVAL }
    }

    /// Handles a message for [`ServiceId::Clock`]. Ignores a malformed one, and an answer to an earlier round.
    pub fn handle_message(
        &self,
        reading: SystemReading,
        sender: NodeId,
        message: &[u8],
        outputs: &mut Outputs,
    ) {
        match codec::decode(message) {
            Ok(ClockMessage::Query(query_us)) => {
                let own = PeerReading { time_us: self.get_time_us(reading), wall_us: reading.wall_us };
                send_clock_message(sender, &ClockMessage::Answer(query_us, own), outputs);
            }
            Ok(ClockMessage::Answer(query_us, peer)) => self.record_answer(reading, sender, query_us, peer),
            Err(_) => {}
        }
    }

    fn record_answer(&self, reading: SystemReading, sender: NodeId, query_us: i64, peer: PeerReading) {
        let mut comparison = self.comparison.lock();
        let round = comparison.round.as_mut();
        let Some(round) = round.filter(|round| (round.start_us..=reading.elapsed_us).contains(&query_us))
        else {
            return;
        };
        let Some(answer) = round.answers.get_mut(&sender) else { return };
        let [time, wall] = [peer.time_us, peer.wall_us].map(|time_us| {
            let time_us = time_us.clamp(0, MAX_TIME_US);
            OriginBounds { min_us: time_us - reading.elapsed_us, max_us: time_us - query_us }
        });
        *answer = Some(Answer { time, wall });
        // Further answers cannot outvote a majority of all regions, so a start does not wait for them.
        let estimate = **self.estimate.load();
        if round.iter_silent_peers().next().is_none()
            || (!estimate.is_compared && round.confirms_origin(|peer| peer.time, estimate.origin_us))
        {
            self.finish_round(&mut comparison, reading);
        }
    }

    fn finish_round(&self, comparison: &mut Comparison, reading: SystemReading) {
        let round = comparison.round.take().expect("a round has begun");
        let (mut estimate, wall_origin_us) = (**self.estimate.load(), reading.get_wall_origin_us());
        let is_settled = (wall_origin_us - estimate.origin_us).abs() < MIN_QUERIED_DIFFERENCE_US
            && round.confirms_origin(|peer| peer.time, estimate.origin_us);
        estimate.compare_times(&round, wall_origin_us);
        estimate.compare_wall_clocks(&round, wall_origin_us);

        let agreement = &mut comparison.agreement;
        agreement.take_if(|agreement| {
            is_settled
                || (agreement.wall_origin_us - wall_origin_us).abs() > MAX_AGREED_DIFFERENCE_US
                || round.start_us - agreement.last_round_us > MAX_AGREEMENT_GAP_US
        });
        if !is_settled && round.confirms_origin(|peer| peer.wall, wall_origin_us) {
            let first_round_us =
                agreement.as_ref().map_or(round.start_us, |agreement| agreement.first_round_us);
            *agreement = Some(Agreement { wall_origin_us, first_round_us, last_round_us: round.start_us });
            if round.start_us - first_round_us >= CLOCK_AGREEMENT_DURATION.as_micros() as i64 {
                estimate = Estimate { is_confirmed: true, ..Estimate::from_origin(wall_origin_us) };
            }
        }
        self.estimate.store(Estimate { is_compared: true, ..estimate }.into());
        comparison.next_round_us = reading.elapsed_us + if is_settled { IDLE_ROUND_INTERVAL_US } else { 0 };
    }
}

fn send_clock_message(peer: NodeId, message: &ClockMessage, outputs: &mut Outputs) {
    outputs.send_message(
        peer,
        MessagePriority::Replication,
        encode_service_message(ServiceId::Clock, &codec::encode(message)),
    );
}
