//! The node's time, which does not follow the steps of its wall clock.
//!
//! It is the wall clock's reading at the start of the process plus the elapsed time. It moves only toward the wall clock:
//!
//! - A difference of up to [`MAX_AGREED_DIFFERENCE_US`] is slewed at 0.1%.
//! - A step is adopted at once as far as it leads to the time of a majority of the region's nodes.
//! - A step is adopted in full once the wall clocks of such a majority have agreed on it for [`CLOCK_AGREEMENT_DURATION`].
//!
//! Until then, [`Now::pending_step_ms`] makes TTLs count from the later time. A node queries its peers only while its wall
//! clock differs from its time. `journal/decisions/node-clock.md` has the alternatives.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use kuroshio_catalog::Topology;
use kuroshio_proto::{NodeId, Now, codec};
use kuroshio_replica::MessagePriority;
use kuroshio_routing::{ServiceId, encode_service_message};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Outputs;

/// The interval at which the host calls [`NodeClock::update_time`].
pub const CLOCK_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// It outlasts a wrong answer of a time server until the next poll, and ends soon after a boot before NTP.
pub const CLOCK_AGREEMENT_DURATION: Duration = Duration::from_secs(300);
/// The elapsed time in which slewing changes the node's time by one unit.
pub const CLOCK_SLEW_DIVISOR: i64 = 1000;
/// Two clocks agree if they differ by at most this.
const MAX_AGREED_DIFFERENCE_US: i64 = 1_000_000;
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

/// Each variant holds [`Round::start_us`].
#[derive(Serialize, Deserialize)]
enum ClockMessage {
    Query(i64),
    Answer(i64, PeerReading),
}

/// One query to each live node of the region. All its local times are values of [`SystemReading::elapsed_us`].
struct Round {
    start_us: i64,
    /// The answer of each peer, with the time of its receipt.
    answers: BTreeMap<NodeId, Option<(PeerReading, i64)>>,
}

impl Round {
    /// Returns the size of a majority of the peers and this node.
    fn get_majority_count(&self) -> usize {
        self.answers.len().div_ceil(2) + 1
    }

    /// Returns the origin nearest to `origin_us` whose time may be that of a majority, which consists only of peers.
    fn clamp_to_majority(&self, origin_us: i64, elapsed_us: i64) -> i64 {
        let mut times_us: Vec<_> = self.answers.values().flatten().map(|(peer, _)| peer.time_us).collect();
        times_us.sort_unstable();
        let Some(excess_count) = times_us.len().checked_sub(self.get_majority_count()) else {
            return origin_us;
        };
        // Each peer read its clocks between the start of the round and the present.
        let min_origin_us = times_us[excess_count] - elapsed_us;
        let max_origin_us = times_us[self.get_majority_count() - 1] - self.start_us;
        origin_us.max(min_origin_us).min(max_origin_us)
    }

    /// Returns whether a majority's wall clocks, with that of this node, agree on `wall_origin_us`.
    fn has_wall_majority(&self, wall_origin_us: i64) -> bool {
        let agreeing_peers = self.answers.values().flatten().filter(|(peer, receipt_us)| {
            (self.start_us - MAX_AGREED_DIFFERENCE_US..=receipt_us + MAX_AGREED_DIFFERENCE_US)
                .contains(&(peer.wall_us - wall_origin_us))
        });
        agreeing_peers.count() + 1 >= self.get_majority_count()
    }
}

/// Consecutive rounds in which a majority's wall clocks agreed on `wall_origin_us`.
struct Agreement {
    wall_origin_us: i64,
    first_round_us: i64,
    last_round_us: i64,
}

struct Adoption {
    last_update_us: i64,
    round: Option<Round>,
    agreement: Option<Agreement>,
}

/// The source of every [`Now`] of a process. See the module documentation.
pub struct NodeClock {
    node: NodeId,
    /// The node's time at which [`SystemReading::elapsed_us`] was 0. It changes only under the lock of `adoption`.
    origin_us: AtomicI64,
    adoption: Mutex<Adoption>,
}

impl NodeClock {
    /// Starts at the wall clock's time.
    pub fn new(node: NodeId, reading: SystemReading) -> Self {
        let adoption = Adoption { last_update_us: reading.elapsed_us, round: None, agreement: None };
        Self { node, origin_us: reading.get_wall_origin_us().into(), adoption: adoption.into() }
    }

    /// Takes the wall clock's time, as a start of the process does. Only fault injection calls this.
    pub fn reset_time(&self, reading: SystemReading) {
        let _adoption = self.adoption.lock();
        self.origin_us.store(reading.get_wall_origin_us(), Ordering::Relaxed);
    }

    /// Returns the node's Unix time.
    pub fn get_time_us(&self, reading: SystemReading) -> i64 {
        self.origin_us.load(Ordering::Relaxed) + reading.elapsed_us
    }

