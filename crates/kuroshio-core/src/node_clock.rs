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

mod estimate;
mod round;

use std::time::Duration;

use arc_swap::ArcSwap;
use kuroshio_catalog::Topology;
use kuroshio_proto::{NodeId, Now, codec};
use kuroshio_replica::MessagePriority;
use kuroshio_routing::{ServiceId, encode_service_message};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::estimate::{Estimate, Stage};
use self::round::{Answer, MAX_AGREED_DIFFERENCE_US, OriginBounds, Round};
use crate::Outputs;

/// The longest interval between two calls of [`NodeClock::update_time`].
pub const CLOCK_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The interval at which a host tests whether [`kuroshio_proto::ClockState::Starting`] has ended. Until then it runs no turn of a replica,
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
    /// The answer of a node in [`Stage::Confirmed`].
    ConfirmedAnswer(i64, PeerReading),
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
    /// Starts at the wall clock's time, in [`kuroshio_proto::ClockState::Starting`].
    pub fn new(node: NodeId, reading: SystemReading) -> Self {
        let estimate = ArcSwap::from_pointee(Estimate::new(reading.get_wall_origin_us(), Stage::Starting));
        Self { node, estimate, comparison: Mutex::default() }
    }

    /// Takes the wall clock's time, and compares it after `delay` at the latest. Only fault injection calls this.
    pub fn reset_time(&self, reading: SystemReading, delay: Duration) {
        let mut comparison = self.comparison.lock();
        let next_round_us = reading.elapsed_us + delay.as_micros() as i64;
        *comparison = Comparison { next_round_us, ..Comparison::default() };
        self.estimate.store(Estimate::new(reading.get_wall_origin_us(), Stage::Compared).into());
    }

    /// Returns the node's Unix time.
    pub fn get_time_us(&self, reading: SystemReading) -> i64 {
        self.estimate.load().origin_us + reading.elapsed_us
    }

    /// Returns the time in the form that the protocols take. It takes no lock.
    pub fn convert_reading(&self, reading: SystemReading) -> Now {
        self.estimate.load().convert_reading(reading)
    }

    fn measure_wall_lead_us(&self, reading: SystemReading) -> i64 {
        reading.get_wall_origin_us() - self.estimate.load().origin_us
    }

    /// Returns how far the wall clock is ahead of the node's time, or behind it if negative, unless the two agree.
    pub fn find_disagreement_us(&self, reading: SystemReading) -> Option<i64> {
        Some(self.measure_wall_lead_us(reading)).filter(|lead_us| lead_us.abs() > MAX_AGREED_DIFFERENCE_US)
    }

    /// Returns how far the node's time is ahead of peers that may be correct, or behind them if negative.
    pub fn find_dispute_us(&self) -> Option<i64> {
        let (lead_us, lag_us) = self.estimate.load().measure_doubts_us();
        Some(if lead_us > lag_us { lead_us } else { -lag_us })
            .filter(|lead_us| lead_us.abs() > MAX_AGREED_DIFFERENCE_US)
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
        let is_starting = || self.estimate.load().stage < Stage::Compared;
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
                let is_confirmed = self.estimate.load().stage == Stage::Confirmed;
                let build_answer =
                    if is_confirmed { ClockMessage::ConfirmedAnswer } else { ClockMessage::Answer };
                send_clock_message(sender, &build_answer(query_us, own), outputs);
            }
            Ok(ClockMessage::Answer(query_us, peer)) => {
                self.record_answer(reading, sender, query_us, peer, false)
            }
            Ok(ClockMessage::ConfirmedAnswer(query_us, peer)) => {
                self.record_answer(reading, sender, query_us, peer, true)
            }
            Err(_) => {}
        }
    }

    fn record_answer(
        &self,
        reading: SystemReading,
        sender: NodeId,
        query_us: i64,
        peer: PeerReading,
        is_confirmed: bool,
    ) {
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
        *answer = Some(Answer { time, wall, is_confirmed });
        // Further answers cannot outvote a majority of all regions, so a start does not wait for them.
        let estimate = **self.estimate.load();
        if round.iter_silent_peers().next().is_none()
            || (estimate.stage < Stage::Compared && estimate.is_verified_by(round))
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
                estimate = Estimate::new(wall_origin_us, Stage::Confirmed);
            }
        }
        self.estimate.store(estimate.into());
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