    /// Returns the time in the form that the protocols take. It takes no lock.
    pub fn convert_reading(&self, reading: SystemReading) -> Now {
        let time_us = self.get_time_us(reading);
        Now {
            monotonic_us: reading.monotonic_us,
            wall_ms: time_us.max(0) as u64 / 1000,
            pending_step_ms: (reading.wall_us.clamp(0, MAX_TIME_US) - time_us).max(0) as u64 / 1000,
        }
    }

    fn measure_wall_lead_us(&self, reading: SystemReading) -> i64 {
        reading.get_wall_origin_us() - self.origin_us.load(Ordering::Relaxed)
    }

    /// Returns how far the wall clock is ahead of the node's time, or behind it if negative, unless the two agree.
    pub fn find_disagreement_us(&self, reading: SystemReading) -> Option<i64> {
        Some(self.measure_wall_lead_us(reading)).filter(|lead_us| lead_us.abs() > MAX_AGREED_DIFFERENCE_US)
    }

    /// Slews the time, and queries the live nodes of the region if the wall clock still differs from it.
    pub fn update_time(&self, reading: SystemReading, topology: &Topology, outputs: &mut Outputs) {
        let mut adoption = self.adoption.lock();
        let interval_us =
            reading.elapsed_us - std::mem::replace(&mut adoption.last_update_us, reading.elapsed_us);
        if self.find_disagreement_us(reading).is_none() {
            let max_slew_us = interval_us.max(0) / CLOCK_SLEW_DIVISOR;
            let slew_us = self.measure_wall_lead_us(reading).clamp(-max_slew_us, max_slew_us);
            self.origin_us.fetch_add(slew_us, Ordering::Relaxed);
        }
        if self.measure_wall_lead_us(reading).abs() < MIN_QUERIED_DIFFERENCE_US {
            (adoption.round, adoption.agreement) = (None, None);
            return;
        }
        let mut round = Round { start_us: reading.elapsed_us, answers: BTreeMap::new() };
        for (&peer, record) in &topology.nodes {
            if peer != self.node && peer.get_region() == self.node.get_region() && !record.is_dead {
                round.answers.insert(peer, None);
                send_clock_message(peer, &ClockMessage::Query(round.start_us), outputs);
            }
        }
        adoption.round = Some(round);
        // The only node of a region is its majority.
        self.adopt_step(&mut adoption, reading);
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
            Ok(ClockMessage::Query(start_us)) => {
                let own = PeerReading { time_us: self.get_time_us(reading), wall_us: reading.wall_us };
                send_clock_message(sender, &ClockMessage::Answer(start_us, own), outputs);
            }
            Ok(ClockMessage::Answer(start_us, PeerReading { time_us, wall_us })) => {
                let [time_us, wall_us] = [time_us, wall_us].map(|value_us| value_us.clamp(0, MAX_TIME_US));
                let mut adoption = self.adoption.lock();
                let round = adoption.round.as_mut().filter(|round| round.start_us == start_us);
                if let Some(answer) = round.and_then(|round| round.answers.get_mut(&sender)) {
                    *answer = Some((PeerReading { time_us, wall_us }, reading.elapsed_us));
                    self.adopt_step(&mut adoption, reading);
                }
            }
            Err(_) => {}
        }
    }

    /// Moves the time toward the wall clock as far as the answers of the current round permit.
    fn adopt_step(&self, Adoption { round, agreement, .. }: &mut Adoption, reading: SystemReading) {
        let Some(round) = round else { return };
        let (origin_us, wall_origin_us) =
            (self.origin_us.load(Ordering::Relaxed), reading.get_wall_origin_us());
        let mut next_origin_us = (round.clamp_to_majority(origin_us, reading.elapsed_us))
            .clamp(origin_us.min(wall_origin_us), origin_us.max(wall_origin_us));
        agreement.take_if(|agreement| {
            (agreement.wall_origin_us - wall_origin_us).abs() > MAX_AGREED_DIFFERENCE_US
                || round.start_us - agreement.last_round_us > MAX_AGREEMENT_GAP_US
        });
        if round.has_wall_majority(wall_origin_us) {
            let first_round_us =
                agreement.as_ref().map_or(round.start_us, |agreement| agreement.first_round_us);
            *agreement = Some(Agreement { wall_origin_us, first_round_us, last_round_us: round.start_us });
            if round.start_us - first_round_us >= CLOCK_AGREEMENT_DURATION.as_micros() as i64 {
                next_origin_us = wall_origin_us;
            }
        }
        self.origin_us.store(next_origin_us, Ordering::Relaxed);
    }
}

fn send_clock_message(peer: NodeId, message: &ClockMessage, outputs: &mut Outputs) {
    outputs.send_message(
        peer,
        MessagePriority::Replication,
        encode_service_message(ServiceId::Clock, &codec::encode(message)),
    );
}
